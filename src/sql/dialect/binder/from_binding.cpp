#include <algorithm>
#include <array>
#include <ranges>

#include "common/database_name.h"
#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/monitoring_functions.h"
#include "sql/dialect/binder/view_binding.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/parser/as_of_grammar.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/query/partition_tables.h"

namespace fenceline::dialect {
namespace {

/// Bounds the time that DuckDB takes to order the joins of one query level.
constexpr std::size_t kMaxTableCount = 128;

struct BoundItem {
  const BoundFrom* from;
  ScopeTables tables;
};

BoundItem bind_item(const FromItem& item, Scope& outer, const ScopeTables& preceding);

ScopeTable* apply_alias(ScopeTable* table, const FromItem& item, std::string_view default_name) {
  table->name = item.alias.empty() ? default_name : item.alias;
  check_alias_count(table->name, table->columns.size(), item.column_aliases.size());
  for (const auto& [column, alias] : std::views::zip(table->columns, item.column_aliases))
    column.name = alias;
  return table;
}

void allow_schema_qualifier(ScopeTable& table, const Relation& relation, const FromItem& item) {
  // The alias of checked rows is the name of their table.
  const bool has_checked_rows = !relation.table && relation.view_name == nullptr;
  if (item.alias.empty() || has_checked_rows) table.unaliased_relation = &relation;
}

/// Gives `from`, which yields `columns`, a source and the names of `item`.
BoundItem define_item(Binder& binder, BoundFrom from, std::span<const BoundOutput> columns,
                      const FromItem& item, std::string_view default_name) {
  from.source = binder.create_source();
  ScopeTable* table = apply_alias(make_table(binder, from.source, columns), item, default_name);
  return {binder.arena.create_object(std::move(from)), {table}};
}

Result<Relation> resolve_past_relation(Binder& binder, const FromItem& item, RelationUse use) {
  if (use != RelationUse::kSelect)
    throw_unsupported("a row locking clause with AS OF", item.position);
  if (!binder.context.resolve_past_relation) throw_unsupported("AS OF", item.position);
  if (item.as_of->has_parameter) {
    // The session evaluates the operand. This only infers the types of its parameters.
    Scope root{binder};
    coerce(binder, bind_in_clause(item.as_of->operand, root, Clause::kFrom), item.as_of->type,
           CastContext::kAssignment);
  }
  return binder.context.resolve_past_relation(
      {std::string(item.schema), std::string(item.name), std::string(item.as_of->text)});
}

/// A table of a view is read at the view's position, and with the privileges of its owner.
Result<Relation> resolve_view_source(Binder& binder, const FromItem& item) {
  const TableDependency& view = *binder.open_views.back()->table;
  Result<Relation> relation = binder.context.resolve_past_relation(
      {std::string(item.schema), std::string(item.name), view.name.as_of});
  if (relation && relation->table && !view.definition->view->is_security_invoker)
    relation->table->view_owner = view.definition->owner;
  return relation;
}

Result<Relation> resolve_name(Binder& binder, const FromItem& item, RelationUse use) {
  if (!binder.open_views.empty()) return resolve_view_source(binder, item);
  if (!item.database.empty() && item.database != kDatabaseName)
    throw_unsupported("a cross-database reference", item.position);
  if (item.as_of != nullptr) return resolve_past_relation(binder, item, use);
  return binder.context.resolve_relation(std::string(item.schema), std::string(item.name), use);
}

BoundItem bind_relation(const FromItem& item, Binder& binder) {
  const Relation* relation =
      resolve_relation(binder, item, RelationUse::kSelect, /*is_from_item=*/true);
  BoundItem result{};
  if (relation->view_query.empty()) {
    BoundFrom* from = binder.arena.create_object(
        BoundFrom{.source = binder.create_source(), .relation = relation});
    result = {from, {make_table(binder, from->source, *relation, item)}};
    result.tables[0]->table_item = from;
  } else {
    const BoundQuery* query = bind_view_query(binder, *relation, item);
    result = define_item(binder,
                         {.kind = BoundFromKind::kSubquery,
                          .relation = relation->table ? relation : nullptr,
                          .subquery = query},
                         query->get_columns(), item, item.name);
    result.tables[0]->relation = result.from->relation;
    allow_schema_qualifier(*result.tables[0], *relation, item);
  }
  if (binder.names != nullptr)
    binder.names->record_table(item, *result.from, *relation, *result.tables[0]);
  return result;
}

BoundItem bind_table(const FromItem& item, Scope& outer) {
  NamedQuery* named =
      item.schema.empty() && item.as_of == nullptr ? outer.find_named_query(item.name) : nullptr;
  if (named == nullptr) return bind_relation(item, outer.binder);
  if (!named->columns) {
    throw_error_at(item.position, ErrorCode::kInvalidRecursion,
                   "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                   "recursive-term",
                   item.name);
  }
  ++named->table->reference_count;
  if (const BoundQuery* query = named->table->query)
    outer.add_outer_references(query->outer_references);
  return define_item(outer.binder,
                     {.kind = BoundFromKind::kCommonTable, .common_table = named->table},
                     *named->columns, item, item.name);
}

std::vector<Bound> bind_function_columns(const Expression& call, Scope& scope) {
  Binder& binder = scope.binder;
  if (call.kind != ExpressionKind::kFunction)
    throw_error_at(call.position, ErrorCode::kSyntaxError, "syntax error in FROM");
  if (!returns_set(call.text)) return {resolve_unknown(binder, bind_expression(call, scope))};
  const BoundList arguments = bind_expressions(call.arguments, scope);
  if (call.text != "unnest" || arguments.empty())
    return {make_unnest(binder, call_function(binder, call.text, arguments))};
  std::vector<Bound> columns;
  for (const Bound array : arguments)
    columns.push_back(make_unnest(binder, call_function(binder, call.text, {array})));
  return columns;
}

BoundItem bind_function(const FromItem& item, Scope& scope) {
  Binder& binder = scope.binder;
  if (const BoundQuery* query =
          item.has_ordinality ? nullptr : bind_monitoring_function(item.function, scope)) {
    return define_item(binder, {.kind = BoundFromKind::kSubquery, .subquery = query},
                       query->get_columns(), item, item.function.text);
  }
  BoundFrom from{.kind = BoundFromKind::kFunction,
                 .functions = bind_function_columns(item.function, scope),
                 .has_ordinality = item.has_ordinality};
  const bool takes_alias = !item.alias.empty() && from.functions.size() == 1;
  std::vector<BoundOutput> columns;
  for (const Bound function : from.functions) {
    columns.push_back({takes_alias ? item.alias : item.function.text, function});
    const bool is_set = function->kind == BoundKind::kUnnest;
    from.is_lateral |= (is_set ? function->arguments[0] : function)->flags.is_variable;
  }
  // These functions have a named OUT parameter. A stored view that uses the name `value` lists it
  // as a column alias, so that the views of release 3 keep their meaning.
  if (item.function.text == "pg_partition_ancestors") columns[0].name = "relid";
  const bool has_value_column = item.function.text.contains("_array_elements");
  if (has_value_column && item.column_aliases.empty() && binder.open_views.empty()) {
    columns[0].name = "value";
    if (binder.names != nullptr) binder.names->value_functions[item.function.position] = item.alias;
  }
  if (item.has_ordinality)
    columns.push_back({"ordinality", binder.create_constant(kBigintType, Null())});
  BoundItem result = define_item(binder, std::move(from), columns, item, item.function.text);
  result.tables[0]->is_scalar = columns.size() == 1;
  result.tables[0]->has_value_column = has_value_column;
  return result;
}

void append_tables(ScopeTables& tables, const ScopeTables& added) {
  for (ScopeTable* table : added) {
    if (!table->name.empty() && std::ranges::contains(tables, table->name, &ScopeTable::name)) {
      throw_error(ErrorCode::kDuplicateAlias, "table name \"{}\" specified more than once",
                  table->name);
    }
    tables.push_back(table);
  }
  if (tables.size() > kMaxTableCount) {
    throw_error(ErrorCode::kStatementTooComplex, "a query has more than {} FROM items and joins",
                kMaxTableCount);
  }
}

std::vector<ScopeColumn> take_visible_columns(const ScopeTables& tables) {
  std::vector<ScopeColumn> columns;
  for (ScopeTable* table : tables) {
    if (!std::exchange(table->has_visible_columns, false)) continue;
    columns.reserve(columns.size() + table->columns.size());
    for (const ScopeColumn& column : table->columns) columns.push_back({column.name, column.value});
  }
  return columns;
}

Bound take_using_column(std::vector<ScopeColumn>& columns, std::string_view name,
                        std::string_view side) {
  const auto count = std::ranges::count(columns, name, &ScopeColumn::name);
  if (count != 1) {
    throw_error(count == 0 ? ErrorCode::kUndefinedColumn : ErrorCode::kAmbiguousColumn,
                "column \"{}\" specified in USING clause must appear exactly once in {} table",
                name, side);
  }
  const auto column = std::ranges::find(columns, name, &ScopeColumn::name);
  const Bound value = column->value;
  columns.erase(column);
  return value;
}

/// Returns the columns of the join, and appends the equalities of USING or NATURAL to `conditions`.
std::span<ScopeColumn> merge_columns(Binder& binder, const FromItem& join,
                                     std::vector<ScopeColumn> left, std::vector<ScopeColumn> right,
                                     BoundList& conditions) {
  std::vector<std::string_view> names(join.using_columns.begin(), join.using_columns.end());
  const std::size_t comparison_count =
      (join.is_natural ? left.size() : names.size()) * (left.size() + right.size());
  binder.add_cost((left.size() + right.size() + comparison_count) / 8);
  for (const ScopeColumn& column : left) {
    if (join.is_natural && std::ranges::contains(right, column.name, &ScopeColumn::name))
      names.push_back(column.name);
  }
  std::vector<ScopeColumn> merged;
  for (const std::string_view name : names) {
    const std::array inputs{take_using_column(left, name, "left"),
                            take_using_column(right, name, "right")};
    for (const Bound input : inputs) {
      if (binder.names != nullptr) binder.names->record_read(input);
    }
    std::array values = inputs;
    const ResultColumn common = unify_types(binder, values, "JOIN/USING");
    conditions.push_back(make_comparison(binder, "=", inputs[0], inputs[1]));
    const auto needs_cast = [&](std::size_t index) {
      // The precision of `max(amount)` is part of its type here, but no modifier in PostgreSQL.
      return inputs[index]->type.id != common.type.id ||
             inputs[index]->type_modifier != common.type_modifier;
    };
    // For an inner join, PostgreSQL prefers the input without a cast.
    const bool uses_right = join.join_kind == JoinKind::kRight ||
                            (join.join_kind == JoinKind::kInner && needs_cast(0) && !needs_cast(1));
    const Bound value = join.join_kind == JoinKind::kFull
                            ? call_function(binder, "coalesce", {values[0], values[1]})
                            : values[uses_right ? 1 : 0];
    merged.push_back({name, binder.copy_with_modifier(value, common.type_modifier)});
  }
  left.insert(left.begin(), merged.begin(), merged.end());
  left.insert(left.end(), right.begin(), right.end());
  return binder.scratch.copy_range(left);
}

BoundItem bind_join(const FromItem& join, Scope& outer, ScopeTables preceding) {
  Binder& binder = outer.binder;
  const BoundItem left = bind_item(join.join_inputs[0], outer, preceding);
  preceding.insert(preceding.end(), left.tables.begin(), left.tables.end());
  const BoundItem right = bind_item(join.join_inputs[1], outer, preceding);
  Scope scope = outer.make_child(left.tables);
  append_tables(scope.tables, right.tables);
  BoundList conditions;
  if (join.join_condition)
    conditions.push_back(bind_condition(join.join_condition, scope, Clause::kFrom, "JOIN/ON"));
  auto* result = binder.scratch.create_object(
      ScopeTable{.columns = merge_columns(binder, join, take_visible_columns(left.tables),
                                          take_visible_columns(right.tables), conditions)});
  const bool is_full = join.join_kind == JoinKind::kFull;
  for (ScopeTable* table : left.tables)
    table->is_nullable |= is_full || join.join_kind == JoinKind::kRight;
  for (ScopeTable* table : right.tables)
    table->is_nullable |= is_full || join.join_kind == JoinKind::kLeft;
  const Bound condition =
      conditions.empty() ? nullptr : join_conditions(binder, BoundKind::kAnd, conditions);
  const BoundFrom* from = binder.arena.create_object(BoundFrom{.kind = BoundFromKind::kJoin,
                                                               .join_kind = join.join_kind,
                                                               .left = left.from,
                                                               .right = right.from,
                                                               .condition = condition});
  if (!join.alias.empty()) {
    if (binder.names != nullptr) binder.names->record_join(join, *from, scope, result->columns);
    // An alias hides the names of the inputs. Their primary keys still determine their columns.
    for (ScopeTable* table : scope.tables) table->name = {};
  }
  scope.tables.push_back(apply_alias(result, join, ""));
  return {from, std::move(scope.tables)};
}

/// `preceding` are the tables that a LATERAL item can refer to.
BoundItem bind_item(const FromItem& item, Scope& outer, const ScopeTables& preceding) {
  if (item.kind == FromKind::kTable) return bind_table(item, outer);
  if (item.kind == FromKind::kJoin) return bind_join(item, outer, preceding);
  const bool is_function = item.kind == FromKind::kFunction;
  Scope scope = outer.make_child(
      std::span(preceding).first(item.is_lateral || is_function ? preceding.size() : 0));
  if (is_function) return bind_function(item, scope);
  const BoundQuery* query = bind_query(*item.subquery, scope);
  return define_item(
      outer.binder,
      {.kind = BoundFromKind::kSubquery, .subquery = query, .is_lateral = item.is_lateral},
      query->get_columns(), item, "");
}

}  // namespace

std::vector<const BoundFrom*> bind_from(std::span<const FromItem> items, Scope& outer,
                                        ScopeTables& tables) {
  std::vector<const BoundFrom*> from;
  for (const FromItem& item : items) {
    const BoundItem bound = bind_item(item, outer, tables);
    append_tables(tables, bound.tables);
    from.push_back(bound.from);
  }
  return from;
}

const Relation* resolve_relation(Binder& binder, const FromItem& item, RelationUse use,
                                 bool is_from_item) {
  const auto resolved = binder.resolved_relations.find({&item, use});
  if (resolved != binder.resolved_relations.end()) return resolved->second;
  Result<Relation> result = resolve_name(binder, item, use);
  if (!result) result.error().position = item.position;
  Relation* relation = binder.arena.create_object(get_or_throw(std::move(result)));
  if (relation->table) relation->table->is_from_item = is_from_item;
  // In PostgreSQL, ONLY excludes the partitions, and so every row.
  if (item.has_only_keyword && relation->table &&
      relation->table->definition->partition_method != PartitionMethod::kNone) {
    // The columns of `relation` refer to the parent's definition.
    const auto& parent = *binder.arena.create_object(auto(relation->table->definition));
    relation->table->definition = define_only_parent(*parent);
  }
  binder.add_cost(relation->columns.size());
  if (binder.is_inferring_parameters) binder.resolved_relations[{&item, use}] = relation;
  return binder.statement.relations.emplace_back(relation);
}

ScopeTable* make_table(Binder& binder, SourceId source, std::span<const BoundOutput> columns) {
  binder.add_cost(columns.size());
  const auto make_column = [&](std::size_t index) {
    const auto& [name, value] = columns[index];
    return ScopeColumn{name,
                       binder.create_column(source, index, value->type, value->type_modifier)};
  };
  return binder.scratch.create_object(
      ScopeTable{.columns = binder.scratch.generate_array(columns.size(), make_column)});
}

ScopeTable* make_table(Binder& binder, SourceId source, const Relation& relation,
                       const FromItem& item) {
  const auto make_column = [&](std::size_t index) {
    const RelationColumn& column = relation.columns[index];
    return ScopeColumn{
        column.name,
        binder.create_column(source, index, column.type, get_type_modifier(column.type)),
        column.is_in_primary_key};
  };
  ScopeTable table{.columns = binder.scratch.generate_array(relation.columns.size(), make_column),
                   .relation = &relation};
  allow_schema_qualifier(table, relation, item);
  return apply_alias(binder.scratch.create_object(table), item, item.name);
}

void check_alias_count(std::string_view table_name, std::size_t column_count,
                       std::size_t alias_count) {
  if (alias_count <= column_count) return;
  throw_error(ErrorCode::kInvalidColumnReference,
              "table \"{}\" has {} columns available but {} columns specified", table_name,
              column_count, alias_count);
}

}  // namespace fenceline::dialect
