#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect/functions/pattern_traits.h"

/// The templates of to_char, to_date and to_timestamp.
namespace fenceline::dialect {

inline constexpr std::array<std::string_view, 7> kDayNames = {
    "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"};

// clang-format off
enum class PatternField : std::uint8_t {
  kLiteral, kEra, kDottedEra, kMeridiem, kDottedMeridiem, kCentury, kDayName, kShortDayName,
  kDayOfYear, kDay, kDayOfWeek, kFraction, kHour24, kHour12, kIsoDayOfYear, kIsoDayOfWeek, kIsoWeek,
  kIsoYear, kJulianDay, kMinute, kMonth, kMonthName, kShortMonthName, kOffset, kQuarter, kRomanMonth,
  kSecondOfDay, kSecond, kZoneHour, kZoneMinute, kZoneName, kWeekOfYear, kWeekOfMonth,
  kYearWithComma, kYear, kFixedFormat,
};
// clang-format on

enum class LetterCase : std::uint8_t { kUpper, kLower, kCapitalized };

struct PatternItem {
  PatternField field = PatternField::kLiteral;
  /// The number of digits; 0 for a field that is text.
  int width = 0;
  LetterCase letter_case = LetterCase::kUpper;
  /// The FM prefix.
  bool omits_padding = false;
  /// "TH", "th" or empty.
  std::string_view ordinal_suffix;
  /// One character, for kLiteral.
  std::string_view literal;
  bool is_quoted = false;
};

/// Refers to the text from which it was parsed.
struct DatetimePattern {
  std::vector<PatternItem> items;
};

DatetimePattern parse_datetime_pattern(std::string_view text);

template <>
struct SqlTraits<DatetimePattern> : PatternTraits<DatetimePattern, parse_datetime_pattern> {};

}  // namespace fenceline::dialect
