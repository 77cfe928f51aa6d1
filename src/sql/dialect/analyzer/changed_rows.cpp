#include "sql/dialect/analyzer/changed_rows.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

TypedSql translate_default(const RelationColumn& column, StatementState& state) {
  if (column.default_expression.empty()) return make_constant(column.type, Null());
  const std::vector<Token> tokens = get_or_throw(read_tokens(column.default_expression));
  QueryCursor cursor(column.default_expression, tokens);
  Scope scope{state};
  return coerce_to_column(translate_expression(parse_expression(cursor), scope), column);
}

}  // namespace

TranslatedQuery ChangedRows::select_columns(const std::vector<ScopeColumn>& columns) const {
  return {fmt::format("SELECT {}{} FROM {}", distinct_sql, format_select_list(columns), source_sql),
          columns};
}

void ChangedRows::nest_source(StatementState& state) {
  std::vector<ScopeColumn> columns;
  if (row_id) columns.push_back(*row_id);
  for (const auto& table : tables)
    columns.insert(columns.end(), table->columns.begin(), table->columns.end());
  const TranslatedFrom from = bind_query(select_columns(columns), state);
  auto nested = from.tables[0]->columns.begin();
  if (row_id) row_id = *nested++;
  for (const auto& table : tables) {
    for (ScopeColumn& column : table->columns) column = *nested++;
  }
  distinct_sql.clear();
  source_sql = from.sql;
}

std::vector<std::size_t> ChangeTarget::find_columns(std::span<const std::string> names,
                                                    ErrorCode duplicate_code) const {
  std::vector<std::size_t> indexes;
  for (const std::string& name : names) {
    const std::size_t index =
        std::ranges::find(relation.columns, name, &RelationColumn::name) - relation.columns.begin();
    if (index == relation.columns.size()) {
      throw_error(ErrorCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                  name, item.name);
    }
    if (std::ranges::contains(indexes, index))
      throw_error(duplicate_code, "column \"{}\" specified more than once", name);
    indexes.push_back(index);
  }
  return indexes;
}

std::vector<std::size_t> ChangeTarget::find_insert_columns(std::span<const std::string> names,
                                                           std::size_t value_count) const {
  std::vector<std::size_t> indexes = find_columns(names, ErrorCode::kDuplicateColumn);
  if (indexes.empty()) {
    indexes.resize(std::min(value_count, relation.columns.size()));
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  if (value_count != indexes.size()) {
    throw_error(ErrorCode::kSyntaxError, "INSERT has more {}",
                value_count > indexes.size() ? "expressions than target columns"
                                             : "target columns than expressions");
  }
  return indexes;
}

std::vector<ScopeColumn> ChangeTarget::translate_defaults(StatementState& state) const {
  std::vector<ScopeColumn> columns;
  for (const RelationColumn& column : relation.columns)
    columns.push_back({column.name, translate_default(column, state)});
  return columns;
}

std::vector<ScopeColumn> ChangeTarget::apply_assignments(std::span<const Assignment> assignments,
                                                         Scope& scope) const {
  const ClauseGuard guard(scope, Clause::kRowChange);
  const auto names =
      assignments | std::views::transform(&Assignment::column) | std::ranges::to<std::vector>();
  std::vector<ScopeColumn> columns = scope.tables[0]->columns;
  for (const auto& [assignment, index] :
       std::views::zip(assignments, find_columns(names, ErrorCode::kSyntaxError))) {
    columns[index].value = translate_new_value(assignment.value, relation.columns[index], scope);
  }
  return columns;
}

TypedSql coerce_to_column(TypedSql value, const RelationColumn& column) {
  if (!can_cast(value.type, column.type, CastContext::kAssignment)) {
    throw_error_at(value.position, ErrorCode::kDatatypeMismatch,
                   "column \"{}\" is of type {} but expression is of type {}", column.name,
                   get_base_type(column.type), get_base_type(value.type));
  }
  return coerce(std::move(value), column.type, CastContext::kAssignment);
}

TypedSql translate_new_value(const Expression& expression, const RelationColumn& column,
                             Scope& scope) {
  if (expression.kind == ExpressionKind::kDefault) return translate_default(column, scope.state);
  return coerce_to_column(translate_expression(expression, scope), column);
}

ScopeColumn make_row_id(const StatementState& state) {
  return {"", make_sql(kBigintType, "t{}.rowid", state.alias_count)};
}

std::string make_first_change_check(std::string_view number, std::string_view command) {
  const Error error{ErrorCode::kCardinalityViolation,
                    fmt::format("{} command cannot affect row a second time", command)};
  return fmt::format("({} = -1)", make_minimum_check({fmt::format("-{}", number)}, -1, error));
}

}  // namespace fenceline::dialect
