#include "transfer/value_conversion.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "schema/array_text.h"
#include "schema/datetime_text.h"
#include "transfer/csv_notation.h"
#include "transfer/csv_record.h"

namespace fenceline::transfer {
namespace {

using enum TypeId;

/// `suffix` follows a number in the text of an interval. Longer units are multiples of a day.
std::int64_t get_unit_microseconds(std::string_view suffix) {
  const std::string unit = absl::AsciiStrToLower(absl::StripLeadingAsciiWhitespace(suffix));
  if (unit.starts_with('u') || unit.starts_with("micro")) return 1;
  if (unit.starts_with("ms") || unit.starts_with("millis")) return 1000;
  if (unit.starts_with('h')) return kMicrosecondsPerHour;
  if (unit.starts_with('m') && !unit.starts_with("mon")) return kMicrosecondsPerMinute;
  return unit.find_first_of("cdmwy") == 0 ? kMicrosecondsPerDay : kMicrosecondsPerSecond;
}

bool has_fraction_of_microsecond(TypeId id, std::string_view text) {
  for (std::size_t point = 0; (point = text.find('.')) != std::string_view::npos;) {
    text.remove_prefix(point + 1);
    const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
    const std::int64_t unit = id == kInterval ? get_unit_microseconds(text.substr(digits.size()))
                                              : kMicrosecondsPerSecond;
    // Multiplies the fraction by `unit`, from its last digit on.
    std::int64_t carry = 0;
    for (const char digit : digits | std::views::reverse) {
      carry += (digit - '0') * unit;
      if (carry % 10 != 0) return true;
      carry /= 10;
    }
  }
  return false;
}

/// `text` is valid input for type `id`. Excludes YYYY-MM-DD, HH:MM:SS and words such as `infinity`.
bool may_have_time_or_offset(TypeId id, std::string_view text) {
  if (id == kTime && text.find_first_not_of("0123456789:.") == std::string_view::npos) return false;
  if (id != kTime && text.find_first_not_of("0123456789-") == std::string_view::npos)
    return std::ranges::count(text, '-') != 2;
  return text.find_first_of("0123456789") != std::string_view::npos;
}

/// Fails if type `id` drops a part of `text`, which is valid input for it.
Status check_discarded_parts(TypeId id, std::string_view text, const FormatOptions& options) {
  const DataType type{id};
  if (has_fraction_of_microsecond(id, text)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow,
                      "type {} would discard the fraction of a microsecond of {:?}", type, text);
  }
  if (id == kTimestampTz || id == kInterval || !may_have_time_or_offset(id, text)) return {};

  const bool lacks_date = id == kTime && !parse_datetime(kTimestamp, text, options);
  const std::string dated_text = fmt::format("{}{}", lacks_date ? "2000-01-01 " : "", text);
  ASSIGN_OR_RETURN(const std::int64_t local_time, parse_datetime(kTimestamp, dated_text, options));
  Int128 stored_time = local_time;
  if (id == kDate) {
    ASSIGN_OR_RETURN(const std::int64_t days, parse_datetime(kDate, text, options));
    stored_time = Int128{days} * kMicrosecondsPerDay;
  }
  const auto check_instant = [&](const absl::TimeZone& time_zone) -> Status {
    ASSIGN_OR_RETURN(const std::int64_t instant,
                     parse_datetime(kTimestampTz, dated_text, {time_zone}));
    if (stored_time == local_time && instant == convert_local_to_utc(local_time, time_zone))
      return {};
    return make_error(ErrorCode::kInvalidDatetimeFormat,
                      "type {} would discard the {}UTC offset of {:?}", type,
                      id == kDate ? "time of day or " : "", text);
  };
  if (options.time_zone != absl::UTCTimeZone()) RETURN_IF_ERROR(check_instant(options.time_zone));
  return check_instant(absl::UTCTimeZone());
}

}  // namespace

bool is_datetime_type(TypeId id) { return id == kDate || id == kTimestamp || id == kTimestampTz; }

bool is_string_type(TypeId id) {
  return is_text_type(id) || id == kBpchar || id == kEnum || id == kBytea;
}

Status append_null_value(ColumnVector& output, const TableColumn& column) {
  if (!column.is_nullable)
    return make_error(ErrorCode::kNotNullViolation, "no value for a NOT NULL column");
  output.append_null();
  return {};
}

std::unexpected<Error> make_ambiguous_null_error(std::string_view text) {
  return make_error(
      ErrorCode::kDataException,
      "{0} may be NULL or text; pass {1}--null '{0}' or, for text, --null ''", text,
      text == kEscapedNull ? "--escape backslash for a file of MariaDB or MySQL, " : "");
}

Status append_text_value(ColumnVector& output, const DataType& type, std::string_view text,
                         const FormatOptions& options) {
  if (is_integer_type(get_scalar_id(type))) {
    const std::size_t end = text.find_last_not_of('0');
    if (end != std::string_view::npos && text[end] == '.') text = text.substr(0, end);
  }
  const TypeId id = type.id;
  RETURN_IF_ERROR(append_parsed_text(output, type, text, options));
  if (!is_datetime_type(id) && id != kTime && id != kInterval) return {};
  if (!type.is_array) return check_discarded_parts(id, text, options);
  ASSIGN_OR_RETURN(const std::vector<ArrayElement> elements, split_array_text(text));
  for (const ArrayElement& element : elements) {
    if (element) RETURN_IF_ERROR(check_discarded_parts(id, *element, options));
  }
  return {};
}

bool is_valid_in_any_notation(const DataType& type, std::string_view text) {
  const auto is_valid = [&](const std::optional<std::string>& normalized) {
    ColumnVector values(type.get_physical_type());
    return normalized && append_text_value(values, type, *normalized, {});
  };
  if (is_number_type(get_scalar_id(type))) {
    return is_valid(normalize_number(text, DecimalSeparator::kPoint)) ||
           is_valid(normalize_number(text, DecimalSeparator::kComma));
  }
  if (is_datetime_type(get_scalar_id(type))) {
    return is_valid(normalize_date(text, DateOrder::kDayFirst)) ||
           is_valid(normalize_date(text, DateOrder::kMonthFirst));
  }
  return is_valid(std::string(text));
}

bool is_prose_for_type(const DataType& type, std::string_view text) {
  constexpr int kCurrencyCodeSize = 3;
  text = absl::StripAsciiWhitespace(text);
  if (text.empty() || text == "NULL" || text == "NA" || text == kEscapedNull) return false;
  const auto letter_count = std::ranges::count_if(text, [](char character) {
    return absl::ascii_isalpha(character) || !absl::ascii_isascii(character);
  });
  return (letter_count > kCurrencyCodeSize || std::ranges::none_of(text, absl::ascii_isdigit)) &&
         !is_valid_in_any_notation(type, text);
}

}  // namespace fenceline::transfer
