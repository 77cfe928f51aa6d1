#include "transaction_simulator/statement.h"

#include <fmt/ranges.h>

#include <utility>

namespace fenceline::transaction_simulator {
namespace {

std::vector<std::string> format_recreation(std::size_t table_index, bool has_primary_key) {
  const std::string table = format_table_name(table_index);
  std::vector sql{
      fmt::format("DROP TABLE IF EXISTS {}", table),
      fmt::format("CREATE TABLE {} (k bigint {}, v bigint)", table,
                  has_primary_key && table_index != kKeylessTable ? "PRIMARY KEY" : "")};
  if (table_index == 1) return sql;
  sql.back() += " PARTITION BY RANGE (k)";
  sql.push_back(
      fmt::format("ALTER TABLE {1} ADD PARTITION p0 FOR VALUES FROM (0) TO ({0}), "
                  "ADD PARTITION p1 FOR VALUES FROM ({0}) TO (MAXVALUE)",
                  kKeyCount - 1, table));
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
    case StatementKind::kUpdateKey:
      return {fmt::format("UPDATE {} SET k = $2 % {} WHERE k = $1", table, kKeyCount)};
    case StatementKind::kLockTable:
      return {fmt::format("LOCK TABLE {}", table)};
    case StatementKind::kDelete:
      return {fmt::format("DELETE FROM {} WHERE k = $1", table)};
    case StatementKind::kCopy:
      return {fmt::format("COPY {} FROM STDIN", table)};
    case StatementKind::kCreateTableIfAbsent:
      return {fmt::format("CREATE TABLE IF NOT EXISTS {} (k bigint, v bigint)", table)};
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

KeySet make_key_set(std::size_t table_index, std::int64_t key) {
  return KeySet().set(table_index * kKeyCount + static_cast<std::size_t>(key));
}

KeySet make_table_key_set(std::size_t table_index) {
  return KeySet((1U << kKeyCount) - 1) << (table_index * kKeyCount);
}

Rows select_rows(const Rows& rows, std::int64_t key) {
  return {rows.lower_bound({key, 0}), rows.lower_bound({key + 1, 0})};
}

KeySet Statement::get_keys() const {
  using enum StatementKind;
  if (kind == kSelect || kind == kCreateTableIfAbsent) return {};
  if (kind == kExchange) return make_table_key_set(0) | make_table_key_set(1);
  if (kind == kSelectForUpdate || kind >= kLockTable) return make_table_key_set(table_index);
  return make_key_set(table_index, key) |
         make_key_set(table_index, kind == kUpdateKey ? get_new_key() : key);
}

std::string format_execution(const Statement& statement, const StatementResult& result) {
  return fmt::format("{} key={} value={}: is_violation={} changed_row_count={} rows={}",
                     statement.format_sql(), statement.key, statement.value,
                     result.error.has_value(), result.changed_row_count, result.rows);
}

StatementResult apply_statement(const Statement& statement, DatabaseState& state) {
  Rows& rows = state[statement.table_index];
  const Rows matches = select_rows(rows, statement.key);
  const bool has_key = statement.table_index != kKeylessTable;
  switch (statement.kind) {
    case StatementKind::kSelect:
    case StatementKind::kSelectForUpdate:
      return {.rows = rows};
    case StatementKind::kInsert:
    case StatementKind::kCopy:
      if (has_key && !matches.empty()) return {ErrorCode::kUniqueViolation};
      [[fallthrough]];
    case StatementKind::kInsertIfAbsent:
      if (has_key && !matches.empty()) return {};
      rows.emplace(statement.key, statement.value);
      return {.changed_row_count = 1};
    case StatementKind::kUpdateKey:
      if (has_key && !matches.empty() && statement.get_new_key() != statement.key &&
          !select_rows(rows, statement.get_new_key()).empty()) {
        return {ErrorCode::kUniqueViolation};
      }
      [[fallthrough]];
    case StatementKind::kUpdate:
    case StatementKind::kDelete:
      for (const auto& row : matches) rows.erase(row);
      for (const auto& [key, value] : matches) {
        if (statement.kind == StatementKind::kUpdate) rows.emplace(key, value + statement.value);
        if (statement.kind == StatementKind::kUpdateKey)
          rows.emplace(statement.get_new_key(), value);
      }
      return {.changed_row_count = matches.size()};
    case StatementKind::kTruncate:
    case StatementKind::kRecreateTable:
      rows.clear();
      return {};
    case StatementKind::kCreateTableIfAbsent:
    case StatementKind::kLockTable:
    case StatementKind::kRecreateIndex:
      return {};
    case StatementKind::kExchange:
      if (!select_rows(state[1], kKeyCount - 1).empty()) return {ErrorCode::kCheckViolation};
      for (const auto& row : select_rows(state[0], kKeyCount - 1))
        state[1].insert(state[0].extract(row));
      std::swap(state[0], state[1]);
      return {};
  }
  std::unreachable();
}

}  // namespace fenceline::transaction_simulator
