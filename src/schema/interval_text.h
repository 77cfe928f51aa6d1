#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/value.h"

namespace fenceline {

/// Appends `interval` in IntervalStyle postgres.
void append_interval_text(std::string& output, const Interval& interval);
/// Appends `interval` in IntervalStyle iso_8601.
void append_iso_interval_text(std::string& output, const Interval& interval);

/// Reads quantities with units, such as `1 year 2.5 days 03:00:00 ago`, and ISO 8601 durations.
[[nodiscard]] Result<Interval> parse_interval(std::string_view text);

/// PostgreSQL reserves the interval whose fields are all at their maximum, or all at their minimum,
/// for `infinity` or `-infinity`.
constexpr bool is_infinite(const Interval& interval) {
  return (interval.months == INT32_MAX && interval.days == INT32_MAX &&
          interval.microseconds == INT64_MAX) ||
         (interval.months == INT32_MIN && interval.days == INT32_MIN &&
          interval.microseconds == INT64_MIN);
}

}  // namespace fenceline
