#include "transfer/value_conversion.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "schema/datetime_text.h"
#include "transfer/csv_notation.h"
#include "transfer/csv_record.h"

namespace fenceline::transfer {
namespace {

using enum TypeId;

bool has_fraction_of_microsecond(std::string_view text) {
  constexpr std::size_t kMicrosecondDigitCount = 6;
  const std::size_t point = text.rfind('.');
  if (point == std::string_view::npos) return false;
  std::string_view digits = text.substr(point + 1);
  digits = digits.substr(0, digits.find_first_not_of("0123456789"));
  return digits.find_first_not_of('0', kMicrosecondDigitCount) != std::string_view::npos;
}

/// `text` is valid input for a date. Excludes YYYY-MM-DD and words such as `infinity`.
bool may_have_time_or_offset(std::string_view text) {
  if (text.find_first_not_of("0123456789-") == std::string_view::npos)
    return std::ranges::count(text, '-') != 2;
  return text.find_first_of("0123456789") != std::string_view::npos;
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
  if ((is_datetime_type(get_scalar_id(type)) || type == DataType{kTime}) &&
      has_fraction_of_microsecond(text)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow,
                      "type {} would discard the fraction of a microsecond of {:?}", type, text);
  }
  RETURN_IF_ERROR(append_parsed_text(output, type, text, options));
  if ((get_scalar_id(type) != kDate && get_scalar_id(type) != kTimestamp) ||
      !may_have_time_or_offset(text))
    return {};

  const Int128 local_time =
      Int128{output.integers.back()} * (get_scalar_id(type) == kDate ? kMicrosecondsPerDay : 1);
  ASSIGN_OR_RETURN(const std::int64_t written_time, parse_datetime(kTimestamp, text, options));
  const auto check_instant = [&](const absl::TimeZone& time_zone) -> Status {
    ASSIGN_OR_RETURN(const std::int64_t instant, parse_datetime(kTimestampTz, text, {time_zone}));
    if (written_time == local_time &&
        instant == convert_local_to_utc(static_cast<std::int64_t>(local_time), time_zone))
      return {};
    return make_error(ErrorCode::kInvalidDatetimeFormat,
                      "type {} would discard the {}UTC offset of {:?}", type,
                      get_scalar_id(type) == kDate ? "time of day or " : "", text);
  };
  if (options.time_zone != absl::UTCTimeZone()) RETURN_IF_ERROR(check_instant(options.time_zone));
  return check_instant(absl::UTCTimeZone());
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
