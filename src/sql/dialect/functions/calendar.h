#pragma once

#include <absl/time/time.h>

#include <compare>
#include <cstdint>
#include <string_view>

#include "schema/civil_date.h"
#include "schema/datetime_text.h"
#include "schema/time_zone.h"
#include "schema/value.h"

/// Date and time values, and the calendar arithmetic that their functions share. Whatever leaves
/// the range of its type throws kDatetimeFieldOverflow.
namespace fenceline::dialect {

struct Date {
  std::int32_t days;
  bool is_finite() const { return days != kInfiniteDate && days != -kInfiniteDate; }
};

struct Time {
  std::int64_t microseconds;
};

template <bool HasTimeZone>
struct BasicTimestamp {
  std::int64_t microseconds;
  bool is_finite() const {
    return microseconds != kInfiniteTimestamp && microseconds != -kInfiniteTimestamp;
  }
  friend auto operator<=>(BasicTimestamp, BasicTimestamp) = default;
};
using Timestamp = BasicTimestamp<false>;
using TimestampTz = BasicTimestamp<true>;

inline constexpr std::int64_t kMonthsPerYear = 12;
/// The length of a month in an interval.
inline constexpr std::int64_t kDaysPerMonth = 30;
/// The Julian day number of 1970-01-01.
inline constexpr std::int64_t kJulianDayOfEpoch = -kMinimumDate;

// clang-format off
/// The units from kMicrosecond to kMillennium, in order of length, can be truncated to.
enum class DateUnit : std::uint8_t {
  kMicrosecond, kMillisecond, kSecond, kMinute, kHour, kDay, kWeek, kMonth, kQuarter, kYear,
  kDecade, kCentury, kMillennium,
  kEpoch, kDayOfWeek, kIsoDayOfWeek, kDayOfYear, kIsoYear, kJulianDay,
  kTimeZone, kTimeZoneHour, kTimeZoneMinute,
};
// clang-format on

/// Throws kInvalidParameterValue for an unknown `name`.
DateUnit parse_date_unit(std::string_view name);

/// An argument that names a time zone.
class ZoneName {
 public:
  ZoneName() = default;
  /// `name` must outlive this object.
  explicit ZoneName(std::string_view name);

  /// `options` and `instant` decide what an abbreviation means.
  /// Throws kInvalidParameterValue for an unknown name.
  absl::TimeZone resolve_zone(const FormatOptions& options,
                              std::optional<ZoneInstant> instant = std::nullopt) const;

 private:
  std::string_view name_;
  /// What `name_` denotes unless it is an abbreviation.
  std::optional<absl::TimeZone> zone_;
};

/// A finite timestamp in its calendar fields. Year 0 is 1 BC.
struct CivilTime {
  explicit CivilTime(Date date, std::int64_t time = 0);
  explicit CivilTime(Timestamp timestamp);

  /// Monday is 1.
  std::int64_t get_iso_day_of_week() const;
  std::int64_t get_day_of_year() const;
  /// The Thursday of the same week, whose year is the ISO year.
  CivilTime get_iso_thursday() const;
  std::int64_t get_iso_week() const { return (get_iso_thursday().get_day_of_year() + 6) / 7; }
  /// The number of the period of `year_count` years; the first starts in year 1, and none is 0.
  std::int64_t get_period(std::int64_t year_count) const;

  std::int64_t days;
  std::int64_t time_of_day;
  std::int64_t year;
  std::int64_t month;
  std::int64_t day;
};

std::int64_t divide_flooring(std::int64_t dividend, std::int64_t divisor);

Date make_date(std::int64_t days);
/// Validates the fields. Year -1 is 1 BC.
Date make_date_from_fields(std::int32_t year, std::int32_t month, std::int32_t day);
Timestamp make_timestamp(Int128 microseconds);
Interval make_interval(Int128 months, Int128 days, Int128 microseconds);

Date to_date(Timestamp timestamp);
Timestamp to_timestamp(Date date);
Timestamp to_local(TimestampTz timestamp, const absl::TimeZone& time_zone);
TimestampTz to_utc(Timestamp timestamp, const absl::TimeZone& time_zone);

/// In microseconds, by which intervals compare.
Int128 get_length(Interval interval);
inline std::weak_ordering operator<=>(const Interval& left, const Interval& right) {
  return get_length(left) <=> get_length(right);
}
Interval operator-(const Interval& interval);
Interval operator+(const Interval& left, const Interval& right);
Interval operator-(const Interval& left, const Interval& right);
Interval operator*(const Interval& interval, double factor);
Interval operator/(const Interval& interval, double divisor);

}  // namespace fenceline::dialect
