#include "transaction_simulator/statement.h"

#include <fmt/ranges.h>

#include <utility>

namespace fenceline::transaction_simulator {
namespace {

std::vector<std::string> format_recreation(std::size_t table_index, bool has_primary_key) {
  const std::string table = format_table_name(table_index);
  std::vector sql{fmt::format("DROP TABLE IF EXISTS {}", table),
                  fmt::format("CREATE TABLE {} (k bigint {}, v bigint)", table,
                              has_primary_key ? "PRIMARY KEY" : "")};
  if (table_index != 0) return sql;
  sql.back() += " PARTITION BY RANGE (k)";
  sql.push_back(
      fmt::format("ALTER TABLE t0 ADD PARTITION p0 FOR VALUES FROM (0) TO ({0}), "
                  "ADD PARTITION p1 FOR VALUES FROM ({0}) TO (MAXVALUE)",
                  kKeyCount - 1));
  return sql;
}

}  // namespace

std::string format_table_name(std::size_t table_index) { return fmt::format("t{}", table_index); }

std::vector<std::string> Statement::format_sql(bool has_primary_key) const {
  const std::string table = format_table_name(table_index);
  switch (kind) {
    case StatementKind::kSelect:
      return {fmt::format("SELECT k, v FROM {}", table)};
    case StatementKind::kSelectForUpdate:
      return {fmt::format("SELECT k, v FROM {} FOR UPDATE", table)};
    case StatementKind::kInsert:
      return {fmt::format("INSERT INTO {} VALUES ($1, $2)", table)};
    case StatementKind::kInsertIfAbsent:
      return {fmt::format("INSERT INTO {} VALUES ($1, $2) ON CONFLICT DO NOTHING", table)};
    case StatementKind::kUpdate:
      return {fmt::format("UPDATE {} SET v = v + $2 WHERE k = $1", table)};
    case StatementKind::kDelete:
      return {fmt::format("DELETE FROM {} WHERE k = $1", table)};
    case StatementKind::kCopy:
      return {fmt::format("COPY {} FROM STDIN", table)};
    case StatementKind::kTruncate:
      return {fmt::format("TRUNCATE {}", table)};
    case StatementKind::kRecreateTable:
      return format_recreation(table_index, has_primary_key);
    case StatementKind::kRecreateIndex:
      return {fmt::format("DROP INDEX IF EXISTS {}_v", table),
              fmt::format("CREATE INDEX {0}_v ON {0} (v)", table)};
    case StatementKind::kExchange:
      return {"ALTER TABLE t0 EXCHANGE PARTITION p0 WITH TABLE t1"};
  }
  std::unreachable();
}

TableSet Statement::get_locked_tables() const {
  if (kind == StatementKind::kExchange) return TableSet().set(0).set(1);
  return TableSet().set(table_index, kind != StatementKind::kSelect);
}

std::string format_execution(const Statement& statement, const StatementResult& result) {
  return fmt::format("{} key={} value={}: is_violation={} changed_row_count={} rows={}",
                     statement.format_sql(), statement.key, statement.value,
                     result.error.has_value(), result.changed_row_count, result.rows);
}

StatementResult apply_statement(const Statement& statement, DatabaseState& state) {
  Rows& rows = state[statement.table_index];
  const auto row = rows.find(statement.key);
  switch (statement.kind) {
    case StatementKind::kSelect:
    case StatementKind::kSelectForUpdate:
      return {.rows = rows};
    case StatementKind::kInsert:
    case StatementKind::kCopy:
      if (row != rows.end()) return {ErrorCode::kUniqueViolation};
      [[fallthrough]];
    case StatementKind::kInsertIfAbsent:
      if (row != rows.end()) return {};
      rows.emplace(statement.key, statement.value);
      return {.changed_row_count = 1};
    case StatementKind::kUpdate:
      if (row == rows.end()) return {};
      row->second += statement.value;
      return {.changed_row_count = 1};
    case StatementKind::kDelete:
      return {.changed_row_count = rows.erase(statement.key)};
    case StatementKind::kTruncate:
    case StatementKind::kRecreateTable:
      rows.clear();
      return {};
    case StatementKind::kRecreateIndex:
      return {};
    case StatementKind::kExchange:
      if (state[1].contains(kKeyCount - 1)) return {ErrorCode::kCheckViolation};
      state[1].insert(state[0].extract(kKeyCount - 1));
      std::swap(state[0], state[1]);
      return {};
  }
  std::unreachable();
}

}  // namespace fenceline::transaction_simulator
