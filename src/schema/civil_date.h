#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

/// The proleptic Gregorian calendar, over PostgreSQL's range of dates. Year 0 is 1 BC.
namespace fenceline {

inline constexpr std::array<std::string_view, 12> kMonthNames = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};

/// std::chrono converts in constant time, but only within its range of years. The calendar repeats
/// after this cycle.
inline constexpr std::int64_t kYearsPerCycle = 400;
inline constexpr std::int64_t kDaysPerCycle = 146'097;

struct CivilDate {
  std::int64_t year;
  unsigned month;
  unsigned day;
};

/// `days` counts from 1970-01-01.
inline CivilDate get_civil_date(std::int64_t days) {
  const std::chrono::year_month_day date{
      std::chrono::sys_days(std::chrono::days(days % kDaysPerCycle))};
  return {static_cast<int>(date.year()) + days / kDaysPerCycle * kYearsPerCycle,
          static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day())};
}

/// Returns the days since 1970-01-01. `month` is 1 to 12; `day` may exceed the month.
inline std::int64_t count_days(std::int64_t year, std::int64_t month, std::int64_t day) {
  const std::chrono::sys_days first_day =
      std::chrono::year(static_cast<int>(year % kYearsPerCycle)) / static_cast<int>(month) / 1;
  return first_day.time_since_epoch().count() + year / kYearsPerCycle * kDaysPerCycle + day - 1;
}

/// `month` is 1 to 12.
inline std::int64_t get_days_in_month(std::int64_t year, std::int64_t month) {
  return static_cast<unsigned>((std::chrono::year(static_cast<int>(year % kYearsPerCycle)) /
                                static_cast<int>(month) / std::chrono::last)
                                   .day());
}

/// Whether `month` and `day` exist in `year`.
inline bool is_valid_date(std::int64_t year, std::int64_t month, std::int64_t day) {
  return month >= 1 && month <= 12 && day >= 1 && day <= get_days_in_month(year, month);
}

}  // namespace fenceline
