// to_char of timestamps and intervals.

#include <absl/strings/ascii.h>

#include "schema/number_text.h"
#include "sql/dialect/functions/datetime_pattern.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum PatternField;

constexpr std::array<std::string_view, 12> kRomanMonths = {"I",   "II",   "III", "IV", "V",  "VI",
                                                           "VII", "VIII", "IX",  "X",  "XI", "XII"};

struct ZoneReading {
  int offset_seconds = 0;
  std::string_view name;
};

std::string_view get_ordinal_suffix(std::int64_t number) {
  const std::int64_t last_digits = std::abs(number) % 100;
  const std::int64_t digit = last_digits / 10 == 1 ? 0 : last_digits % 10;
  return digit == 1 ? "st" : digit == 2 ? "nd" : digit == 3 ? "rd" : "th";
}

void append_number(std::string& output, const PatternItem& item, std::int64_t number) {
  const bool is_padded = !item.omits_padding || item.field == kFraction;
  const fmt::format_int digits(std::abs(number));
  if (number < 0) output += '-';
  if (is_padded)
    output.append(std::max<std::size_t>(item.width, digits.size()) - digits.size(), '0');
  output.append(digits.data(), digits.size());
  if (item.ordinal_suffix.empty()) return;
  const std::string_view suffix = get_ordinal_suffix(number);
  output += item.ordinal_suffix == "th" ? std::string(suffix) : absl::AsciiStrToUpper(suffix);
}

void append_name(std::string& output, const PatternItem& item, std::string_view name,
                 std::size_t padded_length = 0) {
  output += item.letter_case == LetterCase::kUpper   ? absl::AsciiStrToUpper(name)
            : item.letter_case == LetterCase::kLower ? absl::AsciiStrToLower(name)
                                                     : std::string(name);
  if (!item.omits_padding && padded_length > name.size()) {
    output.append(padded_length - name.size(), ' ');
  }
}

std::int64_t shorten_year(std::int64_t year, int digit_count) {
  return digit_count == 4 ? year : year % static_cast<std::int64_t>(get_power_of_ten(digit_count));
}

std::optional<std::int64_t> get_time_number(const PatternItem& item, std::int64_t time) {
  const std::int64_t hours = time / kMicrosecondsPerHour;
  switch (item.field) {
    case kHour24:
      return hours;
    case kHour12:
      return hours % 12 == 0 ? 12 : hours % 12;
    case kMinute:
      return time / kMicrosecondsPerMinute % 60;
    case kSecond:
      return time / kMicrosecondsPerSecond % 60;
    case kSecondOfDay:
      return time / kMicrosecondsPerSecond;
    case kFraction:
      return time % kMicrosecondsPerSecond / get_power_of_ten(6 - item.width);
    default:
      return std::nullopt;
  }
}

std::int64_t get_number(const PatternItem& item, const CivilTime& civil) {
  switch (item.field) {
    case kYear:
      return shorten_year(std::abs(civil.get_period(1)), item.width);
    case kMonth:
      return civil.month;
    case kDay:
      return civil.day;
    case kCentury:
      return civil.get_period(100);
    case kQuarter:
      return (civil.month + 2) / 3;
    case kDayOfYear:
      return civil.get_day_of_year();
    case kDayOfWeek:
      return civil.get_iso_day_of_week() % 7 + 1;
    case kWeekOfYear:
      return (civil.get_day_of_year() + 6) / 7;
    case kWeekOfMonth:
      return (civil.day + 6) / 7;
    case kIsoYear:
      return shorten_year(std::abs(civil.get_iso_thursday().get_period(1)), item.width);
    case kIsoWeek:
      return civil.get_iso_week();
    case kIsoDayOfWeek:
      return civil.get_iso_day_of_week();
    case kIsoDayOfYear:
      return (civil.get_iso_week() - 1) * 7 + civil.get_iso_day_of_week();
    case kJulianDay:
      return civil.days + kJulianDayOfEpoch;
    default:
      return *get_time_number(item, civil.time_of_day);
  }
}

void append_zone_field(std::string& output, const PatternItem& item, const ZoneReading& zone) {
  const int minutes = std::abs(zone.offset_seconds) / 60;
  if (item.field != kZoneMinute) {
    output += fmt::format("{}{:0{}}", zone.offset_seconds < 0 ? '-' : '+', minutes / 60,
                          item.field == kOffset && item.omits_padding ? 1 : 2);
    if (item.field == kZoneHour || minutes % 60 == 0) return;
    output += ':';
  }
  output += fmt::format("{:02}", minutes % 60);
}

void append_item(std::string& output, const PatternItem& item, const CivilTime& civil,
                 const ZoneReading& zone) {
  constexpr std::size_t kLongestName = 9;
  if (item.width > 0) return append_number(output, item, get_number(item, civil));
  const bool is_morning = civil.time_of_day < kMicrosecondsPerDay / 2;
  switch (item.field) {
    case kEra:
      return append_name(output, item, civil.year > 0 ? "AD" : "BC");
    case kDottedEra:
      return append_name(output, item, civil.year > 0 ? "A.D." : "B.C.");
    case kMeridiem:
      return append_name(output, item, is_morning ? "AM" : "PM");
    case kDottedMeridiem:
      return append_name(output, item, is_morning ? "A.M." : "P.M.");
    case kDayName:
      return append_name(output, item, kDayNames[civil.get_iso_day_of_week() - 1], kLongestName);
    case kShortDayName:
      return append_name(output, item, kDayNames[civil.get_iso_day_of_week() - 1].substr(0, 3));
    case kMonthName:
      return append_name(output, item, kMonthNames[civil.month - 1], kLongestName);
    case kShortMonthName:
      return append_name(output, item, kMonthNames[civil.month - 1].substr(0, 3));
    case kRomanMonth:
      return append_name(output, item, kRomanMonths[civil.month - 1], 4);
    case kZoneName:
      return append_name(output, item, zone.name);
    case kOffset:
    case kZoneHour:
    case kZoneMinute:
      return append_zone_field(output, item, zone);
    case kYearWithComma: {
      const std::int64_t year = std::abs(civil.get_period(1));
      output += fmt::format("{},", year / 1000);
      return append_number(output, {.width = 3, .ordinal_suffix = item.ordinal_suffix},
                           year % 1000);
    }
    default:
      output += item.literal;
  }
}

std::optional<std::string> format_timestamp(Timestamp timestamp, const DatetimePattern& pattern,
                                            const ZoneReading& zone) {
  if (pattern.items.empty() || !timestamp.is_finite()) return std::nullopt;
  const CivilTime civil(timestamp);
  std::string output;
  for (const PatternItem& item : pattern.items) append_item(output, item, civil, zone);
  return output;
}

std::optional<std::string> format_interval(Interval interval, const DatetimePattern& pattern) {
  if (pattern.items.empty()) return std::nullopt;
  if (interval.months < 0 || interval.days < 0 || interval.microseconds < 0) {
    throw_unsupported("to_char of an interval with a negative field");
  }
  std::string output;
  for (const PatternItem& item : pattern.items) {
    std::optional<std::int64_t> number = get_time_number(item, interval.microseconds);
    if (item.field == kYear) number = shorten_year(interval.months / kMonthsPerYear, item.width);
    if (item.field == kMonth) number = interval.months % kMonthsPerYear;
    if (item.field == kDay) number = interval.days;
    if (number) {
      append_number(output, item, *number);
    } else if (item.field == kLiteral) {
      output += item.literal;
    } else if (item.field == kMeridiem) {
      append_item(output, item, CivilTime(Timestamp{interval.microseconds}), {});
    } else {
      throw_unsupported("this to_char pattern for an interval");
    }
  }
  return output;
}

/// A POSIX zone, such as `<+05:30>-05:30` or `GMT+3`, has its abbreviation before its offset.
std::string_view get_zone_abbreviation(Settings settings, std::string_view database_abbreviation) {
  const std::string_view name = settings.time_zone_name;
  if (name == settings.format_options.time_zone.name()) return database_abbreviation;
  if (name.starts_with('<')) return name.substr(1, name.find('>') - 1);
  return name.substr(0, name.find_first_of("+-0123456789"));
}

}  // namespace

void add_datetime_formatting(FunctionRegistry& registry) {
  registry.add("to_char", format_interval);
  registry.add("to_char", [](Timestamp timestamp, const DatetimePattern& pattern) {
    return format_timestamp(timestamp, pattern, {});
  });
  registry.add(
      "to_char", [](Settings settings, TimestampTz timestamp, const DatetimePattern& pattern) {
        const absl::TimeZone& time_zone = settings.format_options.time_zone;
        const Timestamp local = to_local(timestamp, time_zone);
        const auto reading = time_zone.At(absl::FromUnixMicros(timestamp.microseconds));
        return format_timestamp(
            local, pattern, {reading.offset, get_zone_abbreviation(settings, reading.zone_abbr)});
      });
}

}  // namespace fenceline::dialect
