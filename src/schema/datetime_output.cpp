#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>

#include "schema/civil_date.h"
#include "schema/datetime_text.h"
#include "schema/number_text.h"

namespace fenceline {
namespace {

constexpr auto kDigitPairs = [] {
  std::array<std::array<char, 2>, 100> pairs{};
  for (std::size_t value = 0; value < pairs.size(); ++value)
    pairs[value] = {static_cast<char>('0' + value / 10), static_cast<char>('0' + value % 10)};
  return pairs;
}();

char* write_two_digits(char* target, std::uint64_t value) {
  std::memcpy(target, kDigitPairs[value].data(), 2);
  return target + 2;
}

char* write_part(char* target, char separator, std::uint64_t value) {
  *target = separator;
  return write_two_digits(target + 1, value);
}

char* write_word(char* target, std::string_view word) {
  return std::ranges::copy(word, target).out;
}

/// Writes YYYY-MM-DD.
char* write_civil_date(char* target, const CivilDate& date) {
  const auto year = static_cast<std::uint64_t>(date.year > 0 ? date.year : 1 - date.year);
  if (year >= 10000) target = write_integer_text(target, static_cast<std::int64_t>(year / 10000));
  target = write_two_digits(write_two_digits(target, year / 100 % 100), year % 100);
  return write_part(write_part(target, '-', date.month), '-', date.day);
}

char* write_era(char* target, const CivilDate& date) {
  return date.year > 0 ? target : write_word(target, " BC");
}

char* write_utc_offset(char* target, int offset_seconds) {
  const auto seconds = static_cast<std::uint64_t>(std::abs(offset_seconds));
  target = write_part(target, offset_seconds < 0 ? '-' : '+', seconds / 3600);
  if (seconds % 3600 != 0) target = write_part(target, ':', seconds / 60 % 60);
  return seconds % 60 == 0 ? target : write_part(target, ':', seconds % 60);
}

char* write_infinity(char* target, std::int64_t value) {
  return write_word(target, value < 0 ? "-infinity" : "infinity");
}

}  // namespace

char* write_date_text(char* target, std::int64_t days) {
  if (days >= kInfiniteDate || days <= -kInfiniteDate) return write_infinity(target, days);
  const CivilDate date = get_civil_date(days);
  return write_era(write_civil_date(target, date), date);
}

char* write_time_text(char* target, std::uint64_t microseconds) {
  const std::uint64_t seconds = microseconds / kMicrosecondsPerSecond;
  const std::uint64_t hours = seconds / 3600;
  if (hours >= 100) target = write_integer_text(target, static_cast<std::int64_t>(hours / 100));
  target = write_two_digits(target, hours % 100);
  target = write_part(write_part(target, ':', seconds / 60 % 60), ':', seconds % 60);
  const std::uint64_t fraction = microseconds % kMicrosecondsPerSecond;
  if (fraction == 0) return target;
  target = write_part(target, '.', fraction / 10000);
  target = write_two_digits(write_two_digits(target, fraction / 100 % 100), fraction % 100);
  while (target[-1] == '0') --target;
  return target;
}

char* write_timestamp_text(char* target, std::int64_t microseconds,
                           const absl::TimeZone* time_zone) {
  if (microseconds >= kInfiniteTimestamp || microseconds <= -kInfiniteTimestamp)
    return write_infinity(target, microseconds);
  const bool has_offset = time_zone != nullptr && *time_zone != absl::UTCTimeZone();
  const int offset = has_offset ? time_zone->At(absl::FromUnixMicros(microseconds)).offset : 0;
  std::int64_t days = microseconds / kMicrosecondsPerDay;
  std::int64_t time = microseconds % kMicrosecondsPerDay + offset * kMicrosecondsPerSecond;
  for (; time < 0; time += kMicrosecondsPerDay) --days;
  for (; time >= kMicrosecondsPerDay; time -= kMicrosecondsPerDay) ++days;
  const CivilDate date = get_civil_date(days);
  target = write_civil_date(target, date);
  *target++ = ' ';
  target = write_time_text(target, static_cast<std::uint64_t>(time));
  if (time_zone != nullptr) target = write_utc_offset(target, offset);
  return write_era(target, date);
}

}  // namespace fenceline
