#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

/// Refuses a default with a literal whose value depends on TimeZone. Release 1 stored such text,
/// and the zone of the defining session is unknown. `literals` are the date and time constants of
/// `expression`.
void check_default_literals(const RelationColumn& column, const Expression& expression,
                            std::span<const Bound> literals) {
  check_statement_limits();
  for (const Expression& argument : expression.arguments)
    check_default_literals(column, argument, literals);
  if (expression.kind != ExpressionKind::kString) return;
  static const FormatOptions kOtherZone{absl::FixedTimeZone(3600)};
  for (const Bound literal : literals) {
    if (literal->position != expression.position || literal->type.id != TypeId::kTimestampTz)
      continue;
    const auto has_same_value = [&](const FormatOptions& options) {
      const Result<Value> value = parse_text(literal->type, expression.text, options);
      // An array holds the text of its elements in the zone that read it.
      return value && format_text(literal->type, *value, {}) ==
                          format_text(literal->type, *literal->value, {});
    };
    if (has_same_value({}) && has_same_value(kOtherZone)) continue;
    throw_error(ErrorCode::kObjectNotInPrerequisiteState,
                "the literal '{}' in the default of column \"{}\" depends on the session's time "
                "zone; run ALTER TABLE ... SET DEFAULT with a numeric offset",
                expression.text, column.name);
  }
}

const Relation& resolve_target(const Statement& statement, Binder& binder) {
  if (statement.kind != RelationUse::kMerge)
    return *resolve_relation(binder, statement.target, statement.kind);
  check_nesting_depth(statement.merge_actions.size());
  const Relation* relation = nullptr;
  for (const MergeAction& action : statement.merge_actions) {
    if (action.kind) relation = resolve_relation(binder, statement.target, *action.kind);
  }
  if (relation == nullptr) throw_unsupported("a MERGE whose only action is DO NOTHING");
  return *relation;
}

class ChangeBinder {
 public:
  ChangeBinder(const Statement& statement, Scope& outer)
      : statement_(statement),
        outer_(outer),
        binder_(outer.binder),
        relation_(resolve_target(statement, binder_)),
        defaults_(relation_.columns.size()) {}

  BoundChange bind_statement() && {
    change_.with = bind_with(statement_.with, outer_);
    change_.target = binder_.arena.create_object(
        BoundFrom{.source = binder_.create_source(), .relation = &relation_});
    tables_ = {make_target_table(change_.target->source)};
    change_.new_source = binder_.create_source();
    if (statement_.kind != RelationUse::kDelete) bind_generated_values();
    if (statement_.kind == RelationUse::kInsert) {
      bind_insert();
      if (statement_.on_conflict) bind_conflict_clause(*statement_.on_conflict);
      bind_returning_clause();
    } else {
      change_.from = bind_from(statement_.query.from, outer_, tables_);
      statement_.kind == RelationUse::kMerge ? bind_merge() : bind_update_or_delete();
    }
    if (tables_[0]->is_read) resolve_relation(binder_, statement_.target, RelationUse::kSelect);
    return std::move(change_);
  }

 private:
  ScopeTable* make_target_table(SourceId source) {
    return make_table(binder_, source, relation_, statement_.target);
  }

  /// Returns the index of each of `names`.
  std::vector<std::size_t> find_columns(auto&& names, ErrorCode duplicate_code) {
    std::vector<std::size_t> indexes;
    const std::vector<RelationColumn>& columns = relation_.columns;
    for (const std::string_view name : names) {
      binder_.add_cost(columns.size() / 16);
      const std::size_t index =
          std::ranges::find(columns, name, &RelationColumn::name) - columns.begin();
      if (index == columns.size()) {
        throw_error(ErrorCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                    name, statement_.target.name);
      }
      if (std::ranges::contains(indexes, index))
        throw_error(duplicate_code, "column \"{}\" specified more than once", name);
      indexes.push_back(index);
    }
    return indexes;
  }

  /// Returns the columns that receive the `value_count` values of each inserted row.
  std::vector<std::size_t> find_insert_columns(NameList names, std::size_t value_count) {
    std::vector<std::size_t> indexes = find_columns(names, ErrorCode::kDuplicateColumn);
    if (indexes.empty()) {
      indexes.resize(std::min(value_count, relation_.columns.size()));
      std::iota(indexes.begin(), indexes.end(), 0);
    }
    if (value_count != indexes.size()) {
      throw_error(ErrorCode::kSyntaxError, "INSERT has more {}",
                  value_count > indexes.size() ? "expressions than target columns"
                                               : "target columns than expressions");
    }
    return indexes;
  }

  Bound coerce_to_column(Bound value, std::size_t index) {
    const RelationColumn& column = relation_.columns[index];
    if (!can_cast(value->type, column.type, CastContext::kAssignment)) {
      throw_error_at(value->position, ErrorCode::kDatatypeMismatch,
                     "column \"{}\" is of type {} but expression is of type {}", column.name,
                     get_base_type(column.type), get_base_type(value->type));
    }
    return coerce(binder_, value, column.type, CastContext::kAssignment);
  }

  void bind_generated_values() {
    for (const auto& [index, column] : std::views::enumerate(get_definition().columns)) {
      if (!column.is_generated()) continue;
      Scope scope{.binder = binder_, .tables = {make_target_table(change_.new_source)}};
      const std::string_view text =
          binder_.scratch.copy_text(format_generation(get_definition(), column));
      binder_.add_cost(text.size());
      const Bound value = bind_expression(parse_stored_expression(text, binder_.scratch), scope);
      // A new row has NULL here, unless it keeps the stored value.
      const Bound kept = scope.tables[0]->columns[index].value;
      change_.generated_values.emplace_back(
          index,
          coerce_to_column(
              call_function(binder_, "coalesce", {kept, coerce_to_column(value, index)}), index));
    }
  }

  IdentityKind get_identity(std::size_t index) const {
    return relation_.table ? relation_.table->definition->columns[index].identity
                           : IdentityKind::kNone;
  }

  /// For a value other than DEFAULT in the column `index`. Returns false if the default replaces
  /// it.
  bool accepts_given_value(std::size_t index, IdentityOverride clause) const {
    if (relation_.table && get_definition().columns[index].is_generated()) {
      throw_error(ErrorCode::kGeneratedAlways,
                  "column \"{}\" is a generated column; its only value is DEFAULT",
                  relation_.columns[index].name);
    }
    if (get_identity(index) == IdentityKind::kAlways && clause == IdentityOverride::kNone) {
      throw_error(ErrorCode::kGeneratedAlways,
                  "column \"{}\" is GENERATED ALWAYS AS IDENTITY; use DEFAULT, or INSERT with "
                  "OVERRIDING SYSTEM VALUE",
                  relation_.columns[index].name);
    }
    return get_identity(index) == IdentityKind::kNone || clause != IdentityOverride::kUserValue;
  }

  Bound bind_default(std::size_t index) {
    const RelationColumn& column = relation_.columns[index];
    Bound& value = defaults_[index];
    if (value == nullptr && column.default_expression.empty()) {
      value = binder_.create_constant(column.type, Null());
    } else if (value == nullptr) {
      binder_.add_cost(column.default_expression.size());
      Scope scope{binder_};
      const Expression expression =
          parse_stored_expression(column.default_expression, binder_.scratch);
      const std::vector<Bound>& literals = binder_.statement.datetime_literals;
      const std::size_t earlier_count = literals.size();
      value = coerce_to_column(bind_expression(expression, scope), index);
      check_default_literals(column, expression, std::span(literals).subspan(earlier_count));
      if (get_identity(index) != IdentityKind::kNone)
        binder_.statement.sequences.back().is_identity = true;
    }
    binder_.add_cost(value->node_count);
    if (value->flags.is_volatile) ++binder_.volatile_call_count;
    return value;
  }

  /// `expression` may be DEFAULT.
  Bound bind_new_value(const Expression& expression, std::size_t index, Scope& scope,
                       IdentityOverride clause = IdentityOverride::kNone) {
    if (expression.kind == ExpressionKind::kDefault || !accepts_given_value(index, clause))
      return bind_default(index);
    // For a long VALUES list, this saves the node that has the literal's own type.
    const DataType& type = relation_.columns[index].type;
    if (expression.kind == ExpressionKind::kString ||
        (expression.kind == ExpressionKind::kNumber && is_exact_number_type(type.id))) {
      if (Result<Value> value = parse_text(type, expression.text, binder_.context.format_options))
        return binder_.create_constant(type, *std::move(value), expression.position);
    }
    const Bound value = bind_expression(expression, scope);
    if (!binder_.is_inferring_parameters || !is_unknown(value->type))
      return coerce_to_column(value, index);
    untyped_values_.emplace_back(value, index);
    return binder_.create_constant(type, Null());
  }

  /// PostgreSQL analyzes all values of a row before it gives the untyped ones their columns' types.
  void coerce_untyped_values() {
    for (const auto& [value, index] : std::exchange(untyped_values_, {}))
      coerce_to_column(value, index);
  }

  /// Returns a row with `get_value(position)` in each column `indexes[position]`, and defaults.
  std::vector<Bound> make_inserted_row(std::span<const std::size_t> indexes, auto get_value) {
    std::vector<Bound> row(relation_.columns.size());
    for (std::size_t position = 0; position < indexes.size(); ++position)
      row[indexes[position]] = get_value(position);
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index] == nullptr) row[index] = bind_default(index);
    }
    return row;
  }

  /// Binds the next subquery of `SET (a, b) = (SELECT ...)` if `value` is its first column.
  void bind_assigned_subquery(const Expression& value, Scope& scope) {
    const std::size_t bound_count = change_.assigned_subqueries.size();
    if (bound_count == statement_.assigned_subqueries.size()) return;
    const AssignedSubquery& assigned = statement_.assigned_subqueries[bound_count];
    if (value.kind != ExpressionKind::kColumn || value.qualifier != assigned.table_name) return;
    const BoundQuery* query =
        bind_subquery(BoundKind::kSubquery, assigned.subquery, scope, assigned.column_count)
            .subquery;
    const BoundFrom* item = change_.assigned_subqueries.emplace_back(make_subquery_item(query));
    ScopeTable* table = make_table(binder_, item->source, query->get_columns());
    table->name = assigned.table_name;
    table->has_visible_columns = false;
    for (const auto& [index, column] : std::views::enumerate(table->columns))
      column.name = binder_.arena.copy_text(std::to_string(index));
    scope.tables.push_back(table);
  }

  /// Returns the row of the target after a SET clause.
  std::vector<Bound> apply_assignments(std::span<const Assignment> assignments, Scope& scope) {
    binder_.add_cost(relation_.columns.size());
    std::vector<Bound> row;
    for (const ScopeColumn& column : tables_[0]->columns) row.push_back(column.value);
    const std::vector<std::size_t> indexes = find_columns(
        assignments | std::views::transform(&Assignment::column), ErrorCode::kSyntaxError);
    for (const auto& [assignment, index] : std::views::zip(assignments, indexes)) {
      bind_assigned_subquery(assignment.value, scope);
      row[index] = bind_new_value(assignment.value, index, scope);
    }
    coerce_untyped_values();
    // As in PostgreSQL, a generated column is computed again only if one of its inputs is assigned.
    const auto is_assigned = [&](ColumnId id) {
      return std::ranges::contains(indexes, get_definition().get_column_index(id));
    };
    for (const auto& [index, column] : std::views::enumerate(get_definition().columns)) {
      if (!column.is_generated()) continue;
      row[index] = std::ranges::any_of(column.generation_columns, is_assigned)
                       ? binder_.create_constant(column.type, Null())
                       : tables_[0]->columns[index].value;
    }
    return row;
  }

  const BoundFrom* make_subquery_item(const BoundQuery* query) {
    return binder_.arena.create_object(BoundFrom{
        .kind = BoundFromKind::kSubquery, .source = binder_.create_source(), .subquery = query});
  }

  /// Gives the only row of `values`, which has the columns `indexes`, all columns of the target.
  /// PostgreSQL evaluates its values and the defaults in the order of those.
  void complete_single_row(BoundQuery& values, std::vector<std::size_t>& indexes) {
    const std::vector<Bound> row =
        make_inserted_row(indexes, [&](std::size_t position) { return values.rows[0][position]; });
    values.rows[0] = binder_.arena.copy_range(row);
    values.column_count = row.size();
    values.outputs.clear();
    indexes.clear();
    for (const Bound value : row) {
      values.outputs.push_back(
          {"", binder_.create_column(values.source, indexes.size(), value->type)});
      indexes.push_back(indexes.size());
    }
  }

  void bind_insert() {
    const Query& query = statement_.query;
    BoundQuery* rows = nullptr;
    std::vector<std::size_t> indexes;
    const bool is_values_list = query.kind == QueryForm::kValues && query.with.tables.empty() &&
                                query.order_by.empty() && !query.limit && !query.offset;
    if (is_values_list) {
      // Unlike in a query, each value is cast to its column by itself.
      check_row_lengths(query);
      indexes = find_insert_columns(statement_.insert_columns, query.rows[0].size());
      rows = bind_typed_values(
          query, outer_, [&](const Expression& cell, std::size_t position, Scope& scope) {
            const Bound value =
                bind_new_value(cell, indexes[position], scope, statement_.identity_override);
            if (position + 1 == indexes.size()) coerce_untyped_values();
            return value;
          });
    } else {
      rows = bind_query(query, outer_, UntypedOutputs::kKeep);
      indexes = find_insert_columns(statement_.insert_columns, rows->column_count);
    }
    if (is_values_list && rows->rows.size() == 1 && rows->is_volatile)
      complete_single_row(*rows, indexes);
    change_.from = {make_subquery_item(rows)};
    const auto get_value = [&](std::size_t position) {
      Bound& output = rows->outputs[position].expression;
      if (is_unknown(output->type)) output = coerce_to_column(output, indexes[position]);
      if (!is_values_list && !accepts_given_value(indexes[position], statement_.identity_override))
        return bind_default(indexes[position]);
      const Bound column = binder_.create_column(change_.from[0]->source, position, output->type);
      return coerce_to_column(column, indexes[position]);
    };
    change_.actions.push_back(
        {.kind = RelationUse::kInsert, .new_row = make_inserted_row(indexes, get_value)});
  }

  void bind_update_or_delete() {
    Scope scope = outer_.make_child(tables_, Clause::kRowChange);
    change_.where = bind_condition(statement_.query.where, scope, Clause::kWhere, "WHERE");
    // PostgreSQL analyzes RETURNING before SET.
    bind_returning_clause();
    BoundAction& action = change_.actions.emplace_back(statement_.kind);
    if (statement_.kind == RelationUse::kUpdate)
      action.new_row = apply_assignments(statement_.assignments, scope);
  }

  void bind_merge() {
    Scope join_scope = outer_.make_child(tables_);
    change_.where = bind_condition(statement_.query.where, join_scope, Clause::kFrom, "ON");
    for (const MergeAction& action : statement_.merge_actions) {
      // An action sees only the tables that have a row for it.
      auto* const source = tables_.begin() + 1;
      Scope scope = outer_.make_child(
          std::span(action.match == MergeMatch::kSourceOnly ? source : tables_.begin(),
                    action.match == MergeMatch::kTargetOnly ? source : tables_.end()),
          Clause::kRowChange);
      BoundAction& bound = change_.actions.emplace_back(
          action.kind, action.match,
          bind_condition(action.condition, scope, Clause::kWhere, "AND"));
      if (action.kind == RelationUse::kUpdate)
        bound.new_row = apply_assignments(action.assignments, scope);
      if (action.kind != RelationUse::kInsert) continue;
      const auto indexes = find_insert_columns(action.insert_columns, action.insert_values.size());
      bound.new_row = make_inserted_row(indexes, [&](std::size_t position) {
        return bind_new_value(action.insert_values[position], indexes[position], scope,
                              action.identity_override);
      });
      coerce_untyped_values();
    }
  }

  /// Returns the column indexes of each key of the target that `clause` applies to.
  std::set<std::set<std::size_t>> find_conflict_keys(const ConflictClause& clause) {
    const auto named =
        std::ranges::to<std::set>(find_columns(clause.key_columns, ErrorCode::kDuplicateColumn));
    std::set<std::set<std::size_t>> keys;
    const auto add_key = [&](std::string_view constraint, std::set<std::size_t> key) {
      if (!key.empty() && (named.empty() || named == key) &&
          (clause.constraint_name.empty() || clause.constraint_name == constraint))
        keys.insert(std::move(key));
    };
    std::set<std::size_t> primary_key;
    for (std::size_t index = 0; index < relation_.columns.size(); ++index) {
      if (relation_.columns[index].is_in_primary_key) primary_key.insert(index);
    }
    const TableDefinition& table = get_definition();
    add_key(table.primary_key_name, primary_key);
    for (const IndexDefinition& index : table.indexes) {
      std::set<std::size_t> key;
      for (const ColumnId id : index.columns) key.insert(table.get_column_index(id));
      if (index.is_unique())
        add_key(index.kind == IndexKind::kUniqueConstraint ? index.name : "", std::move(key));
    }
    if (!keys.empty() || !clause.has_target()) return keys;
    if (named.empty()) {
      throw_error(ErrorCode::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                  clause.constraint_name, statement_.target.name);
    }
    throw_error(ErrorCode::kInvalidColumnReference,
                "there is no unique constraint matching the ON CONFLICT specification");
  }

  const TableDefinition& get_definition() const {
    static const TableDefinition kNoDefinition;
    return relation_.table ? *relation_.table->definition : kNoDefinition;
  }

  /// A row that conflicts does not reach the check of the written rows.
  void bind_proposed_row_checks() {
    Scope scope = outer_.make_child(std::array{make_target_table(change_.excluded_source)},
                                    Clause::kRowChange);
    for (const RowCheck& check : list_row_checks("", get_definition())) {
      const std::string_view text = binder_.scratch.copy_text(check.format_test());
      binder_.add_cost(text.size());
      change_.proposed_row_checks.push_back(bind_condition(
          parse_stored_expression(text, binder_.scratch), scope, Clause::kWhere, "CHECK"));
    }
  }

  void bind_conflict_clause(const ConflictClause& clause) {
    const auto keys = find_conflict_keys(clause);
    if (keys.empty()) return;
    tables_[0]->is_read = clause.has_target();
    change_.excluded_source = binder_.create_source();
    BoundAction& action = change_.on_conflict.emplace();
    if (keys.size() > 1) return;
    change_.conflict_columns.assign(keys.begin()->begin(), keys.begin()->end());
    bind_proposed_row_checks();
    if (statement_.assignments.empty()) return;
    resolve_relation(binder_, statement_.target, RelationUse::kUpdate);
    ScopeTable* excluded = make_target_table(change_.excluded_source);
    excluded->name = "excluded";
    Scope scope = outer_.make_child(std::array{tables_[0], excluded}, Clause::kRowChange);
    action.kind = RelationUse::kUpdate;
    action.new_row = apply_assignments(statement_.assignments, scope);
    action.condition = bind_condition(clause.update_condition, scope, Clause::kWhere, "WHERE");
  }

  /// Returns the row that RETURNING calls `name`, which is all NULL without a `source`.
  ScopeTable* make_row_version(std::string_view name, std::optional<SourceId> source) {
    ScopeTable* table = make_target_table(source.value_or(0));
    table->name = name;
    table->has_visible_columns = false;
    table->is_nullable = true;
    if (source) return table;
    for (ScopeColumn& column : table->columns) {
      column.value = binder_.copy_with_modifier(binder_.create_constant(column.value->type, Null()),
                                                column.value->type_modifier);
    }
    return table;
  }

  void bind_returning_clause() {
    if (statement_.returning.empty()) return;
    std::optional<SourceId> old_source;
    std::optional<SourceId> new_source;
    if (statement_.kind != RelationUse::kInsert || !statement_.assignments.empty())
      old_source = change_.target->source;
    Scope scope = outer_.make_child(tables_, Clause::kRowChange);
    if (statement_.kind != RelationUse::kDelete) {
      new_source = change_.new_source;
      scope.tables[0] = make_target_table(change_.new_source);
    }
    const std::array versions{make_row_version("old", old_source),
                              make_row_version("new", new_source)};
    for (ScopeTable* version : versions) {
      if (!std::ranges::contains(tables_, version->name, &ScopeTable::name))
        scope.tables.push_back(version);
    }
    change_.returning = bind_returning(statement_.returning, scope);
    tables_[0]->is_read |=
        scope.tables[0]->is_read || std::ranges::any_of(versions, &ScopeTable::is_read);
  }

  const Statement& statement_;
  Scope& outer_;
  Binder& binder_;
  const Relation& relation_;
  /// For each column, its default, or null until that is needed.
  std::vector<Bound> defaults_;
  /// While parameter types are inferred, the untyped values of a row with their column indexes.
  std::vector<std::pair<Bound, std::size_t>> untyped_values_;
  /// The target, and then the FROM or USING items.
  ScopeTables tables_;
  BoundChange change_;
};

}  // namespace

const BoundChange* bind_change(const Statement& statement, Scope& outer) {
  return outer.binder.arena.create_object(ChangeBinder(statement, outer).bind_statement());
}

}  // namespace fenceline::dialect
