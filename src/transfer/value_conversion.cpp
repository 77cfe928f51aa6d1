#include "transfer/value_conversion.h"

#include "transfer/csv_record.h"

namespace fenceline::transfer {
namespace {

using enum TypeId;

bool has_fraction_of_microsecond(std::string_view text) {
  constexpr std::size_t kMicrosecondDigitCount = 6;
  const std::size_t point = text.find('.', text.find(':'));
  if (point == std::string_view::npos) return false;
  std::string_view digits = text.substr(point + 1);
  digits = digits.substr(0, digits.find_first_not_of("0123456789"));
  return digits.find_first_not_of('0', kMicrosecondDigitCount) != std::string_view::npos;
}

}  // namespace

bool is_datetime_type(TypeId id) { return id == kDate || id == kTimestamp || id == kTimestampTz; }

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
  if (is_integer_type(type.id)) {
    const std::size_t end = text.find_last_not_of('0');
    if (end != std::string_view::npos && text[end] == '.') text = text.substr(0, end);
  }
  if (is_datetime_type(type.id) && has_fraction_of_microsecond(text)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow,
                      "type {} would discard the fraction of a microsecond of {:?}", type, text);
  }
  RETURN_IF_ERROR(append_parsed_text(output, type, text, options));
  if ((type.id != kDate && type.id != kTimestamp) || !text.contains(':')) return {};

  constexpr std::int64_t kMicrosecondsPerDay = 86'400'000'000;
  ASSIGN_OR_RETURN(const Value instant, parse_text({kTimestampTz}, text, FormatOptions()));
  if (std::get<std::int64_t>(instant) ==
      output.integers.back() * (type.id == kDate ? kMicrosecondsPerDay : 1))
    return {};
  return make_error(ErrorCode::kInvalidDatetimeFormat,
                    "type {} would discard the {}UTC offset of {:?}", type,
                    type.id == kDate ? "time of day or " : "", text);
}

}  // namespace fenceline::transfer
