#include "sql/lookup/datum.h"

#include <algorithm>

#include "schema/array_text.h"
#include "schema/number_text.h"
#include "schema/text_format.h"
#include "sql/dialect/numeric.h"
#include "sql/dialect/sql_exception.h"

namespace fenceline::lookup {

namespace {

std::string format_array(std::span<const Datum> elements, const DataType& type) {
  std::string text = "{";
  for (const Datum& element : elements)
    append_array_element(
        text, element.is_null() ? ArrayElement() : format_text(type, to_value(element, type), {}));
  return text + '}';
}

}  // namespace

void decline_lookup() { throw_error(ErrorCode::kFeatureNotSupported, "not a lookup"); }

Datum to_datum(const Value& value, const DataType& type) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) return Datum(*integer, type.scale);
  if (const auto* wide = std::get_if<Int128>(&value)) return Datum(*wide, type.scale);
  if (const auto* real = std::get_if<double>(&value)) return Datum::from_float(*real);
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return {};
  if (type.id != TypeId::kNumeric) return Datum(*text);
  decline_unless(text->size() <= kMaxWrittenSize);
  const int scale =
      static_cast<int>(text->size() - 1 - std::min(text->find('.'), text->size() - 1));
  decline_unless(scale <= kMaxNumericPrecision);
  return Datum(get_or_throw(parse_decimal(*text, kMaxNumericPrecision, scale)), scale);
}

Value to_value(const Datum& datum, const DataType& type) {
  if (datum.is_null()) return Null();
  if (datum.kind == Datum::Kind::kFloat) return datum.real;
  if (datum.kind == Datum::Kind::kBytes) return std::string(datum.bytes);
  if (datum.kind == Datum::Kind::kArray)
    return format_array(datum.elements, get_element_type(type));
  const PhysicalType physical_type = type.get_physical_type();
  if (physical_type == PhysicalType::kBytes) {
    std::string text;
    append_decimal_text(text, datum.number, datum.scale);
    return text;
  }
  const Datum scaled = rescale_number(datum, type.scale);
  decline_unless(std::is_eq(compare_datums(scaled, datum)));
  if (physical_type == PhysicalType::kWideInteger) return scaled.number;
  decline_unless(scaled.number == static_cast<std::int64_t>(scaled.number));
  return static_cast<std::int64_t>(scaled.number);
}

void append_datum(ColumnVector& column, const Datum& datum, const DataType& type) {
  if (datum.kind == Datum::Kind::kBytes) return column.append_bytes(datum.bytes);
  if (datum.kind == Datum::Kind::kExact && column.physical_type == PhysicalType::kBytes) {
    append_decimal_text(column.bytes, datum.number, datum.scale);
    return column.append_bytes({});
  }
  if (datum.kind == Datum::Kind::kExact && column.physical_type == PhysicalType::kInteger &&
      datum.scale == type.scale)
    return column.integers.push_back(static_cast<std::int64_t>(datum.number));
  column.append_value(to_value(datum, type));
}

bool is_comparable(const DataType& type) {
  return has_physical_order(type) || type == DataType{TypeId::kNumeric};
}

Datum rescale_number(const Datum& value, int scale, RoundingMode mode) {
  if (scale == value.scale) return value;
  decline_unless(scale >= 0 && scale <= kMaxNumericPrecision);
  const Int128 factor = get_power_of_ten(std::abs(scale - value.scale));
  if (scale < value.scale) return Datum(divide_rounding(value.number, factor, mode), scale);
  return multiply_numbers(value, Datum(factor, scale - value.scale));
}

Datum multiply_numbers(const Datum& left, const Datum& right) {
  Datum product(0, left.scale + right.scale);
  decline_unless(product.scale <= kMaxNumericPrecision &&
                 !__builtin_mul_overflow(left.number, right.number, &product.number));
  return product;
}

Datum divide_numbers(const Datum& left, const Datum& right) {
  const Numeric quotient = get_or_throw(
      divide_numerics(Numeric(left.number, left.scale), Numeric(right.number, right.scale)));
  const std::optional<Int128> number = quotient.get_narrow_unscaled();
  decline_unless(number && quotient.get_scale() <= kMaxNumericPrecision);
  return Datum(*number, quotient.get_scale());
}

Datum check_range(const Datum& value, const DataType& type) {
  if (is_integer_type(type.id)) {
    const int bit_count = type.id == TypeId::kBigint ? 63 : type.id == TypeId::kInteger ? 31 : 15;
    decline_unless(value.number >> bit_count == 0 || value.number >> bit_count == -1);
  } else if (type.precision != 0) {
    const Int128 limit = get_power_of_ten(type.precision);
    decline_unless(value.number < limit && value.number > -limit);
  }
  return value;
}

}  // namespace fenceline::lookup
