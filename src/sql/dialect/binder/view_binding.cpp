#include "sql/dialect/binder/view_binding.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

/// A view that names another one twice doubles the number at each level.
constexpr std::size_t kMaxRelationCount = 4000;

/// Returns the empty name for a column that needs no qualifier, or cannot have one.
std::string_view find_qualifier(const Scope& owner, const ScopeColumn& column) {
  if (owner.tables.size() == 1) return "";
  const auto is_same = [&](const ScopeColumn& other) {
    return other.value == column.value && other.name == column.name;
  };
  for (const ScopeTable* table : owner.tables) {
    if (!table->name.empty() && std::ranges::any_of(table->columns, is_same)) return table->name;
  }
  return "";
}

std::string format_column(std::string_view qualifier, std::string_view name) {
  return (qualifier.empty() ? "" : quote_identifier(qualifier) + ".") + quote_identifier(name);
}

const BoundQuery* bind_stored_query(Binder& binder, const Relation& relation,
                                    const Statement& syntax) {
  const auto is_same = [&](const Relation* other) {
    return other->table->id == relation.table->id;
  };
  if (std::ranges::any_of(binder.open_views, is_same)) {
    throw_error(ErrorCode::kInvalidObjectDefinition,
                "infinite recursion detected in rules for relation \"{}\"",
                relation.table->name.name);
  }
  if (binder.statement.relations.size() > kMaxRelationCount) {
    throw_error(ErrorCode::kStatementTooComplex,
                "the views of a statement name more than {} relations", kMaxRelationCount);
  }
  const std::size_t outer_depth = binder.nesting_depth;
  check_nesting_depth(binder.nesting_depth += syntax.nesting_depth + 1);
  binder.open_views.push_back(&relation);
  Scope root{binder};
  BoundQuery* query = bind_query(syntax.query, root);
  for (const auto& [output, column] : std::views::zip(query->outputs, relation.columns))
    output.name = column.name;
  binder.open_views.pop_back();
  binder.nesting_depth = outer_depth;
  return query;
}

}  // namespace

void RecordedNames::record_table(const FromItem& item, const BoundFrom& from,
                                 const Relation& relation, const ScopeTable& table) {
  Table& recorded =
      tables[item.position] = {&from, &relation, std::string(item.name), std::string(item.alias)};
  for (const ScopeColumn& column : table.columns) recorded.column_names.emplace_back(column.name);
}

void RecordedNames::record_join(const FromItem& item, const BoundFrom& from, const Scope& inputs,
                                std::span<const ScopeColumn> columns) {
  Join& recorded = joins[item.position] = {&from, inputs.query, std::string(item.alias)};
  for (const ScopeColumn& column : columns) {
    const std::size_t index = recorded.columns.size();
    std::string select_item = format_column(find_qualifier(inputs, column), column.name);
    if (index < item.column_aliases.size() && item.column_aliases[index] != column.name)
      select_item += " AS " + quote_identifier(item.column_aliases[index]);
    recorded.columns.push_back({column.value, std::move(select_item)});
  }
}

void RecordedNames::record_star(const Expression& star, const Scope& owner,
                                std::span<const ScopeColumn> columns) {
  // The outputs of VALUES and of a set operation.
  if (star.position == 0) return;
  std::vector<std::string> items;
  for (const ScopeColumn& column : columns) {
    items.push_back(format_column(
        star.qualifier.empty() ? find_qualifier(owner, column) : star.qualifier, column.name));
  }
  stars[star.position] = absl::StrJoin(items, ", ");
}

void RecordedNames::record_read(Bound value) {
  visit_columns(*value, [&](Bound column) { read_columns.emplace(column->source, column->index); });
}

void RecordedNames::record_conversion(Bound value, const DataType& target) {
  using enum TypeId;
  const DataType source = get_base_type(value->type);
  const DataType base = get_base_type(target);
  const auto are_both = [&](std::initializer_list<TypeId> ids) {
    return std::ranges::contains(ids, source.id) && std::ranges::contains(ids, base.id);
  };
  if (value->position == 0 || source == base || are_both({kSmallint, kInteger, kBigint}) ||
      are_both({kReal, kDouble}) || are_both({kDate, kTimestamp, kTimestampTz})) {
    return;
  }
  Conversion& conversion = conversions.try_emplace(value->position, source).first->second;
  // The implementation of an operator can convert the result further, as it does each `character`.
  if (conversion.source == source && !std::ranges::contains(conversion.targets, base) &&
      !std::ranges::contains(conversion.targets, DataType{kBpchar})) {
    conversion.targets.push_back(base);
  }
}

const BoundQuery* bind_view_query(Binder& binder, const Relation& relation, const FromItem& item) {
  constexpr std::size_t kBytesPerCostUnit = 8;
  binder.add_cost(relation.view_query.size() / kBytesPerCostUnit);
  // Positions in the view's text mean nothing in that of the statement.
  RecordedNames* const names = std::exchange(binder.names, nullptr);
  const std::size_t literal_count = binder.statement.datetime_literals.size();
  const BoundQuery* query = nullptr;
  try {
    const auto* syntax =
        binder.scratch.create_object(parse_statement(relation.view_query, binder.scratch));
    Scope root{binder};
    query = relation.table ? bind_stored_query(binder, relation, *syntax)
                           : bind_query(syntax->query, root);
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    error.position = item.position;
    throw_error(error);
  }
  binder.statement.datetime_literals.resize(literal_count);
  binder.names = names;
  return query;
}

}  // namespace fenceline::dialect
