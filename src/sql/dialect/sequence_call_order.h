#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace fenceline {

/// Stands for every call of lastval(), which has no index in `BoundStatement::sequences`.
inline constexpr std::int64_t kLastvalIndex = -1;

/// Where a call of a sequence function is in the order in which PostgreSQL evaluates one row.
struct SequenceCallRank {
  std::size_t first = 0;
  /// The last occurrence within a subquery, which DuckDB runs before the rest of its row.
  std::optional<std::size_t> in_subquery;
  /// Whether each occurrence is within a subquery that reports the uses of its result.
  bool is_guarded = false;
};

/// By the index of the call.
using SequenceCallOrder = std::map<std::int64_t, SequenceCallRank>;

}  // namespace fenceline
