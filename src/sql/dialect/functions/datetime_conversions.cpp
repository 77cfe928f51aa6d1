// Casts, constructors, time zone conversions and the clock.

#include <cmath>

#include "common/server_time.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/rounding.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using Field = std::int32_t;

Timestamp to_session_time(Settings settings, TimestampTz timestamp) {
  return to_local(timestamp, settings.format_options.time_zone);
}

TimestampTz from_session_time(Settings settings, Timestamp timestamp) {
  return to_utc(timestamp, settings.format_options.time_zone);
}

Timestamp get_local_now(ClockSettings settings) {
  return to_session_time(settings, {settings.transaction_time});
}

std::optional<Time> get_time_of_day(Timestamp timestamp) {
  if (!timestamp.is_finite()) return std::nullopt;
  return Time{CivilTime(timestamp).time_of_day};
}

Int128 convert_seconds(double seconds) {
  if (!(std::abs(seconds) < 1e14)) {
    throw_error(ErrorCode::kDatetimeFieldOverflow, "{} seconds are out of range", seconds);
  }
  return static_cast<Int128>(std::rint(seconds * kMicrosecondsPerSecond));
}

Time make_time(Field hour, Field minute, double seconds) {
  const Int128 fraction = convert_seconds(seconds);
  const Int128 time = hour * kMicrosecondsPerHour + minute * kMicrosecondsPerMinute + fraction;
  if (hour < 0 || minute < 0 || minute >= 60 || fraction < 0 || fraction > kMicrosecondsPerMinute ||
      time > kMicrosecondsPerDay) {
    throw_error(ErrorCode::kDatetimeFieldOverflow, "time field value out of range: {}:{:02}:{:02}",
                hour, minute, seconds);
  }
  return {static_cast<std::int64_t>(time)};
}

Timestamp make_timestamp_from_fields(Field year, Field month, Field day, Field hour, Field minute,
                                     double seconds) {
  return make_timestamp(Int128{make_date_from_fields(year, month, day).days} * kMicrosecondsPerDay +
                        make_time(hour, minute, seconds).microseconds);
}

TimestampTz convert_epoch_seconds(double seconds) {
  if (std::isinf(seconds)) return {seconds < 0 ? -kInfiniteTimestamp : kInfiniteTimestamp};
  // PostgreSQL rounds after moving the origin to the year 2000.
  constexpr std::int64_t kOrigin = 946'684'800;
  return {make_timestamp(convert_seconds(seconds - kOrigin) + kOrigin * kMicrosecondsPerSecond)
              .microseconds};
}

TimestampTz convert_from_zone(Settings settings, ZoneName name, Timestamp value) {
  return to_utc(value,
                name.resolve_zone(settings.format_options, ZoneInstant{value.microseconds, true}));
}

Timestamp convert_to_zone(Settings settings, ZoneName name, TimestampTz value) {
  return to_local(value,
                  name.resolve_zone(settings.format_options, ZoneInstant{value.microseconds}));
}

absl::TimeZone make_fixed_zone(Interval offset) {
  if (offset.months != 0 || offset.days != 0) {
    throw_error(ErrorCode::kInvalidParameterValue,
                "interval time zone must not include months or days");
  }
  if (std::abs(offset.microseconds) > kMicrosecondsPerDay) {
    throw_unsupported("a time zone offset of more than 24 hours");
  }
  return absl::FixedTimeZone(static_cast<int>(offset.microseconds / kMicrosecondsPerSecond));
}

/// Rounds away from the year 2000, as PostgreSQL does.
template <typename T>
T round_fraction(T value, std::int32_t digit_count) {
  constexpr bool kIsTime = std::is_same_v<T, Time>;
  constexpr Int128 kOrigin = kIsTime ? 0 : Int128{946'684'800} * kMicrosecondsPerSecond;
  if (std::abs(value.microseconds) == kInfiniteTimestamp) return value;
  Int128 unit = 1;
  for (int digit = std::max(digit_count, 0); digit < 6; ++digit) unit *= 10;
  const Int128 count =
      divide_rounding(value.microseconds - kOrigin, unit, RoundingMode::kHalfAwayFromZero);
  return {make_timestamp(count * unit + kOrigin).microseconds};
}

/// Its midnight is after every finite timestamp and before infinity.
constexpr std::int64_t kMaxComparableDate = kTimestampLimit / kMicrosecondsPerDay + 1;

/// As `to_timestamp`, but saturates at `kMaxComparableDate` instead of failing.
Timestamp make_comparable_timestamp(Date date) {
  if (!date.is_finite()) return to_timestamp(date);
  return {std::min<std::int64_t>(date.days, kMaxComparableDate) * kMicrosecondsPerDay};
}

void add_casts(FunctionRegistry& registry) {
  registry.add("cast", to_date);
  registry.add("cast", to_timestamp);
  registry.add("cast", to_session_time);
  registry.add("cast", from_session_time);
  registry.add("cast", get_time_of_day);
  registry.add("cast", [](Settings settings, Date date) {
    return from_session_time(settings, to_timestamp(date));
  });
  registry.add("cast", [](Settings settings, TimestampTz timestamp) {
    return to_date(to_session_time(settings, timestamp));
  });
  registry.add("cast", [](Settings settings, TimestampTz timestamp) {
    return get_time_of_day(to_session_time(settings, timestamp));
  });
  registry.add("cast", [](Time time) { return Interval{0, 0, time.microseconds}; });
  registry.add("cast", [](Interval interval) { return *get_time_of_day({interval.microseconds}); });
  registry.add("comparison_cast", make_comparable_timestamp);
  registry.add("comparison_cast", [](Settings settings, Date date) {
    const std::int64_t local = make_comparable_timestamp(date).microseconds;
    return TimestampTz{date.is_finite() && date.days < kMaxComparableDate
                           ? convert_local_to_utc(local, settings.format_options.time_zone)
                           : local};
  });
  registry.add_internal("pg_to_utc_time",
                        [](TimestampTz value) { return Timestamp{value.microseconds}; });
  registry.add_internal("pg_round_fraction", round_fraction<Time>);
  registry.add_internal("pg_round_fraction", round_fraction<Timestamp>);
  registry.add_internal("pg_round_fraction", round_fraction<TimestampTz>);
}

/// Returns the greatest date whose local midnight is at most `value`. A midnight that occurs twice
/// counts as the later one, so it can follow an instant of its own day.
Date find_date_floor(Settings settings, TimestampTz value) {
  const Date date = to_date(to_session_time(settings, value));
  const TimestampTz midnight = from_session_time(settings, to_timestamp(date));
  return {date.days - (midnight.microseconds > value.microseconds ? 1 : 0)};
}

/// Adds the dates whose midnights enclose a timestamp.
void add_date_bounds(FunctionRegistry& registry) {
  registry.add_internal("pg_date_floor", to_date);
  registry.add_internal("pg_date_floor", find_date_floor);
  registry.add_internal("pg_date_ceiling", [](Timestamp value) {
    return value.is_finite() ? Date{to_date({value.microseconds - 1}).days + 1} : to_date(value);
  });
  registry.add_internal("pg_date_ceiling", [](Settings settings, TimestampTz value) {
    const Timestamp local = to_session_time(settings, value);
    if (!value.is_finite() || local.microseconds == kMinimumTimestamp) return to_date(local);
    return Date{find_date_floor(settings, {value.microseconds - 1}).days + 1};
  });
}

void add_constructors(FunctionRegistry& registry) {
  registry.add("make_date", make_date_from_fields);
  registry.add("make_time", make_time);
  registry.add("make_timestamp", make_timestamp_from_fields);
  registry.add("make_timestamptz", [](ClockSettings settings, Field year, Field month, Field day,
                                      Field hour, Field minute, double seconds) {
    return from_session_time(settings,
                             make_timestamp_from_fields(year, month, day, hour, minute, seconds));
  });
  registry.add("make_timestamptz", [](Settings settings, Field year, Field month, Field day,
                                      Field hour, Field minute, double seconds,
                                      std::string_view zone_name) {
    // Only this function would count such an offset eastwards.
    if (zone_name.find_first_of("+-0123456789") == 0)
      throw_unsupported("a numeric time zone in make_timestamptz");
    return convert_from_zone(settings, ZoneName(zone_name),
                             make_timestamp_from_fields(year, month, day, hour, minute, seconds));
  });
  registry.add("make_interval", [](Field years, Field months, Field weeks, Field days, Field hours,
                                   Field minutes, double seconds) {
    return make_interval(years * kMonthsPerYear + months, Int128{weeks} * 7 + days,
                         Int128{hours} * kMicrosecondsPerHour + minutes * kMicrosecondsPerMinute +
                             convert_seconds(seconds));
  });
  registry.add("to_timestamp", convert_epoch_seconds);
}

void add_clock_functions(FunctionRegistry& registry) {
  for (const std::string_view name : {"now", "current_timestamp", "transaction_timestamp"}) {
    registry.add(name,
                 [](ClockSettings settings) { return TimestampTz{settings.transaction_time}; });
  }
  registry.add("current_timestamp", [](ClockSettings settings, std::int32_t digit_count) {
    return round_fraction(TimestampTz{settings.transaction_time}, digit_count);
  });
  registry.add("statement_timestamp",
               [](ClockSettings settings) { return TimestampTz{settings.statement_time}; });
  registry.add("clock_timestamp",
               [] { return TimestampTz{absl::ToUnixMicros(get_server_time())}; });
  registry.kernels.back().stability = Stability::kVolatile;
  registry.add("localtimestamp", get_local_now);
  registry.add("localtime",
               [](ClockSettings settings) { return get_time_of_day(get_local_now(settings)); });
  registry.add("current_date",
               [](ClockSettings settings) { return to_date(get_local_now(settings)); });
}

}  // namespace

void add_datetime_conversions(FunctionRegistry& registry) {
  add_casts(registry);
  add_date_bounds(registry);
  add_constructors(registry);
  add_clock_functions(registry);
  registry.add("timezone", to_session_time);
  registry.add("timezone", from_session_time);
  registry.add("timezone", convert_from_zone);
  registry.add("timezone", convert_to_zone);
  registry.add("timezone", [](Interval offset, Timestamp value) {
    return to_utc(value, make_fixed_zone(offset));
  });
  registry.add("timezone", [](Interval offset, TimestampTz value) {
    return to_local(value, make_fixed_zone(offset));
  });
  registry.add("isfinite", [](Date date) { return date.is_finite(); });
  registry.add("isfinite", [](Timestamp timestamp) { return timestamp.is_finite(); });
  registry.add("isfinite", [](TimestampTz timestamp) { return timestamp.is_finite(); });
  registry.add("isfinite", [](Interval) { return true; });
}

}  // namespace fenceline::dialect
