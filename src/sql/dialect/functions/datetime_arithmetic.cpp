#include <algorithm>

#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/range_checks.h"
#include "sql/dialect/rounding.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

Date add_days(Date date, std::int64_t days) {
  return date.is_finite() ? make_date(date.days + days) : date;
}

Timestamp add_interval(Timestamp timestamp, Interval interval) {
  if (!timestamp.is_finite()) return timestamp;
  if (interval.months != 0) {
    const CivilTime civil(timestamp);
    const std::int64_t months = civil.year * kMonthsPerYear + civil.month - 1 + interval.months;
    const std::int64_t year = divide_flooring(months, kMonthsPerYear);
    const std::int64_t month = months - year * kMonthsPerYear + 1;
    const Int128 days =
        count_days(year, month, std::min(civil.day, get_days_in_month(year, month)));
    timestamp = make_timestamp(days * kMicrosecondsPerDay + civil.time_of_day);
  }
  return make_timestamp(timestamp.microseconds + Int128{interval.days} * kMicrosecondsPerDay +
                        interval.microseconds);
}

/// Months and days count in local time, one after the other.
TimestampTz add_interval_in_zone(TimestampTz timestamp, Interval interval,
                                 const absl::TimeZone& time_zone) {
  for (const Interval step :
       {Interval{.months = interval.months}, Interval{.days = interval.days}}) {
    if (step.months == 0 && step.days == 0) continue;
    timestamp = to_utc(add_interval(to_local(timestamp, time_zone), step), time_zone);
  }
  return {add_interval({timestamp.microseconds}, {0, 0, interval.microseconds}).microseconds};
}

TimestampTz add_in_session_zone(Settings settings, TimestampTz timestamp, Interval interval) {
  return add_interval_in_zone(timestamp, interval, settings.format_options.time_zone);
}

Time add_to_time(Time time, Interval interval) {
  return {(time.microseconds + interval.microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) %
          kMicrosecondsPerDay};
}

Timestamp combine_date_and_time(Date date, Time time) {
  return add_interval(to_timestamp(date), {0, 0, time.microseconds});
}

Interval justify_hours(Interval interval) {
  const Int128 length = get_length({0, interval.days, interval.microseconds});
  return make_interval(interval.months, length / kMicrosecondsPerDay, length % kMicrosecondsPerDay);
}

Interval justify_days(Interval interval) {
  const std::int64_t days = interval.months * kDaysPerMonth + interval.days;
  return make_interval(days / kDaysPerMonth, days % kDaysPerMonth, interval.microseconds);
}

Interval justify_interval(Interval interval) {
  const Int128 length = get_length(interval);
  const Int128 days = length / kMicrosecondsPerDay;
  return make_interval(days / kDaysPerMonth, days % kDaysPerMonth, length % kMicrosecondsPerDay);
}

void check_finite_difference(auto left, auto right) {
  if (!left.is_finite() || !right.is_finite()) throw_unsupported("an infinite interval");
}

template <typename T>
Interval subtract_timestamps(T left, T right) {
  check_finite_difference(left, right);
  return justify_hours(make_interval(0, 0, Int128{left.microseconds} - right.microseconds));
}

/// The difference of the calendar fields. Days are borrowed from the month of `start`.
Interval subtract_fields(Timestamp end, Timestamp start) {
  check_finite_difference(end, start);
  const CivilTime from(start);
  const CivilTime to(end);
  std::int64_t months = (to.year - from.year) * kMonthsPerYear + to.month - from.month;
  std::int64_t days = to.day - from.day;
  std::int64_t time = to.time_of_day - from.time_of_day;
  for (; time < 0; --days) time += kMicrosecondsPerDay;
  for (; days < 0; --months) days += get_days_in_month(from.year, from.month);
  return make_interval(months, days, time);
}

Interval get_age(Timestamp end, Timestamp start) {
  return end < start ? -subtract_fields(start, end) : subtract_fields(end, start);
}

Interval get_age_in_zone(Settings settings, TimestampTz end, TimestampTz start) {
  const Timestamp later = to_local(std::max(end, start), settings.format_options.time_zone);
  const Timestamp earlier = to_local(std::min(end, start), settings.format_options.time_zone);
  return end < start ? -subtract_fields(later, earlier) : subtract_fields(later, earlier);
}

Timestamp get_midnight(ClockSettings settings) {
  return to_timestamp(
      to_date(to_local({settings.transaction_time}, settings.format_options.time_zone)));
}

template <typename T>
T find_bin(Interval stride, T timestamp, T origin) {
  if (!timestamp.is_finite()) return timestamp;
  if (stride.months != 0) throw_unsupported("a date_bin stride of months or years");
  const Int128 length = get_length(stride);
  if (length > std::numeric_limits<std::int64_t>::max())
    throw_error(ErrorCode::kDatetimeFieldOverflow, "interval out of range");
  if (length <= 0 || !origin.is_finite()) {
    throw_error(ErrorCode::kDatetimeFieldOverflow,
                "stride must be greater than zero, and origin must be finite");
  }
  const Int128 index = divide_rounding(Int128{timestamp.microseconds} - origin.microseconds, length,
                                       RoundingMode::kFloor);
  return {make_timestamp(origin.microseconds + index * length).microseconds};
}

template <typename T>
std::optional<bool> test_overlap(std::optional<T> start, std::optional<T> end,
                                 std::optional<T> other_start, std::optional<T> other_end) {
  if (!start || (end && *end < *start)) std::swap(start, end);
  if (!other_start || (other_end && *other_end < *other_start)) std::swap(other_start, other_end);
  if (!start || !other_start) return std::nullopt;
  if (*other_start < *start) return test_overlap(other_start, other_end, start, end);
  if (*start < *other_start && end && *other_start < *end) return true;
  if (!end || !other_end) return std::nullopt;
  return *start == *other_start;
}

/// `end` is a `T`, or the length of the period.
template <typename T, typename End>
std::optional<T> get_period_end(Settings settings, std::optional<T> start, std::optional<End> end) {
  if constexpr (std::is_same_v<T, End>) {
    return end;
  } else if constexpr (std::is_same_v<T, Timestamp>) {
    return start && end ? std::optional(add_interval(*start, *end)) : std::nullopt;
  } else {
    return start && end ? std::optional(add_in_session_zone(settings, *start, *end)) : std::nullopt;
  }
}

template <typename T, typename End, typename OtherEnd>
std::optional<bool> test_periods(Settings settings, std::optional<T> start, std::optional<End> end,
                                 std::optional<T> other_start, std::optional<OtherEnd> other_end) {
  return test_overlap(start, get_period_end(settings, start, end), other_start,
                      get_period_end(settings, other_start, other_end));
}

template <typename T>
void add_overlaps(FunctionRegistry& registry) {
  registry.add("overlaps", test_overlap<T>);
  registry.add("overlaps", test_periods<T, T, Interval>);
  registry.add("overlaps", test_periods<T, Interval, T>);
  registry.add("overlaps", test_periods<T, Interval, Interval>);
}

int get_direction(Interval step) { return (get_length(step) > 0) - (get_length(step) < 0); }

Array<TimestampTz> generate_in_zone(TimestampTz start, TimestampTz stop, Interval step,
                                    absl::TimeZone time_zone) {
  return generate_series<TimestampTz>(start, stop, get_direction(step), [&](TimestampTz value) {
    return add_interval_in_zone(value, step, time_zone);
  });
}

void add_date_operators(FunctionRegistry& registry) {
  registry.add("+", [](Date date, std::int32_t days) { return add_days(date, days); });
  registry.add("+", [](std::int32_t days, Date date) { return add_days(date, days); });
  registry.add("-",
               [](Date date, std::int32_t days) { return add_days(date, -std::int64_t{days}); });
  registry.add("-", [](Date left, Date right) {
    if (!left.is_finite() || !right.is_finite()) {
      throw_error(ErrorCode::kDatetimeFieldOverflow, "cannot subtract infinite dates");
    }
    return left.days - right.days;
  });
  registry.add("+",
               [](Date date, Interval step) { return add_interval(to_timestamp(date), step); });
  registry.add("+",
               [](Interval step, Date date) { return add_interval(to_timestamp(date), step); });
  registry.add("-",
               [](Date date, Interval step) { return add_interval(to_timestamp(date), -step); });
  registry.add("+", combine_date_and_time);
  registry.add("+", [](Time time, Date date) { return combine_date_and_time(date, time); });
  registry.add("+", add_to_time);
  registry.add("+", [](Interval step, Time time) { return add_to_time(time, step); });
  registry.add("-", [](Time time, Interval step) { return add_to_time(time, -step); });
  registry.add("-", [](Time left, Time right) {
    return Interval{0, 0, left.microseconds - right.microseconds};
  });
}

void add_timestamp_operators(FunctionRegistry& registry) {
  registry.add("+", add_interval);
  registry.add("+", [](Interval step, Timestamp value) { return add_interval(value, step); });
  registry.add("-", [](Timestamp value, Interval step) { return add_interval(value, -step); });
  registry.add("+", add_in_session_zone);
  registry.add("+", [](Settings settings, Interval step, TimestampTz value) {
    return add_in_session_zone(settings, value, step);
  });
  for (const std::string_view name : {"-", "date_subtract"}) {
    registry.add(name, [](Settings settings, TimestampTz value, Interval step) {
      return add_in_session_zone(settings, value, -step);
    });
  }
  registry.add("date_add", add_in_session_zone);
  registry.add("date_add", [](Settings settings, TimestampTz value, Interval step, ZoneName name) {
    return add_interval_in_zone(value, step, name.resolve_zone(settings.format_options));
  });
  registry.add(
      "date_subtract", [](Settings settings, TimestampTz value, Interval step, ZoneName name) {
        return add_interval_in_zone(value, -step, name.resolve_zone(settings.format_options));
      });
  registry.add("-", subtract_timestamps<Timestamp>);
  registry.add("-", subtract_timestamps<TimestampTz>);
}

void add_interval_operators(FunctionRegistry& registry) {
  registry.add("-", [](Interval interval) { return -interval; });
  registry.add("+", [](Interval left, Interval right) { return left + right; });
  registry.add("-", [](Interval left, Interval right) { return left - right; });
  registry.add("*", [](Interval interval, double factor) { return interval * factor; });
  registry.add("*", [](double factor, Interval interval) { return interval * factor; });
  registry.add("/", [](Interval interval, double divisor) { return interval / divisor; });
}

}  // namespace

void add_datetime_arithmetic(FunctionRegistry& registry) {
  add_date_operators(registry);
  add_timestamp_operators(registry);
  add_interval_operators(registry);
  add_overlaps<Timestamp>(registry);
  add_overlaps<TimestampTz>(registry);
  registry.add("justify_hours", justify_hours);
  registry.add("justify_days", justify_days);
  registry.add("justify_interval", justify_interval);
  registry.add("age", get_age);
  registry.add("age", get_age_in_zone);
  registry.add("age", [](ClockSettings settings, Timestamp start) {
    return get_age(get_midnight(settings), start);
  });
  registry.add("age", [](ClockSettings settings, TimestampTz start) {
    const TimestampTz end = to_utc(get_midnight(settings), settings.format_options.time_zone);
    return get_age_in_zone(settings, end, start);
  });
  registry.add("date_bin", find_bin<Timestamp>);
  registry.add("date_bin", find_bin<TimestampTz>);
  registry.add("generate_series", [](Timestamp start, Timestamp stop, Interval step) {
    return generate_series<Timestamp>(start, stop, get_direction(step),
                                      [&](Timestamp value) { return add_interval(value, step); });
  });
  registry.add("generate_series", [](Settings settings, TimestampTz start, TimestampTz stop,
                                     Interval step, ZoneName name) {
    return generate_in_zone(start, stop, step, name.resolve_zone(settings.format_options));
  });
  registry.add("generate_series",
               [](Settings settings, TimestampTz start, TimestampTz stop, Interval step) {
                 return generate_in_zone(start, stop, step, settings.format_options.time_zone);
               });
  registry.add_internal("pg_interval_key", [](Interval interval) {
    const auto key = std::byteswap(static_cast<UInt128>(get_length(interval)) ^ UInt128{1} << 127);
    return Bytea{{reinterpret_cast<const char*>(&key), sizeof(key)}};
  });
  // Validates the offset of a RANGE frame, which DuckDB applies without a time zone.
  registry.add_internal("pg_check_frame_offset", [](Settings settings, Interval offset,
                                                    bool is_local) {
    if (get_length(offset) < 0) {
      throw_error(ErrorCode::kInvalidWindowFrameOffset,
                  "invalid preceding or following size in window function");
    }
    if (is_local && (offset.months != 0 || offset.days != 0) &&
        settings.format_options.time_zone != absl::UTCTimeZone()) {
      throw_unsupported("a RANGE offset of days or months on a timestamptz outside time zone UTC");
    }
    return offset;
  });
  // If the call were folded to a constant, DuckDB would merge a window over '1 month' with one over
  // '30 days'.
  registry.kernels.back().stability = Stability::kVolatile;
}

}  // namespace fenceline::dialect
