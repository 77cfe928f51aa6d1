#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/value.h"

namespace fenceline {

/// Appends `interval` in IntervalStyle postgres.
void append_interval_text(std::string& output, const Interval& interval);

/// Reads quantities with units, such as `1 year 2.5 days 03:00:00 ago`, and ISO 8601 durations.
[[nodiscard]] Result<Interval> parse_interval(std::string_view text);

}  // namespace fenceline
