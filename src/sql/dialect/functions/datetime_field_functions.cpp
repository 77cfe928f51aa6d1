// extract, date_part and date_trunc.

#include <array>
#include <limits>

#include "schema/number_text.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum DateUnit;

/// The microseconds of each unit up to a day.
constexpr std::array<std::int64_t, 6> kUnitLengths = {1,
                                                      1000,
                                                      kMicrosecondsPerSecond,
                                                      kMicrosecondsPerMinute,
                                                      kMicrosecondsPerHour,
                                                      kMicrosecondsPerDay};
/// The months of each unit from kMonth on.
constexpr std::array<std::int64_t, 6> kUnitMonths = {1, 3, 12, 120, 1200, 12000};

std::int64_t get_unit_length(DateUnit unit) { return kUnitLengths[std::to_underlying(unit)]; }
std::int64_t get_unit_months(DateUnit unit) {
  return kUnitMonths[std::to_underlying(unit) - std::to_underlying(kMonth)];
}

/// The number `unscaled` / 10^`scale`. A negative scale marks an infinite number.
struct Field {
  Int128 unscaled;
  int scale = 0;
};
constexpr int kInfiniteScale = -1;

[[noreturn]] void throw_unsupported_unit(TypeId type) {
  throw_unsupported(fmt::format("this unit of type {}", DataType{type}));
}

Field extract_time_field(DateUnit unit, std::int64_t time) {
  if (unit == kHour) return {time / kMicrosecondsPerHour};
  if (unit == kMinute) return {time / kMicrosecondsPerMinute % 60};
  return {time % kMicrosecondsPerMinute, 3 * std::to_underlying(unit)};
}

std::int64_t extract_date_field(DateUnit unit, const CivilTime& civil, TypeId type) {
  switch (unit) {
    case kDay:
      return civil.day;
    case kWeek:
      return civil.get_iso_week();
    case kMonth:
      return civil.month;
    case kQuarter:
      return (civil.month + 2) / 3;
    case kYear:
    case kCentury:
    case kMillennium:
      return civil.get_period(get_unit_months(unit) / kMonthsPerYear);
    case kDecade:
      return divide_flooring(civil.year, 10);
    case kDayOfWeek:
      return civil.get_iso_day_of_week() % 7;
    case kIsoDayOfWeek:
      return civil.get_iso_day_of_week();
    case kDayOfYear:
      return civil.get_day_of_year();
    case kIsoYear:
      return civil.get_iso_thursday().get_period(1);
    default:
      throw_unsupported_unit(type);
  }
}

/// The fields of an infinite value are infinite if they grow with time, and otherwise NULL.
std::optional<Field> extract_infinite_field(DateUnit unit, std::int64_t sign) {
  if ((unit < kYear || unit > kEpoch) && unit != kIsoYear && unit != kJulianDay)
    return std::nullopt;
  return Field{sign, kInfiniteScale};
}

std::optional<Field> extract_field(Settings, DateUnit unit, Date date) {
  if (unit < kDay || unit >= kTimeZone) throw_unsupported_unit(TypeId::kDate);
  if (!date.is_finite()) return extract_infinite_field(unit, date.days);
  if (unit == kEpoch) return Field{date.days * (kMicrosecondsPerDay / kMicrosecondsPerSecond)};
  if (unit == kJulianDay) return Field{date.days + kJulianDayOfEpoch};
  return Field{extract_date_field(unit, CivilTime(date), TypeId::kDate)};
}

std::optional<Field> extract_field(Settings, DateUnit unit, Time time) {
  if (unit == kEpoch) return Field{time.microseconds, 6};
  if (unit >= kDay) throw_unsupported_unit(TypeId::kTime);
  return extract_time_field(unit, time.microseconds);
}

std::optional<Field> extract_field(Settings, DateUnit unit, Timestamp timestamp) {
  if (!timestamp.is_finite()) return extract_infinite_field(unit, timestamp.microseconds);
  if (unit == kEpoch) return Field{timestamp.microseconds, 6};
  const CivilTime civil(timestamp);
  if (unit < kDay) return extract_time_field(unit, civil.time_of_day);
  return Field{extract_date_field(unit, civil, TypeId::kTimestamp)};
}

std::optional<Field> extract_field(Settings settings, DateUnit unit, TimestampTz timestamp) {
  if (unit == kEpoch) return extract_field(settings, unit, Timestamp{timestamp.microseconds});
  const Timestamp local = to_local(timestamp, settings.format_options.time_zone);
  if (unit < kTimeZone || !local.is_finite()) return extract_field(settings, unit, local);
  const std::int64_t offset = local.microseconds - timestamp.microseconds;
  if (unit == kTimeZone) return Field{offset / kMicrosecondsPerSecond};
  return extract_time_field(unit == kTimeZoneHour ? kHour : kMinute, offset);
}

std::optional<Field> extract_field(Settings, DateUnit unit, Interval interval) {
  if (unit < kDay) return extract_time_field(unit, interval.microseconds);
  const std::int64_t month = interval.months % kMonthsPerYear;
  switch (unit) {
    case kDay:
      return Field{interval.days};
    case kWeek:
      return Field{interval.days / 7};
    case kMonth:
      return Field{month};
    case kQuarter:
      return Field{month / 3 + (interval.months < 0 ? -1 : 1)};
    case kEpoch: {
      // A year has 365.25 days.
      const Int128 quarter_days =
          1461 * (interval.months / kMonthsPerYear) + 4 * (kDaysPerMonth * month + interval.days);
      return Field{quarter_days * (kMicrosecondsPerDay / 4) + interval.microseconds, 6};
    }
    default:
      if (unit > kMillennium) throw_unsupported_unit(TypeId::kInterval);
      return Field{interval.months / get_unit_months(unit)};
  }
}

template <typename T>
std::optional<Field> extract_finite_field(Settings settings, DateUnit unit, T value) {
  const std::optional<Field> field = extract_field(settings, unit, value);
  if (field && field->scale == kInfiniteScale) throw_unsupported("an infinite numeric");
  return field;
}

template <typename T>
std::optional<double> get_date_part(Settings settings, DateUnit unit, T value) {
  if constexpr (std::is_same_v<T, Date>) {
    return get_date_part(settings, unit, to_timestamp(value));
  }
  return extract_field(settings, unit, value).transform([](const Field& field) {
    const auto unscaled = static_cast<double>(field.unscaled);
    if (field.scale == kInfiniteScale) return unscaled * std::numeric_limits<double>::infinity();
    return unscaled / static_cast<double>(get_power_of_ten(field.scale));
  });
}

template <typename T>
void add_extraction(FunctionRegistry& registry) {
  registry.add("date_part", get_date_part<T>);
  registry.add("extract", [](Settings settings, DateUnit unit, T value) {
    return extract_finite_field(settings, unit, value).transform([](const Field& field) {
      return Numeric(field.unscaled, field.scale);
    });
  });
  // For the units whose fields have no fraction.
  registry.add_internal("pg_extract_integer", [](Settings settings, DateUnit unit, T value) {
    return extract_finite_field(settings, unit, value).transform([](const Field& field) {
      return static_cast<std::int64_t>(field.unscaled);
    });
  });
}

Timestamp truncate_timestamp(DateUnit unit, Timestamp timestamp) {
  if (unit > kMillennium) throw_unsupported_unit(TypeId::kTimestamp);
  if (!timestamp.is_finite()) return timestamp;
  if (unit <= kDay) {
    return {divide_flooring(timestamp.microseconds, get_unit_length(unit)) * get_unit_length(unit)};
  }
  const CivilTime civil(timestamp);
  std::int64_t days = 0;
  if (unit == kWeek) {
    days = civil.days - civil.get_iso_day_of_week() + 1;
  } else if (unit == kMonth) {
    days = civil.days - civil.day + 1;
  } else if (unit == kQuarter) {
    days = count_days(civil.year, (civil.month - 1) / 3 * 3 + 1, 1);
  } else {
    const std::int64_t year_count = get_unit_months(unit) / kMonthsPerYear;
    const std::int64_t first_year = unit == kDecade ? 0 : 1;
    days = count_days(
        divide_flooring(civil.year - first_year, year_count) * year_count + first_year, 1, 1);
  }
  return make_timestamp(Int128{days} * kMicrosecondsPerDay);
}

TimestampTz truncate_in_zone(DateUnit unit, TimestampTz timestamp, absl::TimeZone time_zone) {
  const Timestamp local = to_local(timestamp, time_zone);
  const Timestamp truncated = truncate_timestamp(unit, local);
  if (unit >= kDay) return to_utc(truncated, time_zone);
  return {timestamp.microseconds - (local.microseconds - truncated.microseconds)};
}

Interval truncate_interval(DateUnit unit, Interval interval) {
  if (unit == kWeek || unit > kMillennium) throw_unsupported_unit(TypeId::kInterval);
  if (unit > kDay)
    return make_interval(interval.months - interval.months % get_unit_months(unit), 0, 0);
  interval.microseconds -=
      unit == kDay ? interval.microseconds : interval.microseconds % get_unit_length(unit);
  return interval;
}

}  // namespace

void add_datetime_field_functions(FunctionRegistry& registry) {
  add_extraction<Date>(registry);
  add_extraction<Time>(registry);
  add_extraction<Timestamp>(registry);
  add_extraction<TimestampTz>(registry);
  add_extraction<Interval>(registry);
  registry.add("date_trunc", truncate_timestamp);
  registry.add(
      "date_trunc", [](Settings settings, DateUnit unit, TimestampTz timestamp, ZoneName name) {
        return truncate_in_zone(unit, timestamp, name.resolve_zone(settings.format_options));
      });
  registry.add("date_trunc", truncate_interval);
  registry.add("date_trunc", [](Settings settings, DateUnit unit, TimestampTz timestamp) {
    return truncate_in_zone(unit, timestamp, settings.format_options.time_zone);
  });
}

}  // namespace fenceline::dialect
