#include "transfer/value_conversion.h"

namespace fenceline::transfer {

using enum TypeId;

bool is_datetime_type(TypeId id) { return id == kDate || id == kTimestamp || id == kTimestampTz; }

Status append_null_value(ColumnVector& output, const TableColumn& column) {
  if (!column.is_nullable)
    return make_error(ErrorCode::kNotNullViolation, "no value for a NOT NULL column");
  output.append_null();
  return {};
}

Status append_text_value(ColumnVector& output, const DataType& type, std::string_view text,
                         const FormatOptions& options) {
  if (is_integer_type(type.id)) {
    const std::size_t end = text.find_last_not_of('0');
    if (end != std::string_view::npos && text[end] == '.') text = text.substr(0, end);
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
