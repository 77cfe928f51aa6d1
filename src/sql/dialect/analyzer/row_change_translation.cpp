#include <algorithm>
#include <ranges>

#include "sql/dialect/analyzer/changed_rows.h"

namespace fenceline::dialect {
namespace {

/// Unlike in a query, each value of the VALUES of an INSERT is cast to its column by itself.
TranslatedQuery translate_insert_source(const Statement& statement, const ChangeTarget& table,
                                        Scope& outer, ChangedRows& changes) {
  const Query& query = statement.query;
  if (query.kind != QueryKind::kValues || !query.with.tables.empty() || !query.order_by.empty() ||
      query.limit || query.offset) {
    return translate_query(query, outer, UntypedOutputs::kKeep);
  }
  check_row_lengths(query);
  const std::vector<std::size_t> indexes =
      table.find_insert_columns(statement.insert_columns, query.rows[0].size());
  Scope scope = outer.make_child();
  scope.clause = Clause::kValues;
  const std::size_t variable_count = scope.state.variable_count;
  std::vector<std::vector<TypedSql>> rows;
  for (const std::vector<Expression>& expressions : query.rows) {
    std::vector<TypedSql>& row = rows.emplace_back();
    for (const auto& [expression, index] : std::views::zip(expressions, indexes)) {
      row.push_back(translate_new_value(expression, table.relation.columns[index], scope));
      if (statement.on_conflict) changes.constant_values[index].push_back(row.back().sql);
    }
  }
  const bool is_constant = scope.state.variable_count == variable_count;
  if (!is_constant) changes.constant_values.clear();
  return make_values_query(rows, is_constant);
}

ChangedRows translate_insert(const Statement& statement, const ChangeTarget& table, Scope& outer) {
  ChangedRows rows;
  const TranslatedFrom source =
      bind_query(translate_insert_source(statement, table, outer, rows), outer.state);
  const std::vector<ScopeColumn>& values = source.tables[0]->columns;
  std::vector<ScopeColumn> columns = table.translate_defaults(outer.state);
  for (const auto& [value, index] : std::views::zip(
           values, table.find_insert_columns(statement.insert_columns, values.size()))) {
    columns[index].value = coerce_to_column(value.value, table.relation.columns[index]);
  }
  const FromItem& target = statement.target;
  rows.source_sql = source.sql;
  rows.tables = {std::make_shared<ScopeTable>(target.alias.empty() ? target.name : target.alias,
                                              std::move(columns))};
  return rows;
}

/// Lets RETURNING read `columns` as `name`, unless the statement already uses that name.
void add_row_version(ChangedRows& rows, const std::string& name, std::vector<ScopeColumn> columns) {
  if (std::ranges::contains(rows.tables, name, &ScopeTable::name)) return;
  rows.tables.push_back(std::make_shared<ScopeTable>(name, std::move(columns), false, false, true));
  rows.row_versions.push_back(rows.tables.back());
}

/// Evaluates the subquery of `SET (a, b) = (SELECT ...)` once for each row, and adds its result to
/// `rows` as the table that the assignments refer to.
void add_assigned_subquery(const AssignedSubquery& assigned, ChangedRows& rows, Scope& outer) {
  Scope scope = outer.make_child(rows.tables);
  scope.clause = Clause::kRowChange;
  const TranslatedFrom result =
      bind_query(translate_subquery(assigned.subquery, scope, assigned.column_count), outer.state);
  std::vector<ScopeColumn> fields = result.tables[0]->columns;
  std::vector<std::string> members;
  for (const ScopeColumn& field : fields)
    members.push_back(fmt::format("f{} := {}", members.size(), field.value.sql));
  const ScopeColumn packed{"", make_sql(kTextType, "(SELECT struct_pack({}) FROM {})",
                                        fmt::join(members, ", "), result.sql)};
  rows.tables.push_back(
      std::make_shared<ScopeTable>(assigned.table_name, std::vector{packed}, false));
  rows.nest_source(outer.state);
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::string field =
        fmt::format("struct_extract({}, 'f{}')", rows.tables.back()->columns[0].value.sql, index);
    fields[index] = {std::to_string(index), make_duckdb_cast(field, fields[index].value.type)};
  }
  rows.tables.back()->columns = std::move(fields);
}

ChangedRows translate_update_or_delete(const Statement& statement, const ChangeTarget& table,
                                       Scope& outer) {
  ChangedRows rows{make_row_id(outer.state)};
  TranslatedFrom from = bind_relation(table.relation, table.item, outer.state);
  translate_from(statement.query.from, outer, from);
  Scope scope = outer.make_child(from.tables);
  if (!statement.query.from.empty())
    rows.distinct_sql = fmt::format("DISTINCT ON ({}) ", rows.row_id->value.sql);
  rows.source_sql =
      from.sql + translate_condition(statement.query.where, scope, Clause::kWhere, "WHERE");
  rows.tables = from.tables;
  for (const AssignedSubquery& assigned : statement.assigned_subqueries)
    add_assigned_subquery(assigned, rows, outer);
  scope.tables = rows.tables;
  if (!statement.returning.empty()) add_row_version(rows, "old", rows.tables[0]->columns);
  rows.tables[0]->columns = table.apply_assignments(statement.assignments, scope);
  return rows;
}

/// Returns the columns of the primary key, which is the only constraint that rows can conflict on.
std::vector<std::size_t> find_conflict_key(const Statement& statement, const ChangeTarget& table) {
  std::vector<std::size_t> key;
  for (std::size_t index = 0; index < table.relation.columns.size(); ++index) {
    if (table.relation.columns[index].is_in_primary_key) key.push_back(index);
  }
  const std::string& constraint = statement.on_conflict->constraint_name;
  if (!constraint.empty() && (key.empty() || constraint != table.relation.primary_key_name)) {
    throw_error(ErrorCode::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                constraint, table.item.name);
  }
  const std::vector<std::size_t> named =
      table.find_columns(statement.on_conflict->key_columns, ErrorCode::kDuplicateColumn);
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
  const TranslatedFrom ordered = bind_query(rows.select_columns(columns), state);
  columns = ordered.tables[0]->columns;
  const auto get_sql = [&](std::size_t index) { return columns[index].value.sql; };
  columns.back().value.sql =
      fmt::format("row_number() OVER (PARTITION BY {} ORDER BY {})",
                  fmt::join(key | std::views::transform(get_sql), ", "), columns.back().value.sql);
  return bind_query(ChangedRows{.source_sql = ordered.sql}.select_columns(columns), state);
}

/// Joins the proposed `rows` with the stored ones. The table is locked, so none can appear later.
ChangedRows resolve_conflicts(const Statement& statement, const ChangeTarget& table,
                              ChangedRows rows, Scope& outer) {
  const std::vector<std::size_t> key = find_conflict_key(statement, table);
  if (key.empty()) return rows;
  const TranslatedFrom proposed = number_proposed_rows(rows, key, outer.state);
  ScopeTable& excluded = *proposed.tables[0];
  excluded.name = "excluded";
  const TypedSql duplicate_number = excluded.columns.back().value;
  excluded.columns.pop_back();
  const ScopeColumn row_id = make_row_id(outer.state);
  const TranslatedFrom stored = bind_relation(table.relation, table.item, outer.state);
  ScopeTable& target = *stored.tables[0];
  target.is_read = statement.on_conflict->has_target();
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
      " WHERE {} AND CASE WHEN {} THEN true ELSE {} END",
      make_first_change_check(duplicate_number.sql, "ON CONFLICT DO UPDATE"), is_new, condition);
  if (!statement.returning.empty()) add_row_version(rows, "old", target.columns);
  target.columns = table.apply_assignments(statement.assignments, scope);
  for (const auto& [column, inserted] : std::views::zip(target.columns, excluded.columns)) {
    column.value = make_sql(column.value.type, "CASE WHEN {} THEN {} ELSE {} END", is_new,
                            inserted.value.sql, column.value.sql);
  }
  return rows;
}

std::vector<ScopeColumn> translate_returned_columns(const Statement& statement, ChangedRows& rows,
                                                    Scope& outer) {
  // RETURNING reads the result of an inner query, so that a volatile value is computed once.
  rows.nest_source(outer.state);
  ScopeTable& target = *rows.tables[0];
  std::vector<ScopeColumn> nulls = target.columns;
  for (ScopeColumn& column : nulls) column.value = make_constant(column.value.type, Null());
  add_row_version(rows, "old", nulls);
  add_row_version(rows, "new", statement.kind == RelationUse::kDelete ? nulls : target.columns);
  const auto restore_type_modifiers = [](ScopeTable& table) {
    for (ScopeColumn& column : table.columns)
      column.value.type_modifier = get_type_modifier(column.value.type);
  };
  restore_type_modifiers(target);
  for (const auto& version : rows.row_versions) restore_type_modifiers(*version);
  Scope scope = outer.make_child(rows.tables);
  std::vector<ScopeColumn> returned = translate_returning(statement.returning, scope);
  target.is_read |= std::ranges::any_of(rows.row_versions, &ScopeTable::is_read);
  return returned;
}

/// Selects what the engine receives, and then the RETURNING list, whose columns it returns.
TranslatedQuery select_changes(const Statement& statement, ChangedRows& rows, Scope& outer) {
  std::vector<ScopeColumn> returned;
  if (!statement.returning.empty()) returned = translate_returned_columns(statement, rows, outer);
  std::vector<ScopeColumn> columns;
  if (statement.kind != RelationUse::kDelete) columns = rows.tables[0]->columns;
  if (rows.row_id) columns.insert(columns.begin(), *rows.row_id);
  columns.insert(columns.end(), returned.begin(), returned.end());
  return {rows.select_columns(columns).sql, std::move(returned)};
}

}  // namespace

TranslatedQuery translate_row_change(const Statement& statement, Scope& outer) {
  const ChangeTarget table{statement.target,
                           resolve_relation(statement.target, statement.kind, outer.state)};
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
