#include "sql/dialect/functions/datetime_pattern.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "common/utf8.h"

namespace fenceline::dialect {
namespace {

using enum PatternField;

struct Keyword {
  std::string_view text;
  PatternField field;
  int width = 0;
};

// clang-format off
/// A keyword precedes its prefixes.
constexpr auto kKeywords = std::to_array<Keyword>({
    {"A.D.", kDottedEra}, {"A.M.", kDottedMeridiem}, {"AD", kEra}, {"AM", kMeridiem},
    {"B.C.", kDottedEra}, {"BC", kEra}, {"CC", kCentury, 2}, {"DAY", kDayName},
    {"DDD", kDayOfYear, 3}, {"DD", kDay, 2}, {"DY", kShortDayName}, {"D", kDayOfWeek, 1},
    {"FF1", kFraction, 1}, {"FF2", kFraction, 2}, {"FF3", kFraction, 3}, {"FF4", kFraction, 4},
    {"FF5", kFraction, 5}, {"FF6", kFraction, 6}, {"FX", kFixedFormat}, {"HH24", kHour24, 2},
    {"HH12", kHour12, 2}, {"HH", kHour12, 2}, {"IDDD", kIsoDayOfYear, 3}, {"ID", kIsoDayOfWeek, 1},
    {"IW", kIsoWeek, 2}, {"IYYY", kIsoYear, 4}, {"IYY", kIsoYear, 3}, {"IY", kIsoYear, 2},
    {"I", kIsoYear, 1}, {"J", kJulianDay, 1}, {"MI", kMinute, 2}, {"MM", kMonth, 2},
    {"MONTH", kMonthName}, {"MON", kShortMonthName}, {"MS", kFraction, 3}, {"OF", kOffset},
    {"P.M.", kDottedMeridiem}, {"PM", kMeridiem}, {"Q", kQuarter, 1}, {"RM", kRomanMonth},
    {"SSSSS", kSecondOfDay, 1}, {"SSSS", kSecondOfDay, 1}, {"SS", kSecond, 2}, {"TZH", kZoneHour},
    {"TZM", kZoneMinute}, {"TZ", kZoneName}, {"US", kFraction, 6}, {"WW", kWeekOfYear, 2},
    {"W", kWeekOfMonth, 1}, {"Y,YYY", kYearWithComma}, {"YYYY", kYear, 4}, {"YYY", kYear, 3},
    {"YY", kYear, 2}, {"Y", kYear, 1},
});
// clang-format on

bool consume_either_case(std::string_view& text, std::string_view upper_case) {
  return absl::ConsumePrefix(&text, upper_case) ||
         absl::ConsumePrefix(&text, absl::AsciiStrToLower(upper_case));
}

std::optional<LetterCase> match_keyword(std::string_view text, const Keyword& keyword) {
  if (!absl::StartsWithIgnoreCase(text, keyword.text)) return std::nullopt;
  if (text.starts_with(keyword.text)) return LetterCase::kUpper;
  const std::string lower_case = absl::AsciiStrToLower(keyword.text);
  if (text.starts_with(lower_case)) return LetterCase::kLower;
  const bool is_name = keyword.field == kDayName || keyword.field == kShortDayName ||
                       keyword.field == kMonthName || keyword.field == kShortMonthName;
  if (is_name && text.substr(1).starts_with(lower_case.substr(1))) return LetterCase::kCapitalized;
  return std::nullopt;
}

bool consume_field(std::string_view& text, PatternItem& item) {
  for (const Keyword& keyword : kKeywords) {
    const std::optional<LetterCase> letter_case = match_keyword(text, keyword);
    if (!letter_case) continue;
    text.remove_prefix(keyword.text.size());
    item.field = keyword.field;
    item.width = keyword.width;
    item.letter_case = *letter_case;
    if (text.starts_with("TH") || text.starts_with("th")) item.ordinal_suffix = text.substr(0, 2);
    if (!consume_either_case(text, "TH")) absl::ConsumePrefix(&text, "SP");
    return true;
  }
  return false;
}

}  // namespace

DatetimePattern parse_datetime_pattern(std::string_view text) {
  DatetimePattern pattern;
  while (!text.empty()) {
    check_result_length(pattern.items.size() * sizeof(PatternItem));
    PatternItem item{.omits_padding = consume_either_case(text, "FM")};
    // TM asks for the names of the locale, which are English, without padding.
    const bool is_localized = !item.omits_padding && consume_either_case(text, "TM");
    if (consume_field(text, item)) {
      item.omits_padding |= is_localized && (item.field == kDayName || item.field == kMonthName);
      pattern.items.push_back(item);
    } else if (absl::ConsumePrefix(&text, "\"")) {
      while (!text.empty() && !absl::ConsumePrefix(&text, "\"")) {
        if (text.size() > 1) absl::ConsumePrefix(&text, "\\");
        pattern.items.push_back({.literal = take_character(text), .is_quoted = true});
      }
    } else if (!text.empty()) {
      if (text.starts_with("\\\"")) text.remove_prefix(1);
      pattern.items.push_back({.literal = take_character(text)});
    }
  }
  return pattern;
}

}  // namespace fenceline::dialect
