#include "sql/dialect/functions/calendar.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <array>
#include <chrono>
#include <cmath>
#include <utility>

#include "schema/interval_text.h"
#include "schema/time_zone.h"
#include "sql/dialect/rounding.h"
#include "sql/dialect/statement_error.h"
#include "sql/query/setting_values.h"

namespace fenceline::dialect {
namespace {

/// The spellings of each DateUnit.
constexpr auto kUnitNames = std::to_array<std::string_view>(
    {"microseconds microsecond microsecon us usec usecs usecond useconds",
     "milliseconds millisecond millisecon ms msec msecs msecond mseconds",
     "second seconds s sec secs",
     "minute minutes m min mins",
     "hour hours h hr hrs",
     "day days d",
     "week weeks w",
     "month months mon mons",
     "quarter qtr",
     "year years y yr yrs",
     "decade decades dec decs",
     "century centuries c cent",
     "millennium millennia mil mils",
     "epoch",
     "dow",
     "isodow",
     "doy",
     "isoyear",
     "julian j jd",
     "timezone",
     "timezone_hour",
     "timezone_minute"});

[[noreturn]] void throw_out_of_range(std::string_view type) {
  throw_error(ErrorCode::kDatetimeFieldOverflow, "{} out of range", type);
}

double round_to_microseconds(double seconds) { return std::rint(seconds * 1e6) / 1e6; }

Int128 truncate_field(double value) {
  if (!(std::abs(value) < 0x1p63)) throw_out_of_range("interval");
  return static_cast<std::int64_t>(value);
}

/// Scales each field with `scale`, and carries the fractions of months and days downward.
Interval scale_interval(const Interval& interval, auto scale) {
  constexpr double kSecondsPerDay = 86'400;
  const double months = scale(interval.months);
  const double days = scale(interval.days);
  const double month_days = round_to_microseconds((months - std::trunc(months)) * kDaysPerMonth);
  double seconds = round_to_microseconds(
      (days - std::trunc(days) + month_days - std::trunc(month_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  return make_interval(
      truncate_field(months),
      truncate_field(days) + truncate_field(carried_days + std::trunc(month_days)),
      truncate_field(std::rint(scale(static_cast<double>(interval.microseconds)) + seconds * 1e6)));
}

}  // namespace

DateUnit parse_date_unit(std::string_view name) {
  static const auto kUnits = [] {
    absl::flat_hash_map<std::string_view, DateUnit> units;
    for (std::size_t unit = 0; unit < kUnitNames.size(); ++unit) {
      for (const std::string_view spelling : absl::StrSplit(kUnitNames[unit], ' ')) {
        units.emplace(spelling, static_cast<DateUnit>(unit));
      }
    }
    return units;
  }();
  const auto entry = kUnits.find(absl::AsciiStrToLower(name));
  if (entry == kUnits.end()) {
    throw_error(ErrorCode::kInvalidParameterValue, "unit \"{}\" not recognized", name);
  }
  return entry->second;
}

ZoneName::ZoneName(std::string_view name) : name_(name), zone_(find_time_zone(name)) {
  if (zone_) return;
  if (const auto minutes = parse_posix_offset(name)) zone_ = absl::FixedTimeZone(-*minutes * 60);
}

absl::TimeZone ZoneName::resolve_zone(const FormatOptions& options,
                                      std::optional<ZoneInstant> instant) const {
  if (const auto zone = find_time_zone_abbreviation(name_, options, instant)) return *zone;
  if (zone_) return *zone_;
  if (name_.find_first_of("0123456789") != name_.npos) {
    throw_unsupported(fmt::format("the POSIX time zone \"{}\"", name_));
  }
  throw_error(ErrorCode::kInvalidParameterValue, "time zone \"{}\" not recognized", name_);
}

CivilTime::CivilTime(Date date, std::int64_t time) : days(date.days), time_of_day(time) {
  const CivilDate fields = get_civil_date(days);
  year = fields.year;
  month = fields.month;
  day = fields.day;
}

CivilTime::CivilTime(Timestamp timestamp) : CivilTime(to_date(timestamp)) {
  time_of_day = timestamp.microseconds - days * kMicrosecondsPerDay;
}

std::int64_t CivilTime::get_iso_day_of_week() const {
  return std::chrono::weekday(std::chrono::sys_days(std::chrono::days(days))).iso_encoding();
}

std::int64_t CivilTime::get_day_of_year() const { return days - count_days(year, 1, 1) + 1; }

CivilTime CivilTime::get_iso_thursday() const {
  return CivilTime(Date{static_cast<std::int32_t>(days + 4 - get_iso_day_of_week())});
}

std::int64_t CivilTime::get_period(std::int64_t year_count) const {
  return divide_flooring(year - 1, year_count) + (year > 0 ? 1 : 0);
}

std::int64_t divide_flooring(std::int64_t dividend, std::int64_t divisor) {
  return divide_rounding(dividend, divisor, RoundingMode::kFloor);
}

Date make_date(std::int64_t days) {
  if (days < kMinimumDate || days >= kDateLimit) throw_out_of_range("date");
  return {static_cast<std::int32_t>(days)};
}

Date make_date_from_fields(std::int32_t year, std::int32_t month, std::int32_t day) {
  const std::int64_t astronomical_year = year < 0 ? year + 1 : year;
  if (year == 0 || !is_valid_date(astronomical_year, month, day)) {
    throw_error(ErrorCode::kDatetimeFieldOverflow, "date field value out of range: {}-{:02}-{:02}",
                year, month, day);
  }
  return make_date(count_days(astronomical_year, month, day));
}

Timestamp make_timestamp(Int128 microseconds) {
  if (microseconds < kMinimumTimestamp || microseconds >= kTimestampLimit) {
    throw_out_of_range("timestamp");
  }
  return {static_cast<std::int64_t>(microseconds)};
}

Interval make_interval(Int128 months, Int128 days, Int128 microseconds) {
  const Interval interval{static_cast<std::int32_t>(months), static_cast<std::int32_t>(days),
                          static_cast<std::int64_t>(microseconds)};
  if (interval.months != months || interval.days != days || interval.microseconds != microseconds ||
      is_infinite(interval)) {
    throw_out_of_range("interval");
  }
  return interval;
}

Date to_date(Timestamp timestamp) {
  const std::int64_t value = timestamp.microseconds;
  return {static_cast<std::int32_t>(timestamp.is_finite()
                                        ? divide_flooring(value, kMicrosecondsPerDay)
                                        : value / kInfiniteTimestamp * kInfiniteDate)};
}

Timestamp to_timestamp(Date date) {
  if (!date.is_finite()) return {date.days / kInfiniteDate * kInfiniteTimestamp};
  return make_timestamp(Int128{date.days} * kMicrosecondsPerDay);
}

Timestamp to_local(TimestampTz timestamp, const absl::TimeZone& time_zone) {
  static const absl::TimeZone kUtc = absl::UTCTimeZone();
  if (time_zone == kUtc || !timestamp.is_finite()) return {timestamp.microseconds};
  const int offset = time_zone.At(absl::FromUnixMicros(timestamp.microseconds)).offset;
  return make_timestamp(Int128{timestamp.microseconds} + offset * kMicrosecondsPerSecond);
}

TimestampTz to_utc(Timestamp timestamp, const absl::TimeZone& time_zone) {
  static const absl::TimeZone kUtc = absl::UTCTimeZone();
  if (time_zone == kUtc || !timestamp.is_finite()) return {timestamp.microseconds};
  return {make_timestamp(convert_local_to_utc(timestamp.microseconds, time_zone)).microseconds};
}

Int128 get_length(Interval interval) {
  return (Int128{interval.months} * kDaysPerMonth + interval.days) * kMicrosecondsPerDay +
         interval.microseconds;
}

Interval operator-(const Interval& interval) { return Interval{} - interval; }

Interval operator+(const Interval& left, const Interval& right) {
  return make_interval(Int128{left.months} + right.months, Int128{left.days} + right.days,
                       Int128{left.microseconds} + right.microseconds);
}

Interval operator-(const Interval& left, const Interval& right) {
  return make_interval(Int128{left.months} - right.months, Int128{left.days} - right.days,
                       Int128{left.microseconds} - right.microseconds);
}

Interval operator*(const Interval& interval, double factor) {
  if (std::isinf(factor)) throw_unsupported("an infinite interval");
  return scale_interval(interval, [&](double field) { return field * factor; });
}

Interval operator/(const Interval& interval, double divisor) {
  if (divisor == 0) throw_error(ErrorCode::kDivisionByZero, "division by zero");
  return scale_interval(interval, [&](double field) { return field / divisor; });
}

}  // namespace fenceline::dialect
