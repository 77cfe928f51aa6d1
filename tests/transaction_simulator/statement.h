#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/error_code.h"

/// The statements of the workload, and the sequential model that specifies their results.
namespace fenceline::transaction_simulator {

/// Each table has the columns (k, v). Table 0 is partitioned, and exchanges with table 1.
inline constexpr std::size_t kTableCount = 3;
/// Only the last key lies outside the exchanged partition.
inline constexpr std::int64_t kKeyCount = 5;

using TableSet = std::bitset<kTableCount>;
/// Values by key. It can represent a duplicate key, which the model never has.
using Rows = std::multimap<std::int64_t, std::int64_t>;
using DatabaseState = std::array<Rows, kTableCount>;

enum class StatementKind : std::uint8_t {
  kSelect,
  kSelectForUpdate,
  kInsert,
  kInsertIfAbsent,
  kUpdate,
  /// The last kind that needs a plan.
  kDelete,
  kCopy,
  kTruncate,
  kRecreateTable,
  kRecreateIndex,
  kExchange,
};

struct Statement {
  /// Returns SQL statements that run in one transaction. $1 is `key`, and $2 is `value`.
  std::vector<std::string> format_sql(bool has_primary_key = true) const;
  TableSet get_locked_tables() const;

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

std::string format_table_name(std::size_t table_index);
std::string format_execution(const Statement& statement, const StatementResult& result);

/// Executes `statement` in the model. An error leaves `state` unchanged.
StatementResult apply_statement(const Statement& statement, DatabaseState& state);

}  // namespace fenceline::transaction_simulator
