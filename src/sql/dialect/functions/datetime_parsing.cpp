// to_date and to_timestamp with a template.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <map>

#include "common/utf8.h"
#include "schema/number_text.h"
#include "sql/dialect/functions/datetime_pattern.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum PatternField;

bool is_separator(char character) {
  return absl::ascii_ispunct(character) || absl::ascii_isspace(character);
}

/// Reads the fields of one input text.
class FieldReader {
 public:
  FieldReader(std::string_view text, const DatetimePattern& pattern) : text_(text), rest_(text) {
    const std::vector<PatternItem>& items = pattern.items;
    for (std::size_t index = 0; index < items.size() && !rest_.empty(); ++index) {
      const PatternItem& item = items[index];
      if (index == 0 || item.field != kLiteral) skip_spaces();
      if (item.field == kLiteral) {
        skip_literal(item);
        continue;
      }
      read_field(item, index + 1 < items.size() ? &items[index + 1] : nullptr);
      spare_space_count_ = 0;
      skip_spaces();
    }
  }

  Date get_date() const {
    // A field that is zero counts as absent.
    const auto get_or_one = [&](PatternField field) { return get(field) == 0 ? 1 : get(field); };
    const std::int32_t year = get(kYear) == 0 ? -1 : get(kEra) == 0 ? get(kYear) : -get(kYear);
    return make_date_from_fields(year, get_or_one(kMonth), get_or_one(kDay));
  }

  std::int64_t get_time() const {
    std::int64_t hour = get(kHour24);
    if (is_twelve_hour_clock_) {
      if (hour < 1 || hour > 12) throw_format_error("the hour is invalid for the 12-hour clock");
      hour = hour % 12 + 12 * get(kMeridiem);
    }
    if (hour < 0 || hour >= 24 || get(kMinute) < 0 || get(kMinute) >= 60 || get(kSecond) < 0 ||
        get(kSecond) >= 60 || get(kFraction) < 0 || get(kFraction) >= kMicrosecondsPerSecond) {
      throw_range_error();
    }
    return hour * kMicrosecondsPerHour + get(kMinute) * kMicrosecondsPerMinute +
           get(kSecond) * kMicrosecondsPerSecond + get(kFraction);
  }

 private:
  std::int32_t get(PatternField field) const {
    return fields_.contains(field) ? fields_.at(field) : 0;
  }

  void set(PatternField field, std::int32_t value) {
    if (get(field) != 0 && get(field) != value)
      throw_format_error("a field has conflicting values");
    fields_[field] = value;
  }

  [[noreturn]] void throw_format_error(std::string_view cause) const {
    throw_error(ErrorCode::kInvalidDatetimeFormat, "\"{}\" does not match the format: {}", text_,
                cause);
  }

  [[noreturn]] void throw_range_error() const {
    throw_error(ErrorCode::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                text_);
  }

  void skip_spaces() {
    for (; !rest_.empty() && absl::ascii_isspace(rest_[0]); rest_.remove_prefix(1)) {
      ++spare_space_count_;
    }
  }

  /// A separator skips any one separator. Other text skips any one character, unless a skipped
  /// space stands for it.
  void skip_literal(const PatternItem& item) {
    if (!item.is_quoted && is_separator(item.literal[0])) {
      if (!rest_.empty() && is_separator(rest_[0])) {
        rest_.remove_prefix(1);
      } else {
        --spare_space_count_;
      }
    } else if (spare_space_count_ > 0) {
      --spare_space_count_;
    } else {
      take_character(rest_);
    }
  }

  std::int32_t read_name(std::span<const std::string_view> names, std::size_t length) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      const std::string_view name = names[index].substr(0, length);
      if (!absl::StartsWithIgnoreCase(rest_, name)) continue;
      rest_.remove_prefix(name.size());
      return static_cast<std::int32_t>(index);
    }
    throw_format_error("a name is invalid");
  }

  /// Returns the number and its length. Only a field that a number follows has a fixed width.
  std::pair<std::int32_t, int> read_number(const PatternItem& item, const PatternItem* next) {
    const bool is_number_next =
        next != nullptr &&
        (next->field == kLiteral ? absl::ascii_isdigit(next->literal[0]) : next->width > 0);
    const bool has_fixed_width =
        is_number_next && !item.omits_padding && item.ordinal_suffix.empty();
    const std::string_view text = has_fixed_width ? rest_.substr(0, item.width) : rest_;
    const char* begin = text.data() + (text.starts_with('+') ? 1 : 0);
    std::int32_t value = 0;
    const auto [end, error] = std::from_chars(begin, text.data() + text.size(), value);
    const auto length = static_cast<int>(end - text.data());
    if (error == std::errc::result_out_of_range) throw_range_error();
    if (error != std::errc() || (has_fixed_width && length < item.width)) {
      throw_format_error(fmt::format("a number of {} digits is expected", item.width));
    }
    rest_.remove_prefix(length);
    rest_.remove_prefix(get_prefix(rest_, std::ssize(item.ordinal_suffix)).size());
    return {value, length};
  }

  void read_year(const PatternItem& item, const PatternItem* next) {
    auto [year, length] = read_number(item, next);
    // A short year is the one nearest to 2020.
    if (item.width < 4 && length < 4 && year < 1000) {
      year += year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
    }
    set(kYear, year);
  }

  void read_field(const PatternItem& item, const PatternItem* next) {
    static constexpr std::array<std::string_view, 2> kMeridiems = {"AM", "PM"};
    static constexpr std::array<std::string_view, 2> kEras = {"AD", "BC"};
    constexpr std::size_t kWholeName = std::string_view::npos;
    is_twelve_hour_clock_ |= item.field == kHour12 || item.field == kMeridiem;
    switch (item.field) {
      case kYear:
        return read_year(item, next);
      case kMonthName:
      case kShortMonthName:
        return set(kMonth, 1 + read_name(kMonthNames, item.field == kMonthName ? kWholeName : 3));
      case kDayName:
      case kShortDayName:
        return set(kDayName, read_name(kDayNames, item.field == kDayName ? kWholeName : 3));
      case kMeridiem:
        return set(kMeridiem, read_name(kMeridiems, kWholeName));
      case kEra:
        return set(kEra, read_name(kEras, kWholeName));
      case kHour12:
        return set(kHour24, read_number(item, next).first);
      case kMonth:
      case kDay:
      case kHour24:
      case kMinute:
      case kSecond:
        return set(item.field, read_number(item, next).first);
      case kFraction: {
        const auto [value, length] = read_number(item, next);
        if (length > item.width) throw_unsupported("a fraction with more digits than its pattern");
        return set(kFraction, static_cast<std::int32_t>(value * get_power_of_ten(6 - length)));
      }
      default:
        throw_unsupported("this to_date or to_timestamp pattern");
    }
  }

  std::string_view text_;
  std::string_view rest_;
  std::map<PatternField, std::int32_t> fields_;
  int spare_space_count_ = 0;
  bool is_twelve_hour_clock_ = false;
};

}  // namespace

void add_datetime_parsing(FunctionRegistry& registry) {
  registry.add("to_date", [](std::string_view text, const DatetimePattern& pattern) {
    const FieldReader fields(text, pattern);
    fields.get_time();
    return fields.get_date();
  });
  registry.add("to_timestamp",
               [](Settings settings, std::string_view text, const DatetimePattern& pattern) {
                 const FieldReader fields(text, pattern);
                 const Int128 time = fields.get_time();
                 return to_utc(make_timestamp(time + to_timestamp(fields.get_date()).microseconds),
                               settings.format_options.time_zone);
               });
}

}  // namespace fenceline::dialect
