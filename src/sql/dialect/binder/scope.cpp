#include "sql/dialect/binder/scope.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/view_binding.h"

namespace fenceline::dialect {
namespace {

/// The number of comparisons of names that take the time of one unit of cost.
constexpr std::size_t kComparisonsPerCostUnit = 32;

bool is_searched(const ScopeTable* table, std::string_view qualifier) {
  return qualifier.empty() ? table->has_visible_columns : table->name == qualifier;
}

/// The first column of a catalog is NULL only where an outer join has found no row.
const ScopeColumn* make_table_oid(Binder& binder, const ScopeTable& table) {
  constexpr DataType kOidType{TypeId::kOid};
  const Bound is_present =
      binder.create_node(BoundKind::kIs, kBooleanType, {&table.columns[0].value, 1}, "NOT NULL");
  const Bound oid = binder.create_constant(kOidType, std::int64_t{table.relation->catalog_oid});
  return binder.scratch.create_object(ScopeColumn{
      "tableoid", make_case(binder, {is_present, oid, binder.create_constant(kOidType, Null())})});
}

const ScopeColumn* find_column(Scope& scope, const Expression& reference) {
  const ScopeColumn* found = nullptr;
  for (ScopeTable* table : scope.tables) {
    if (!is_searched(table, reference.qualifier)) continue;
    scope.binder.statement.cost += table->columns.size() / kComparisonsPerCostUnit;
    for (const ScopeColumn& column : table->columns) {
      if (column.name != reference.text) continue;
      if (std::exchange(found, &column) != nullptr) {
        throw_error_at(reference.position, ErrorCode::kAmbiguousColumn,
                       "column reference \"{}\" is ambiguous", reference.text);
      }
      table->is_read = true;
    }
    if (found == nullptr && table->relation && table->relation->catalog_oid != 0 &&
        reference.text == "tableoid")
      found = make_table_oid(scope.binder, *table);
    if (found == nullptr && table->has_value_column && reference.text == reference.qualifier) {
      found = table->columns.data();
      table->is_read = true;
    }
    if (found == nullptr && !reference.qualifier.empty()) {
      throw_error_at(reference.position, ErrorCode::kUndefinedColumn, "column {}.{} does not exist",
                     reference.qualifier, reference.text);
    }
  }
  return found;
}

[[noreturn]] void throw_missing_table(const Expression& reference) {
  throw_error_at(reference.position, ErrorCode::kUndefinedTable,
                 "missing FROM-clause entry for table \"{}\"", reference.qualifier);
}

/// Returns the level at which the search for the table of `reference` starts. For
/// `schema.table.column`, that skips the levels in which `table` denotes anything else.
Scope* find_first_scope(Scope* innermost, const Expression& reference) {
  if (reference.arguments.empty()) return innermost;
  const auto is_named = [&](const ScopeTable* table) {
    const Relation* relation = table->unaliased_relation;
    return relation != nullptr && table->name == reference.qualifier &&
           (relation->schema.empty() || relation->schema == reference.arguments[0].text);
  };
  for (Scope* scope = innermost; scope != nullptr; scope = scope->parent) {
    if (std::ranges::any_of(scope->tables, is_named)) return scope;
  }
  throw_missing_table(reference);
}

/// Returns `column` after the grouping of `owner`, or null. The key `column::text` also determines
/// a varchar column, which operators and functions cast to text implicitly.
Bound find_grouped_column(Scope& owner, Bound column) {
  Bound key = owner.find_group_key(column);
  // A column of JOIN USING can be a cast.
  if (column->kind == BoundKind::kCast && key == nullptr) {
    if (const Bound operand = find_grouped_column(owner, column->arguments[0]))
      return coerce(owner.binder, operand, column->type);
  }
  if (key != nullptr || owner.query->group_keys.empty() || !has_id(column->type, TypeId::kVarchar))
    return key;
  key = owner.find_group_key(coerce(owner.binder, column, kTextType));
  if (key == nullptr) return nullptr;
  // The result equals `column`, so that an expression around it can match another key.
  BoundExpression* result = owner.binder.arena.create_object(*key);
  result->type = column->type;
  result->type_modifier = column->type_modifier;
  result->arguments = owner.binder.arena.copy_range(std::array{column});
  return result;
}

/// Returns a column that is true, except where an outer join has found no row of `table`. The first
/// call turns its FROM item into a subquery that has this column after those of the table.
Bound add_presence_column(Binder& binder, const ScopeTable& table) {
  BoundFrom& item = *table.table_item;
  if (item.kind == BoundFromKind::kTable) {
    auto* query = binder.arena.create_object<BoundQuery>();
    query->source = binder.create_source();
    const BoundFrom* input = query->from.emplace_back(binder.arena.create_object(
        BoundFrom{.source = binder.create_source(), .relation = item.relation}));
    for (const auto& [index, column] : std::views::enumerate(item.relation->columns))
      query->outputs.push_back(
          {column.name, binder.create_column(input->source, index, column.type)});
    query->outputs.push_back({"", binder.create_constant(kBooleanType, std::int64_t{1})});
    query->column_count = query->outputs.size();
    item = {.kind = BoundFromKind::kSubquery, .source = item.source, .subquery = query};
  }
  return binder.create_column(item.source, table.columns.size(), kBooleanType);
}

Bound make_whole_row(Scope& scope, Scope& owner, const ScopeTable& table, std::uint32_t position) {
  Binder& binder = scope.binder;
  BoundList arguments{table.is_nullable ? nullptr
                                        : binder.create_constant(kBooleanType, std::int64_t{1})};
  // The whole row of a stored relation has the columns of each execution, so a view needs none.
  std::optional<decltype(RecordedNames::read_columns)> read_columns;
  if (binder.names != nullptr && table.relation != nullptr)
    read_columns = std::exchange(binder.names->read_columns, {});
  for (const auto& [index, column] : std::views::enumerate(table.columns)) {
    const Bound value = scope.use_column(owner, column, position);
    if (value->kind == BoundKind::kGroupKey && value->source == owner.query->source &&
        owner.is_omitted_key(value->index)) {
      throw_unsupported("a whole row with a column that a grouping set omits", position);
    }
    const auto name = table.relation != nullptr ? table.relation->columns[index].name : column.name;
    arguments.insert(arguments.end(),
                     {binder.create_constant(kTextType, std::string(name)), value});
    if (arguments[0] == nullptr && column.is_in_primary_key)
      arguments[0] = binder.create_node(BoundKind::kIs, kBooleanType, {&value, 1}, "NOT NULL");
    // Only the primary key determines the columns that the table gets later.
    if (read_columns && value->kind == BoundKind::kGroupKey)
      binder.names->grouped_sources.insert(column.value->source);
  }
  if (arguments[0] == nullptr && table.table_item != nullptr)
    arguments[0] = scope.use_column(owner, {"*", add_presence_column(binder, table)}, position);
  if (read_columns) {
    for (const auto& column : std::exchange(binder.names->read_columns, *std::move(read_columns)))
      binder.names->whole_row_sources.insert(column.first);
  }
  if (arguments[0] == nullptr) {
    throw_unsupported("a whole row of anything but a table on the nullable side of an outer join",
                      position);
  }
  return binder.create_node(BoundKind::kGenericCall, {TypeId::kRecord}, arguments, "whole_row");
}

}  // namespace

std::string_view format_as(Clause clause) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"the select list", "HAVING", "window function calls", "aggregate function calls", "FROM",
       "WHERE", "GROUP BY", "LIMIT", "VALUES", "SET or RETURNING"});
  return kNames[std::to_underlying(clause)];
}

Bound Scope::resolve_column(const Expression& reference) {
  for (Scope* scope = find_first_scope(this, reference); scope != nullptr; scope = scope->parent) {
    if (const ScopeColumn* column = find_column(*scope, reference))
      return use_column(*scope, *column, reference.position);
  }
  if (!reference.qualifier.empty()) throw_missing_table(reference);
  for (Scope* scope = this; scope != nullptr; scope = scope->parent) {
    const auto* table = std::ranges::find(scope->tables, reference.text, &ScopeTable::name);
    if (table == scope->tables.end()) continue;
    if (!(*table)->is_scalar) throw_unsupported("a whole-row reference", reference.position);
    (*table)->is_read = true;
    return use_column(*scope, (*table)->columns[0], reference.position);
  }
  throw_error_at(reference.position, ErrorCode::kUndefinedColumn, "column \"{}\" does not exist",
                 reference.text);
}

Bound Scope::resolve_whole_row(const Expression& reference) {
  const bool is_name = reference.kind == ExpressionKind::kColumn && reference.qualifier.empty();
  if (!is_name && reference.kind != ExpressionKind::kStar) return nullptr;
  for (const Scope* scope = this; is_name && scope != nullptr; scope = scope->parent) {
    if (scope->has_column(reference.text)) return nullptr;
  }
  const std::string_view name = is_name ? reference.text : reference.qualifier;
  for (Scope* scope = find_first_scope(this, reference); scope != nullptr; scope = scope->parent) {
    const auto* table = std::ranges::find(scope->tables, name, &ScopeTable::name);
    if (table == scope->tables.end()) continue;
    if ((*table)->is_scalar) return nullptr;
    (*table)->is_read = true;
    return make_whole_row(*this, *scope, **table, reference.position);
  }
  return nullptr;
}

bool Scope::has_column(std::string_view name) const {
  return std::ranges::any_of(tables, [&](const ScopeTable* table) {
    return table->has_visible_columns &&
           std::ranges::contains(table->columns, name, &ScopeColumn::name);
  });
}

std::pair<std::vector<ScopeColumn>, Scope*> Scope::expand_star(const Expression& star) {
  const auto is_named = [&](const ScopeTable* table) { return is_searched(table, star.qualifier); };
  Scope* scope = find_first_scope(this, star);
  while (std::ranges::none_of(scope->tables, is_named)) {
    if (star.qualifier.empty()) {
      throw_error_at(star.position, ErrorCode::kSyntaxError,
                     "SELECT * with no tables specified is not valid");
    }
    scope = scope->parent;
    if (scope == nullptr) throw_missing_table(star);
  }
  std::vector<ScopeColumn> columns;
  for (ScopeTable* table : scope->tables | std::views::filter(is_named)) {
    table->is_read = true;
    columns.insert(columns.end(), table->columns.begin(), table->columns.end());
  }
  if (binder.names != nullptr) binder.names->record_star(star, *scope, columns);
  return {std::move(columns), scope};
}

Bound Scope::use_column(Scope& owner, const ScopeColumn& column, std::uint32_t position) {
  if (owner.clause == Clause::kLimit) {
    throw_error_at(position, ErrorCode::kInvalidColumnReference,
                   "argument of LIMIT or OFFSET must not contain variables");
  }
  binder.add_cost(column.value->node_count);
  Bound value = column.value;
  if (binder.names != nullptr) binder.names->record_read(value);
  if (owner.clause <= Clause::kWindow) {
    const Bound key = find_grouped_column(owner, value);
    // Within a subquery, PostgreSQL matches only the input columns of JOIN USING to keys.
    if (key != nullptr && is_column(key) && !is_column(value) && owner.query != query &&
        owner.has_grouping_set_syntax) {
      throw_unsupported_grouping("a subquery that reads a grouping set key computed by JOIN USING",
                                 position);
    }
    if (key == nullptr && !owner.ungrouped_column) owner.ungrouped_column = {column.name, position};
    if (key != nullptr) value = key;
  }
  if (owner.query != query)
    visit_columns(*value, [&](Bound reference) { add_outer_references({&reference, 1}); });
  return value;
}

Bound Scope::find_group_key(Bound value) {
  std::vector<Bound>& keys = query->group_keys;
  if (keys.empty()) return nullptr;
  if (value->kind == BoundKind::kGroupKey && value->source == query->source) return value;
  const auto is_value = [&](Bound key) { return are_equal(*key, *value); };
  binder.add_cost((keys.size() + dependent_columns.size()) / kComparisonsPerCostUnit);
  const auto index =
      static_cast<std::uint32_t>(std::ranges::find_if(keys, is_value) - keys.begin());
  if (index == keys.size()) {
    if (std::ranges::none_of(dependent_columns, is_value)) return nullptr;
    keys.push_back(value);
    if (binder.names != nullptr) binder.names->grouped_sources.insert(value->source);
  }
  return binder.arena.create_object(
      BoundExpression{.kind = BoundKind::kGroupKey,
                      .flags = {.is_variable = true},
                      .type = value->type,
                      .type_modifier = value->type_modifier,
                      .node_count = value->node_count,
                      .source = query->source,
                      .index = index,
                      .arguments = binder.arena.copy_range(std::array{keys[index]})});
}

void Scope::add_outer_references(std::span<const Bound> columns) {
  for (const Bound column : columns) {
    if (query == nullptr || column->source >= query->source) continue;
    binder.add_cost(query->outer_references.size() / kComparisonsPerCostUnit);
    const auto is_same = [&](Bound other) {
      return other->source == column->source && other->index == column->index;
    };
    if (std::ranges::none_of(query->outer_references, is_same))
      query->outer_references.push_back(column);
  }
}

NamedQuery* Scope::find_named_query(std::string_view name) {
  const auto found = std::ranges::find(named_queries, name, &NamedQuery::name);
  if (found != named_queries.end()) return *found;
  return parent != nullptr ? parent->find_named_query(name) : nullptr;
}

std::size_t Scope::count_enclosing_levels() const {
  const std::size_t outer_count = parent != nullptr ? parent->count_enclosing_levels() : 0;
  return outer_count + (clause != Clause::kFrom || !tables.empty() ? 1 : 0);
}

}  // namespace fenceline::dialect
