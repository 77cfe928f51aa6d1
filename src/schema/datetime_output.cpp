#include <array>
#include <cstdlib>

#include "schema/civil_date.h"
#include "schema/datetime_text.h"
#include "schema/number_text.h"

namespace fenceline {
namespace {

void store_two_digits(char* target, std::uint64_t value) {
  target[0] = static_cast<char>('0' + value / 10);
  target[1] = static_cast<char>('0' + value % 10);
}

void append_two_digits(std::string& output, std::uint64_t value) {
  std::array<char, 2> text;
  store_two_digits(text.data(), value);
  output.append(text.data(), text.size());
}

/// Appends YYYY-MM-DD, and returns the era suffix.
std::string_view append_civil_date(std::string& output, std::int64_t days) {
  const CivilDate date = get_civil_date(days);
  const auto year = static_cast<std::uint64_t>(date.year > 0 ? date.year : 1 - date.year);
  if (year >= 10000) append_integer_text(output, static_cast<std::int64_t>(year / 10000));
  std::array<char, 10> text = {0, 0, 0, 0, '-', 0, 0, '-'};
  store_two_digits(&text[0], year / 100 % 100);
  store_two_digits(&text[2], year % 100);
  store_two_digits(&text[5], date.month);
  store_two_digits(&text[8], date.day);
  output.append(text.data(), text.size());
  return date.year > 0 ? "" : " BC";
}

void append_utc_offset(std::string& output, int offset_seconds) {
  output.push_back(offset_seconds < 0 ? '-' : '+');
  const auto seconds = static_cast<std::uint64_t>(std::abs(offset_seconds));
  append_two_digits(output, seconds / 3600);
  if (seconds % 3600 != 0) append_two_digits(output += ':', seconds / 60 % 60);
  if (seconds % 60 != 0) append_two_digits(output += ':', seconds % 60);
}

bool append_infinity(std::string& output, std::int64_t value, std::int64_t infinity) {
  if (value < infinity && value > -infinity) [[likely]]
    return false;
  output += value < 0 ? "-infinity" : "infinity";
  return true;
}

}  // namespace

void append_date_text(std::string& output, std::int64_t days) {
  if (append_infinity(output, days, kInfiniteDate)) return;
  const std::string_view era = append_civil_date(output, days);
  if (!era.empty()) output += era;
}

void append_time_text(std::string& output, std::uint64_t microseconds) {
  const std::uint64_t seconds = microseconds / kMicrosecondsPerSecond;
  const std::uint64_t hours = seconds / 3600;
  if (hours >= 100) append_integer_text(output, static_cast<std::int64_t>(hours / 100));
  const std::uint64_t fraction = microseconds % kMicrosecondsPerSecond;
  std::array<char, 15> text = {0, 0, ':', 0, 0, ':', 0, 0, '.'};
  store_two_digits(&text[0], hours % 100);
  store_two_digits(&text[3], seconds / 60 % 60);
  store_two_digits(&text[6], seconds % 60);
  std::size_t length = 8;
  if (fraction != 0) {
    store_two_digits(&text[9], fraction / 10000);
    store_two_digits(&text[11], fraction / 100 % 100);
    store_two_digits(&text[13], fraction % 100);
    length = std::string_view(text).find_last_not_of('0') + 1;
  }
  output.append(text.data(), length);
}

void append_timestamp_text(std::string& output, std::int64_t microseconds,
                           const absl::TimeZone* time_zone) {
  if (append_infinity(output, microseconds, kInfiniteTimestamp)) return;
  const bool has_offset = time_zone != nullptr && *time_zone != absl::UTCTimeZone();
  const int offset = has_offset ? time_zone->At(absl::FromUnixMicros(microseconds)).offset : 0;
  std::int64_t days = microseconds / kMicrosecondsPerDay;
  std::int64_t time = microseconds % kMicrosecondsPerDay + offset * kMicrosecondsPerSecond;
  for (; time < 0; time += kMicrosecondsPerDay) --days;
  for (; time >= kMicrosecondsPerDay; time -= kMicrosecondsPerDay) ++days;
  const std::string_view era = append_civil_date(output, days);
  append_time_text(output += ' ', static_cast<std::uint64_t>(time));
  if (time_zone != nullptr) append_utc_offset(output, offset);
  if (!era.empty()) output += era;
}

}  // namespace fenceline
