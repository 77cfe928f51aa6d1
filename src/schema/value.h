#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <variant>

namespace fenceline {

using Int128 = __int128;
using UInt128 = unsigned __int128;
using Null = std::monostate;

/// One value in the physical representation of a `DataType`.
using Value = std::variant<Null, std::int64_t, Int128, double, std::string>;

inline bool is_null(const Value& value) { return value.index() == 0; }

/// 'infinity'. '-infinity' is the negated value.
inline constexpr std::int64_t kInfiniteDate = std::numeric_limits<std::int32_t>::max();
inline constexpr std::int64_t kInfiniteTimestamp = std::numeric_limits<std::int64_t>::max();

/// Converts to and from its physical representation with std::bit_cast.
struct Interval {
  std::int32_t months = 0;
  std::int32_t days = 0;
  std::int64_t microseconds = 0;
};

/// PostgreSQL's order: NaN equals NaN and exceeds every number; -0 equals 0.
std::weak_ordering compare_doubles(double left, double right);

/// Unlike with `==`, 0 and -0 differ, and NaN equals itself.
bool are_identical(const Value& left, const Value& right);

/// Compares two values of one column type. NULL sorts last.
std::weak_ordering compare_values(const Value& left, const Value& right);

}  // namespace fenceline
