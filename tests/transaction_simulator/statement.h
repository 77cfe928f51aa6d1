#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/error_code.h"

/// The statements of the workload, and the sequential model that specifies their results.
namespace fenceline::transaction_simulator {

/// Each table has the columns (k, v). Table 0 is partitioned, and exchanges with table 1.
inline constexpr std::size_t kTableCount = 3;
/// It is partitioned too, and has no primary key.
inline constexpr std::size_t kKeylessTable = 2;
/// Only the last key lies outside the exchanged partition.
inline constexpr std::int64_t kKeyCount = 5;

/// The keys of all tables.
using KeySet = std::bitset<kTableCount * kKeyCount>;
/// Pairs of key and value.
using Rows = std::multiset<std::pair<std::int64_t, std::int64_t>>;
using DatabaseState = std::array<Rows, kTableCount>;

enum class StatementKind : std::uint8_t {
  kSelect,
  kSelectForUpdate,
  kInsert,
  kInsertIfAbsent,
  kUpdate,
  kUpdateKey,
  /// The last kind that needs a plan.
  kDelete,
  kCopy,
  /// The table always exists, so this locks and changes nothing.
  kCreateTableIfAbsent,
  /// From here on, a statement locks whole tables.
  kLockTable,
  kTruncate,
  kRecreateTable,
  kRecreateIndex,
  kExchange,
};

struct Statement {
  /// Returns SQL statements that run in one transaction. $1 is `key`, and $2 is `value`.
  std::vector<std::string> format_sql(bool has_primary_key = true) const;
  /// The keys whose rows it can change or lock.
  KeySet get_keys() const;
  std::int64_t get_new_key() const { return value % kKeyCount; }

  StatementKind kind = StatementKind::kSelect;
  std::size_t table_index = 0;
  std::int64_t key = 0;
  std::int64_t value = 0;
};

struct StatementResult {
  friend bool operator==(const StatementResult&, const StatementResult&) = default;

  /// Of a violated constraint.
  std::optional<ErrorCode> error;
  std::uint64_t changed_row_count = 0;
  Rows rows;
};

KeySet make_key_set(std::size_t table_index, std::int64_t key);
KeySet make_table_key_set(std::size_t table_index);
Rows select_rows(const Rows& rows, std::int64_t key);

std::string format_table_name(std::size_t table_index);
std::string format_execution(const Statement& statement, const StatementResult& result);

/// Executes `statement` in the model. An error leaves `state` unchanged.
StatementResult apply_statement(const Statement& statement, DatabaseState& state);

}  // namespace fenceline::transaction_simulator
