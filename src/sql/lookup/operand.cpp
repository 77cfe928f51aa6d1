#include "sql/lookup/operand.h"

#include <absl/strings/numbers.h>

#include <utility>

#include "schema/array_text.h"
#include "schema/datetime_text.h"
#include "schema/number_text.h"

namespace fenceline::lookup {
namespace {

/// Whether a cast from `source` to `target` changes no value and cannot fail.
bool is_widening_cast(const DataType& source, const DataType& target) {
  if (source.is_array != target.is_array) return false;
  if (is_integer_type(source.id) && is_integer_type(target.id)) {
    return describe_type(source.id).size <= describe_type(target.id).size;
  }
  return source.id == target.id || (is_text_type(source.id) && is_text_type(target.id));
}

std::optional<Operand> bind_number(const std::string& text) {
  if (text.find_first_not_of("-0123456789.") != std::string::npos) return std::nullopt;
  if (std::int64_t value = 0; absl::SimpleAtoi(text, &value)) {
    return Operand{.literal = value, .type = {TypeId::kBigint}};
  }
  Result<std::string> normalized = normalize_numeric_text(text);
  if (!normalized) return std::nullopt;
  return Operand{.literal = *std::move(normalized), .type = {TypeId::kNumeric}};
}

/// `text` is the output text of a number. `column_type` is an integer or numeric type.
std::optional<Value> convert_decimal(std::string_view text, const DataType& column_type) {
  if (const std::size_t point = text.find('.'); point != std::string_view::npos) {
    const std::size_t first_excess_digit = point + 1 + column_type.scale;
    if (text.find_first_not_of('0', first_excess_digit) != std::string_view::npos) {
      return std::nullopt;
    }
  }
  const bool is_wide = column_type.get_physical_type() == PhysicalType::kWideInteger;
  const Result<Int128> value =
      parse_decimal(text, is_wide ? kMaxNumericPrecision : kMaxIntegerPrecision, column_type.scale);
  if (!value) return std::nullopt;
  return is_wide ? Value(*value) : Value(static_cast<std::int64_t>(*value));
}

std::optional<Value> convert_value(const Value& value, TypeId type, const DataType& column_type) {
  if (is_null(value)) return value;
  if (type == TypeId::kDate && column_type.id == TypeId::kTimestamp) {
    const std::int64_t days = std::get<std::int64_t>(value);
    if (days < kMinimumDate || days >= kTimestampLimit / kMicrosecondsPerDay) return std::nullopt;
    return days * kMicrosecondsPerDay;
  }
  if (!is_exact_number_type(type) || (is_integer_type(type) && is_integer_type(column_type.id))) {
    return value;
  }
  const std::string text = format_text({type}, value, {});
  if (column_type.id != TypeId::kDouble) return convert_decimal(text, column_type);
  const Result<double> number = parse_float(TypeId::kDouble, text);
  if (!number) return std::nullopt;
  return *number;
}

const Value& get_value(const Operand& operand, std::span<const Value> parameters) {
  return operand.parameter_index ? parameters[*operand.parameter_index] : operand.literal;
}

}  // namespace

std::optional<Operand> bind_operand(const OperandSyntax& syntax, const DataType& inferred_type,
                                    std::vector<DataType>& parameter_types,
                                    const FormatOptions& options) {
  if (syntax.kind == OperandSyntax::Kind::kNumber) return bind_number(syntax.text);
  const bool has_cast = syntax.type.id != TypeId::kUnknown;
  const DataType& type = has_cast ? syntax.type : inferred_type;
  if (syntax.kind == OperandSyntax::Kind::kString) {
    Result<Value> value = parse_text(type, syntax.text, options);
    if (!value) return std::nullopt;
    return Operand{.literal = *std::move(value), .type = type};
  }
  parameter_types.resize(std::max(parameter_types.size(), syntax.parameter_index + 1));
  DataType& parameter_type = parameter_types[syntax.parameter_index];
  if (parameter_type.id == TypeId::kUnknown) parameter_type = type;
  if (parameter_type.precision != 0 || (has_cast && !is_widening_cast(parameter_type, type))) {
    return std::nullopt;
  }
  return Operand{.parameter_index = syntax.parameter_index, .type = parameter_type};
}

bool is_comparable(TypeId column, TypeId operand) {
  if (is_exact_number_type(operand)) {
    return is_exact_number_type(column) || column == TypeId::kDouble;
  }
  return column == operand || (is_float_type(column) && is_float_type(operand)) ||
         (is_text_type(column) && is_text_type(operand)) ||
         (column == TypeId::kTimestamp && operand == TypeId::kDate);
}

std::optional<Value> evaluate_operand(const Operand& operand, const DataType& column_type,
                                      std::span<const Value> parameters) {
  return convert_value(get_value(operand, parameters), operand.type.id, column_type);
}

std::optional<std::vector<Value>> evaluate_array(const Operand& operand,
                                                 const DataType& column_type,
                                                 std::span<const Value> parameters,
                                                 const FormatOptions& options) {
  constexpr std::size_t kMaxArrayTextSize = 64 << 10;
  std::vector<Value> values;
  const auto* text = std::get_if<std::string>(&get_value(operand, parameters));
  if (text == nullptr) return values;
  if (text->size() > kMaxArrayTextSize) return std::nullopt;
  const Result<std::vector<ArrayElement>> elements = split_array_text(*text);
  if (!elements) return std::nullopt;
  for (const ArrayElement& element : *elements) {
    if (!element) continue;
    const Result<Value> parsed = parse_text({operand.type.id}, *element, options);
    if (!parsed) return std::nullopt;
    std::optional<Value> value = convert_value(*parsed, operand.type.id, column_type);
    if (!value) return std::nullopt;
    values.push_back(*std::move(value));
  }
  return values;
}

}  // namespace fenceline::lookup
