#include <algorithm>
#include <map>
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
  const std::vector<Token> tokens = get_or_throw(read_tokens(column.default_expression));
  QueryCursor cursor(column.default_expression, tokens);
  Scope scope{state};
  return coerce_to_column(translate_expression(parse_expression(cursor), scope), column);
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

/// The rows that a statement changes.
struct ChangedRows {
  /// Empty for an INSERT that replaces no row.
  std::optional<ScopeColumn> row_id;
  std::string distinct_sql;
  /// From FROM on.
  std::string source_sql;
  /// The tables that RETURNING sees. The first is the target, with the new values.
  ScopeTables tables;
  /// For each column of an INSERT, the values in all rows, if they are constants.
  std::map<std::size_t, std::vector<std::string>> constant_values;
};

/// Unlike in a query, each value of the VALUES of an INSERT is cast to its column by itself.
TranslatedQuery translate_insert_source(const Statement& statement, const Relation& table,
                                        Scope& outer, ChangedRows& changes) {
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
  const std::size_t variable_count = scope.state.variable_count;
  std::vector<std::vector<TypedSql>> rows;
  for (const std::vector<Expression>& expressions : query.rows) {
    std::vector<TypedSql>& row = rows.emplace_back();
    for (const auto& [expression, index] : std::views::zip(expressions, indexes)) {
      row.push_back(translate_new_value(expression, table.columns[index], scope));
      if (statement.on_conflict) changes.constant_values[index].push_back(row.back().sql);
    }
  }
  const bool is_constant = scope.state.variable_count == variable_count;
  if (!is_constant) changes.constant_values.clear();
  return make_values_query(rows, is_constant);
}

ChangedRows translate_insert(const Statement& statement, const Relation& table, Scope& outer) {
  ChangedRows rows;
  const TranslatedFrom source =
      bind_query(translate_insert_source(statement, table, outer, rows), outer.state);
  const std::vector<ScopeColumn>& values = source.tables[0]->columns;
  std::vector<ScopeColumn> columns;
  for (const RelationColumn& column : table.columns) {
    columns.push_back({column.name, translate_default(column, outer.state)});
  }
  for (const auto& [value, index] :
       std::views::zip(values, find_insert_columns(statement, table, values.size()))) {
    columns[index].value = coerce_to_column(value.value, table.columns[index]);
  }
  const FromItem& target = statement.target;
  rows.source_sql = source.sql;
  rows.tables = {std::make_shared<ScopeTable>(target.alias.empty() ? target.name : target.alias,
                                              std::move(columns))};
  return rows;
}

/// Returns the columns of the first table of `scope` after the SET clause.
std::vector<ScopeColumn> apply_assignments(const Statement& statement, const Relation& table,
                                           Scope& scope) {
  const ClauseGuard guard(scope, Clause::kRowChange);
  const auto names = statement.assignments | std::views::transform(&Assignment::column) |
                     std::ranges::to<std::vector>();
  std::vector<ScopeColumn> columns = scope.tables[0]->columns;
  for (const auto& [assignment, index] :
       std::views::zip(statement.assignments,
                       find_columns(names, table, statement.target, ErrorCode::kSyntaxError))) {
    columns[index].value = translate_new_value(assignment.value, table.columns[index], scope);
  }
  return columns;
}

/// Refers to the table that is bound next.
ScopeColumn make_row_id(const StatementState& state) {
  return {"", make_sql(kBigintType, "t{}.rowid", state.alias_count)};
}

ChangedRows translate_update_or_delete(const Statement& statement, const Relation& table,
                                       Scope& outer) {
  ChangedRows rows{make_row_id(outer.state)};
  TranslatedFrom from = bind_relation(table, statement.target, outer.state);
  translate_from(statement.query.from, outer, from);
  Scope scope = outer.make_child(from.tables);
  if (!statement.query.from.empty())
    rows.distinct_sql = fmt::format("DISTINCT ON ({}) ", rows.row_id->value.sql);
  rows.source_sql =
      from.sql + translate_condition(statement.query.where, scope, Clause::kWhere, "WHERE");
  rows.tables = from.tables;
  rows.tables[0]->columns = apply_assignments(statement, table, scope);
  return rows;
}

TranslatedQuery select_rows(const ChangedRows& rows, const std::vector<ScopeColumn>& columns) {
  return {fmt::format("SELECT {}{} FROM {}", rows.distinct_sql, format_select_list(columns),
                      rows.source_sql),
          columns};
}

/// Returns the columns of the primary key, which is the only constraint that rows can conflict on.
std::vector<std::size_t> find_conflict_key(const Statement& statement, const Relation& table) {
  std::vector<std::size_t> key;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (table.columns[index].is_in_primary_key) key.push_back(index);
  }
  const std::vector<std::size_t> named = find_columns(
      statement.on_conflict->key_columns, table, statement.target, ErrorCode::kDuplicateColumn);
  if (!named.empty() && !std::ranges::is_permutation(named, key)) {
    throw_error(ErrorCode::kInvalidColumnReference,
                "there is no unique constraint matching the ON CONFLICT specification");
  }
  return key;
}

/// Appends a column that numbers the rows with the same `key`, in the order of their insertion.
TranslatedFrom number_proposed_rows(const ChangedRows& rows, std::span<const std::size_t> key,
                                    StatementState& state) {
  std::vector<ScopeColumn> columns = rows.tables[0]->columns;
  columns.push_back({"", {"row_number() OVER ()", kBigintType}});
  const TranslatedFrom ordered = bind_query(select_rows(rows, columns), state);
  columns = ordered.tables[0]->columns;
  const auto get_sql = [&](std::size_t index) { return columns[index].value.sql; };
  columns.back().value.sql =
      fmt::format("row_number() OVER (PARTITION BY {} ORDER BY {})",
                  fmt::join(key | std::views::transform(get_sql), ", "), columns.back().value.sql);
  return bind_query(select_rows({.source_sql = ordered.sql}, columns), state);
}

/// Joins the proposed `rows` with the stored ones. The table is locked, so none can appear later.
ChangedRows resolve_conflicts(const Statement& statement, const Relation& table, ChangedRows rows,
                              Scope& outer) {
  const std::vector<std::size_t> key = find_conflict_key(statement, table);
  if (key.empty()) return rows;
  const TranslatedFrom proposed = number_proposed_rows(rows, key, outer.state);
  ScopeTable& excluded = *proposed.tables[0];
  excluded.name = "excluded";
  const TypedSql duplicate_number = excluded.columns.back().value;
  excluded.columns.pop_back();
  const ScopeColumn row_id = make_row_id(outer.state);
  const TranslatedFrom stored = bind_relation(table, statement.target, outer.state);
  ScopeTable& target = *stored.tables[0];
  target.is_read = !statement.on_conflict->key_columns.empty();
  rows.source_sql = fmt::format("{} LEFT JOIN {} ON true", proposed.sql, stored.sql);
  for (const std::size_t index : key) {
    const std::string& column = target.columns[index].value.sql;
    rows.source_sql += fmt::format(" AND {} = {}", column, excluded.columns[index].value.sql);
    // Lets the scan prune.
    if (!rows.constant_values.contains(index)) continue;
    rows.source_sql +=
        fmt::format(" AND {} IN ({})", column, fmt::join(rows.constant_values[index], ", "));
  }
  rows.tables = stored.tables;
  const std::string is_new = fmt::format("{} IS NULL", row_id.value.sql);
  if (statement.assignments.empty()) {
    rows.source_sql += fmt::format(" WHERE {} AND {} = 1", is_new, duplicate_number.sql);
    target.columns = excluded.columns;
    return rows;
  }
  resolve_relation(statement.target, RelationUse::kUpdate, outer.state);
  Scope scope = outer.make_child({stored.tables[0], proposed.tables[0]});
  const std::optional<Expression>& where = statement.on_conflict->update_condition;
  const std::string condition =
      where ? coerce_argument(translate_in_clause(*where, scope, Clause::kWhere), kBooleanType,
                              "WHERE")
                  .sql
            : "true";
  rows.row_id = row_id;
  rows.source_sql += fmt::format(
      " WHERE {} = -1 AND CASE WHEN {} THEN true ELSE {} END",
      make_minimum_check({fmt::format("-{}", duplicate_number.sql)}, -1,
                         {ErrorCode::kCardinalityViolation,
                          "ON CONFLICT DO UPDATE command cannot affect row a second time"}),
      is_new, condition);
  target.columns = apply_assignments(statement, table, scope);
  for (const auto& [column, inserted] : std::views::zip(target.columns, excluded.columns)) {
    column.value = make_sql(column.value.type, "CASE WHEN {} THEN {} ELSE {} END", is_new,
                            inserted.value.sql, column.value.sql);
  }
  return rows;
}

/// Selects what the engine receives, and then the RETURNING list, whose columns it returns.
TranslatedQuery select_changes(const Statement& statement, const ChangedRows& rows, Scope& outer) {
  std::vector<ScopeColumn> columns;
  if (rows.row_id) columns.push_back(*rows.row_id);
  const std::size_t row_id_count = columns.size();
  const std::size_t output_count =
      row_id_count + (statement.kind == RelationUse::kDelete ? 0 : rows.tables[0]->columns.size());
  for (const auto& table : rows.tables)
    columns.insert(columns.end(), table->columns.begin(), table->columns.end());
  if (statement.returning.empty()) {
    columns.resize(output_count);
    return {select_rows(rows, columns).sql};
  }
  // RETURNING reads the result of an inner query, so that a volatile value is computed once.
  const TranslatedFrom from = bind_query(select_rows(rows, columns), outer.state);
  columns = from.tables[0]->columns;
  std::size_t index = row_id_count;
  for (const auto& table : rows.tables) {
    for (ScopeColumn& column : table->columns) column = columns[index++];
  }
  for (ScopeColumn& column : rows.tables[0]->columns)
    column.value.type_modifier = get_type_modifier(column.value.type);
  Scope scope = outer.make_child(rows.tables);
  std::vector<ScopeColumn> returned = translate_returning(statement.returning, scope);
  columns.resize(output_count);
  columns.insert(columns.end(), returned.begin(), returned.end());
  return {select_rows({.source_sql = from.sql}, columns).sql, std::move(returned)};
}

}  // namespace

TranslatedQuery translate_row_change(const Statement& statement, Scope& outer) {
  const Relation table = resolve_relation(statement.target, statement.kind, outer.state);
  const std::string with = translate_with(statement.with, outer);
  ChangedRows rows = statement.kind == RelationUse::kInsert
                         ? translate_insert(statement, table, outer)
                         : translate_update_or_delete(statement, table, outer);
  if (statement.on_conflict) rows = resolve_conflicts(statement, table, std::move(rows), outer);
  TranslatedQuery result = select_changes(statement, rows, outer);
  if (rows.tables[0]->is_read)
    resolve_relation(statement.target, RelationUse::kSelect, outer.state);
  result.sql.insert(0, with);
  return result;
}

}  // namespace fenceline::dialect
