#include <algorithm>
#include <numeric>
#include <ranges>

#include "sql/dialect/analyzer/translation.h"
#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

/// Returns the index of each of `names` in `table`.
std::vector<std::size_t> find_columns(std::span<const std::string> names, const Relation& table,
                                      const FromItem& target, ErrorCode duplicate_code) {
  std::vector<std::size_t> indexes;
  for (const std::string& name : names) {
    const std::size_t index =
        std::ranges::find(table.columns, name, &RelationColumn::name) - table.columns.begin();
    if (index == table.columns.size()) {
      throw_error(ErrorCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                  name, target.name);
    }
    if (std::ranges::contains(indexes, index))
      throw_error(duplicate_code, "column \"{}\" specified more than once", name);
    indexes.push_back(index);
  }
  return indexes;
}

TypedSql coerce_to_column(TypedSql value, const RelationColumn& column) {
  if (!can_cast(value.type, column.type, CastContext::kAssignment)) {
    throw_error_at(value.position, ErrorCode::kDatatypeMismatch,
                   "column \"{}\" is of type {} but expression is of type {}", column.name,
                   get_base_type(column.type), get_base_type(value.type));
  }
  return coerce(std::move(value), column.type, CastContext::kAssignment);
}

TypedSql translate_default(const RelationColumn& column, StatementState& state) {
  if (column.default_expression.empty()) return make_constant(column.type, Null());
  TokenStream tokens(column.default_expression);
  Scope scope{state};
  return coerce_to_column(translate_expression(parse_expression(tokens), scope), column);
}

TypedSql translate_new_value(const Expression& expression, const RelationColumn& column,
                             Scope& scope) {
  if (expression.kind == ExpressionKind::kDefault) return translate_default(column, scope.state);
  return coerce_to_column(translate_expression(expression, scope), column);
}

/// Returns the columns that receive the `value_count` values of each inserted row.
std::vector<std::size_t> find_insert_columns(const Statement& statement, const Relation& table,
                                             std::size_t value_count) {
  std::vector<std::size_t> indexes =
      find_columns(statement.insert_columns, table, statement.target, ErrorCode::kDuplicateColumn);
  if (indexes.empty()) {
    indexes.resize(std::min(value_count, table.columns.size()));
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  if (value_count != indexes.size()) {
    throw_error(ErrorCode::kSyntaxError, "INSERT has more {}",
                value_count > indexes.size() ? "expressions than target columns"
                                             : "target columns than expressions");
  }
  return indexes;
}

/// Unlike in a query, each value of the VALUES of an INSERT is cast to its column by itself.
TranslatedQuery translate_insert_source(const Statement& statement, const Relation& table,
                                        Scope& outer) {
  const Query& query = statement.query;
  if (query.kind != QueryKind::kValues || !query.with.tables.empty() || !query.order_by.empty() ||
      query.limit || query.offset) {
    return translate_query(query, outer, UntypedOutputs::kKeep);
  }
  check_row_lengths(query);
  const std::vector<std::size_t> indexes =
      find_insert_columns(statement, table, query.rows[0].size());
  Scope scope = outer.make_child();
  scope.clause = Clause::kValues;
  std::vector<std::vector<TypedSql>> rows;
  for (const std::vector<Expression>& expressions : query.rows) {
    std::vector<TypedSql>& row = rows.emplace_back();
    for (const auto& [expression, index] : std::views::zip(expressions, indexes)) {
      row.push_back(translate_new_value(expression, table.columns[index], scope));
    }
  }
  return make_values_query(rows);
}

/// The rows that a statement changes.
struct ChangedRows {
  /// What the engine receives: the row ID and the new columns, as far as the statement has them.
  std::vector<ScopeColumn> outputs;
  std::string distinct_sql;
  /// From FROM on.
  std::string source_sql;
  /// The tables that RETURNING sees. The first is the target, with the new values.
  ScopeTables tables;
};

ChangedRows translate_insert(const Statement& statement, const Relation& table, Scope& outer) {
  const TranslatedFrom source =
      bind_query(translate_insert_source(statement, table, outer), outer.state);
  const std::vector<ScopeColumn>& values = source.tables[0]->columns;
  ChangedRows rows{.source_sql = source.sql};
  for (const RelationColumn& column : table.columns) {
    rows.outputs.push_back({column.name, translate_default(column, outer.state)});
  }
  for (const auto& [value, index] :
       std::views::zip(values, find_insert_columns(statement, table, values.size()))) {
    rows.outputs[index].value = coerce_to_column(value.value, table.columns[index]);
  }
  const FromItem& target = statement.target;
  rows.tables = {std::make_shared<ScopeTable>(target.alias.empty() ? target.name : target.alias,
                                              rows.outputs)};
  return rows;
}

ChangedRows translate_update_or_delete(const Statement& statement, const Relation& table,
                                       Scope& outer) {
  const std::string row_id = fmt::format("t{}.rowid", outer.state.alias_count);
  TranslatedFrom from = bind_relation(table, statement.target, outer.state);
  translate_from(statement.query.from, outer, from);
  Scope scope = outer.make_child(from.tables);
  scope.clause = Clause::kRowChange;
  ChangedRows rows{
      .outputs = {{"", {row_id, kBigintType}}},
      .distinct_sql = statement.query.from.empty() ? "" : fmt::format("DISTINCT ON ({}) ", row_id),
      .source_sql =
          from.sql + translate_condition(statement.query.where, scope, Clause::kWhere, "WHERE"),
      .tables = from.tables};
  if (statement.kind == RelationUse::kDelete) return rows;
  const auto names = statement.assignments | std::views::transform(&Assignment::column) |
                     std::ranges::to<std::vector>();
  std::vector<ScopeColumn> columns = from.tables[0]->columns;
  for (const auto& [assignment, index] :
       std::views::zip(statement.assignments,
                       find_columns(names, table, statement.target, ErrorCode::kSyntaxError))) {
    columns[index].value = translate_new_value(assignment.value, table.columns[index], scope);
  }
  rows.outputs.insert(rows.outputs.end(), columns.begin(), columns.end());
  rows.tables[0]->columns = std::move(columns);
  return rows;
}

TranslatedQuery select_rows(const ChangedRows& rows, const std::vector<ScopeColumn>& columns) {
  return {fmt::format("SELECT {}{} FROM {}", rows.distinct_sql, format_select_list(columns),
                      rows.source_sql),
          columns};
}

/// RETURNING reads the result of the inner query, so that a volatile value is computed once.
TranslatedQuery add_returning(const Statement& statement, const ChangedRows& rows, Scope& outer) {
  const bool has_row_id = statement.kind != RelationUse::kInsert;
  std::vector<ScopeColumn> columns(rows.outputs.begin(),
                                   rows.outputs.begin() + (has_row_id ? 1 : 0));
  for (const auto& table : rows.tables)
    columns.insert(columns.end(), table->columns.begin(), table->columns.end());
  const TranslatedFrom from = bind_query(select_rows(rows, columns), outer.state);
  columns = from.tables[0]->columns;
  auto next = columns.begin() + (has_row_id ? 1 : 0);
  for (const auto& table : rows.tables) {
    for (ScopeColumn& column : table->columns) column = *next++;
  }
  Scope scope = outer.make_child(rows.tables);
  std::vector<ScopeColumn> returned = translate_returning(statement.returning, scope);
  columns.resize(rows.outputs.size());
  columns.insert(columns.end(), returned.begin(), returned.end());
  return {fmt::format("SELECT {} FROM {}", format_select_list(columns), from.sql),
          std::move(returned)};
}

}  // namespace

TranslatedQuery translate_row_change(const Statement& statement, Scope& outer) {
  const Relation table = resolve_relation(statement.target, statement.kind, outer.state);
  const std::string with = translate_with(statement.with, outer);
  const ChangedRows rows = statement.kind == RelationUse::kInsert
                               ? translate_insert(statement, table, outer)
                               : translate_update_or_delete(statement, table, outer);
  TranslatedQuery result = statement.returning.empty()
                               ? TranslatedQuery{select_rows(rows, rows.outputs).sql}
                               : add_returning(statement, rows, outer);
  if (rows.tables[0]->is_read)
    resolve_relation(statement.target, RelationUse::kSelect, outer.state);
  result.sql.insert(0, with);
  return result;
}

}  // namespace fenceline::dialect
