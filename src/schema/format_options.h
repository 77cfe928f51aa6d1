#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <string>

namespace fenceline {

/// The field order of DateStyle.
enum class DateFieldOrder : std::uint8_t { kMonthFirst, kDayFirst, kYearFirst };

enum class IntervalStyle : std::uint8_t { kPostgres, kIso8601 };

/// The session settings that affect the text of a value.
struct FormatOptions {
  absl::TimeZone time_zone = absl::UTCTimeZone();
  /// The name that a POSIX setting such as `CST-8` gives to `time_zone`, or empty.
  std::string posix_abbreviation;
  DateFieldOrder date_order = DateFieldOrder::kMonthFirst;
  IntervalStyle interval_style = IntervalStyle::kPostgres;

  friend bool operator==(const FormatOptions&, const FormatOptions&) = default;
};

}  // namespace fenceline
