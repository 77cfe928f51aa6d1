#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>

#include "schema/civil_date.h"
#include "schema/datetime_text.h"
#include "schema/time_zone.h"
#include "schema/value.h"

namespace fenceline {
namespace {

/// A number, or a month name if `digit_count` is 0.
struct DateField {
  std::int64_t value = 0;
  std::size_t digit_count = 0;
};

struct DateTimeFields {
  std::int64_t year = 1970;
  std::int64_t month = 1;
  std::int64_t day = 1;
  std::int64_t hour = 0;
  std::int64_t minute = 0;
  std::int64_t second = 0;
  std::int64_t microsecond = 0;
  bool is_before_common_era = false;
  std::optional<std::int64_t> utc_offset_seconds;
  std::optional<absl::TimeZone> time_zone;
  /// Set if `time_zone` is written as an abbreviation, whose meaning can depend on the date.
  std::string_view zone_abbreviation;
};

/// In 2026-01-31-10:30, a time of day may follow. As in PostgreSQL, a hyphen starts an offset only
/// if `date` starts with a digit and its separators are all slashes or all periods.
bool allows_adjacent_hyphen(std::string_view date) {
  date = absl::StripLeadingAsciiWhitespace(date);
  std::string separators(date);
  std::erase_if(separators, absl::ascii_isalnum);
  return (separators == "//" || separators == "..") && absl::ascii_isdigit(date[0]);
}

/// Reads `[date] [time] [AM|PM] [zone] [BC|AD]`.
class DateTimeParser {
 public:
  DateTimeParser(TypeId type, std::string_view text, const FormatOptions& options)
      : type_(type), text_(text), options_(options) {}

  Result<DateTimeFields> parse_fields() {
    rest_ = absl::StripAsciiWhitespace(text_);
    const bool starts_with_time = rest_.substr(0, 3).contains(':');
    has_date_ = type_ != TypeId::kTime || !starts_with_time;
    if (has_date_) RETURN_IF_ERROR(parse_date());
    if (rest_.starts_with('-') && !allows_adjacent_hyphen({text_.begin(), rest_.begin()}))
      return make_syntax_error();
    if (!absl::ConsumePrefix(&rest_, "T") && !absl::ConsumePrefix(&rest_, "t"))
      skip_separators(" ,");
    if (starts_with_digit()) {
      RETURN_IF_ERROR(parse_time());
    } else if (type_ == TypeId::kTime) {
      return make_syntax_error();
    }
    for (skip_separators(" "); !rest_.empty(); skip_separators(" "))
      RETURN_IF_ERROR(parse_suffix());
    return fields_;
  }

  std::unexpected<Error> make_range_error() const {
    return make_error(ErrorCode::kDatetimeFieldOverflow,
                      "date/time field value out of range: \"{}\"", text_);
  }

 private:
  std::unexpected<Error> make_syntax_error() const {
    return make_error(ErrorCode::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"",
                      DataType{type_}, text_);
  }

  bool starts_with_digit() const { return !rest_.empty() && rest_[0] >= '0' && rest_[0] <= '9'; }

  void skip_separators(std::string_view separators) {
    while (!rest_.empty() && separators.contains(rest_[0])) rest_.remove_prefix(1);
  }

  DateField consume_number() {
    constexpr std::int64_t kSaturatedValue = 9'999'999'999;
    DateField field;
    for (; starts_with_digit(); rest_.remove_prefix(1), ++field.digit_count) {
      field.value = std::min(field.value * 10 + (rest_[0] - '0'), kSaturatedValue);
    }
    return field;
  }

  std::optional<DateField> consume_date_field() {
    if (starts_with_digit()) return consume_number();
    const std::string_view word = rest_.substr(0, rest_.find_first_of("-/., 0123456789"));
    for (std::size_t index = 0; index < kMonthNames.size(); ++index) {
      if (absl::EqualsIgnoreCase(word, kMonthNames[index]) ||
          absl::EqualsIgnoreCase(word, kMonthNames[index].substr(0, 3)) ||
          (index == 8 && absl::EqualsIgnoreCase(word, "sept"))) {
        rest_.remove_prefix(word.size());
        return DateField{static_cast<std::int64_t>(index + 1), 0};
      }
    }
    return std::nullopt;
  }

  Status parse_date() {
    std::array<DateField, 3> date;
    for (DateField& field : date) {
      const bool is_first = &field == date.data();
      if (!is_first) skip_separators("-/., ");
      const std::optional<DateField> next = consume_date_field();
      if (!next) return make_syntax_error();
      field = *next;
      if (is_first && field.digit_count == 8) {
        date = {{{field.value / 10000, 4}, {field.value / 100 % 100, 2}, {field.value % 100, 2}}};
        break;
      }
    }
    // In PostgreSQL, three digits after the year are a day of the year, which is not supported.
    if (date[0].digit_count > 2 && date[1].digit_count == 3) return make_syntax_error();
    // Bring the fields into year, month, day order.
    if (date[0].digit_count <= 2) {
      const bool has_month_name = date[0].digit_count == 0 || date[1].digit_count == 0;
      const bool is_day_first = has_month_name ? date[1].digit_count == 0
                                               : options_.date_order == DateFieldOrder::kDayFirst;
      const bool is_order_ambiguous = !has_month_name && date[0].value != date[1].value &&
                                      std::max(date[0].value, date[1].value) <= 12;
      if (date[2].digit_count <= 2 || is_order_ambiguous) {
        return make_error(ErrorCode::kInvalidDatetimeFormat,
                          "date \"{}\" is ambiguous; write it as YYYY-MM-DD", text_);
      }
      if (!has_month_name && options_.date_order == DateFieldOrder::kYearFirst)
        return make_range_error();
      date = {date[2], date[is_day_first ? 1 : 0], date[is_day_first ? 0 : 1]};
    }
    if (date[2].digit_count == 0) return make_syntax_error();
    fields_.year = date[0].value;
    fields_.month = date[1].value;
    fields_.day = date[2].value;
    return {};
  }

  Status parse_time() {
    const DateField hour = consume_number();
    if (hour.digit_count == 6) {
      fields_.hour = hour.value / 10000;
      fields_.minute = hour.value / 100 % 100;
      fields_.second = hour.value % 100;
    } else {
      if (!absl::ConsumePrefix(&rest_, ":") || !starts_with_digit()) return make_syntax_error();
      fields_.hour = hour.value;
      fields_.minute = consume_number().value;
      if (!absl::ConsumePrefix(&rest_, ":")) return {};
      if (!starts_with_digit()) return make_syntax_error();
      fields_.second = consume_number().value;
    }
    if (rest_.starts_with('.')) {
      const std::string_view fraction = rest_.substr(0, rest_.find_first_not_of("0123456789", 1));
      double seconds = 0;
      std::from_chars(fraction.data(), fraction.data() + fraction.size(), seconds);
      fields_.microsecond = std::llrint(seconds * kMicrosecondsPerSecond);
      rest_.remove_prefix(fraction.size());
    }
    return {};
  }

  Status parse_utc_offset() {
    const int sign = rest_[0] == '-' ? -1 : 1;
    rest_.remove_prefix(1);
    const DateField first = consume_number();
    if (first.digit_count == 0) return make_syntax_error();
    std::array<std::int64_t, 3> parts = {first.value, 0, 0};
    if (first.digit_count > 2) parts = {first.value / 100, first.value % 100, 0};
    for (std::size_t i = 1; i < parts.size() && absl::ConsumePrefix(&rest_, ":"); ++i) {
      parts[i] = consume_number().value;
    }
    if (parts[0] > 15 || parts[1] > 59 || parts[2] > 59) return make_range_error();
    fields_.utc_offset_seconds = sign * (parts[0] * 3600 + parts[1] * 60 + parts[2]);
    return {};
  }

  Status parse_suffix() {
    const bool has_zone = fields_.utc_offset_seconds || fields_.time_zone;
    if (!has_zone && (rest_[0] == '+' || rest_[0] == '-')) return parse_utc_offset();
    const std::string_view word = rest_.substr(0, rest_.find(' '));
    rest_.remove_prefix(word.size());
    const auto matches = [&](std::string_view name) { return absl::EqualsIgnoreCase(word, name); };
    if (matches("am") || matches("pm")) {
      if (fields_.hour > 12) return make_range_error();
      fields_.hour = fields_.hour % 12 + (matches("pm") ? 12 : 0);
    } else if (matches("bc") || matches("ad")) {
      fields_.is_before_common_era = matches("bc");
    } else if (has_zone) {
      return make_syntax_error();
    } else {
      fields_.time_zone = find_time_zone_abbreviation(word, options_);
      if (fields_.time_zone) fields_.zone_abbreviation = word;
      if (!fields_.time_zone) fields_.time_zone = find_time_zone(word);
      if (!fields_.time_zone) return make_syntax_error();
      // The offset of a zone with transitions depends on the date.
      absl::TimeZone::CivilTransition transition;
      if (!has_date_ && fields_.time_zone->NextTransition(absl::InfinitePast(), &transition))
        return make_syntax_error();
    }
    return {};
  }

  TypeId type_;
  std::string_view text_;
  const FormatOptions& options_;
  std::string_view rest_;
  DateTimeFields fields_;
  bool has_date_ = false;
};

/// Returns whether `text` starts with `pattern`, in which `0` stands for any digit.
bool starts_with_pattern(std::string_view text, std::string_view pattern) {
  if (text.size() < pattern.size()) return false;
  bool matches = true;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    matches &= pattern[index] == '0' ? text[index] >= '0' && text[index] <= '9'
                                     : text[index] == pattern[index];
  }
  return matches;
}

/// The common case of `DateTimeParser`: `YYYY-MM-DD[ HH:MM:SS[.FFFFFF][+00]]`.
/// Returns false for any other text.
bool parse_iso_fields(std::string_view text, DateTimeFields& fields) {
  constexpr std::string_view kDatePattern = "0000-00-00";
  constexpr std::string_view kTimePattern = " 00:00:00";
  const auto get_digit_pair = [&](std::size_t index) {
    return (text[index] - '0') * 10 + (text[index + 1] - '0');
  };
  if (!starts_with_pattern(text, kDatePattern)) return false;
  fields.year = get_digit_pair(0) * 100 + get_digit_pair(2);
  fields.month = get_digit_pair(5);
  fields.day = get_digit_pair(8);
  text.remove_prefix(kDatePattern.size());
  if (!starts_with_pattern(text, kTimePattern)) return text.empty();
  fields.hour = get_digit_pair(1);
  fields.minute = get_digit_pair(4);
  fields.second = get_digit_pair(7);
  text.remove_prefix(kTimePattern.size());
  if (absl::ConsumePrefix(&text, ".")) {
    for (std::int64_t unit = kMicrosecondsPerSecond / 10;
         unit > 0 && starts_with_pattern(text, "0"); unit /= 10, text.remove_prefix(1)) {
      fields.microsecond += (text[0] - '0') * unit;
    }
  }
  if (text == "+00") fields.utc_offset_seconds = 0;
  return text.empty() || fields.utc_offset_seconds;
}

std::optional<std::int64_t> get_days_since_epoch(const DateTimeFields& fields) {
  const std::int64_t year = fields.is_before_common_era ? 1 - fields.year : fields.year;
  if (fields.year == 0 || !is_valid_date(year, fields.month, fields.day)) return std::nullopt;
  const std::int64_t days = count_days(year, fields.month, fields.day);
  // West of UTC, the minimum instant is on the day before the minimum date.
  if (days < kMinimumDate - 1 || days >= kDateLimit) return std::nullopt;
  return days;
}

std::optional<std::int64_t> get_time_of_day(const DateTimeFields& fields) {
  if (fields.hour > 24 || fields.minute > 59 || fields.second > 60) return std::nullopt;
  const std::int64_t time = fields.hour * kMicrosecondsPerHour +
                            fields.minute * kMicrosecondsPerMinute +
                            fields.second * kMicrosecondsPerSecond + fields.microsecond;
  if (time > kMicrosecondsPerDay) return std::nullopt;
  return time;
}

/// Returns nothing if `text` is no special value.
std::optional<Result<std::int64_t>> parse_special_value(TypeId type, std::string_view text) {
  if (type == TypeId::kTime || text.empty() || (text[0] >= '0' && text[0] <= '9')) {
    return std::nullopt;
  }
  const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
  const std::int64_t infinity = type == TypeId::kDate ? kInfiniteDate : kInfiniteTimestamp;
  if (word == "infinity" || word == "+infinity") return infinity;
  if (word == "-infinity") return -infinity;
  if (word == "epoch") return 0;
  if (word == "now" || word == "today" || word == "tomorrow" || word == "yesterday") {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "date/time value \"{}\" is not supported; use now() or current_date", text);
  }
  return std::nullopt;
}

}  // namespace

Result<std::int64_t> parse_datetime(TypeId type, std::string_view text,
                                    const FormatOptions& options) {
  if (auto special = parse_special_value(type, text)) return *std::move(special);
  DateTimeParser parser(type, text, options);
  DateTimeFields fields;
  if (type == TypeId::kTime || !parse_iso_fields(text, fields)) {
    ASSIGN_OR_RETURN(fields, parser.parse_fields());
  }
  const std::optional<std::int64_t> days = get_days_since_epoch(fields);
  const std::optional<std::int64_t> time = get_time_of_day(fields);
  if (!days || !time || (*days < kMinimumDate && type != TypeId::kTimestampTz))
    return parser.make_range_error();
  if (type == TypeId::kDate) return *days;
  if (type == TypeId::kTime) return *time;

  if (*days > kTimestampLimit / kMicrosecondsPerDay) return parser.make_range_error();
  std::int64_t timestamp = *days * kMicrosecondsPerDay + *time;
  if (type == TypeId::kTimestampTz) {
    if (!fields.zone_abbreviation.empty()) {
      fields.time_zone = find_time_zone_abbreviation(fields.zone_abbreviation, options,
                                                     ZoneInstant{timestamp, true});
    }
    timestamp = fields.utc_offset_seconds
                    ? timestamp - *fields.utc_offset_seconds * kMicrosecondsPerSecond
                    : convert_local_to_utc(timestamp, fields.time_zone.value_or(options.time_zone));
  }
  if (timestamp < kMinimumTimestamp || timestamp >= kTimestampLimit) {
    return parser.make_range_error();
  }
  return timestamp;
}

std::int64_t convert_local_to_utc(std::int64_t microseconds, const absl::TimeZone& time_zone) {
  if (time_zone == absl::UTCTimeZone()) return microseconds;
  const absl::TimeZone::CivilInfo local =
      absl::UTCTimeZone().At(absl::FromUnixMicros(microseconds));
  const absl::TimeZone::TimeInfo readings = time_zone.At(local.cs);
  return absl::ToUnixMicros(std::max(readings.pre, readings.post) + local.subsecond);
}

}  // namespace fenceline
