#pragma once

#include "schema/column_vector.h"
#include "support/property.h"

namespace fenceline {

/// Draws column types of every stored form.
inline DataType draw_column_type() {
  using enum TypeId;
  return *rc::gen::element<DataType>(
      DataType{kBoolean}, DataType{kSmallint}, DataType{kInteger}, DataType{kBigint},
      DataType{kNumeric, 18, 4}, DataType{kNumeric, 38, 10}, DataType{kReal}, DataType{kDouble},
      DataType{kText}, DataType{.id = kVarchar, .max_length = 200}, DataType{kBytea},
      DataType{kUuid}, DataType{kDate}, DataType{kTimestamp}, DataType{kTimestampTz},
      DataType{kTime}, DataType{kInterval}, DataType{kNumeric}, DataType{kJsonb},
      DataType{.id = kBigint, .is_array = true});
}

/// Returns NULL or a value that fits the stored form of `type`. It is never NaN.
inline Value draw_value(const DataType& type) {
  using enum TypeId;
  if (draw_integer(5) == 0) return Null();
  const auto bits = static_cast<std::int64_t>(draw_integer<std::uint64_t>()) >> draw_integer(64);
  if (type.id == kBoolean) return bits & 1;
  if (type.id == kSmallint) return std::int64_t{static_cast<std::int16_t>(bits)};
  if (type.id == kInteger || type.id == kDate) return std::int64_t{static_cast<std::int32_t>(bits)};
  if (type.id == kReal) return double{static_cast<float>(bits) / 7};
  if (type.id == kDouble) return static_cast<double>(bits) / 7;
  if (type.id == kUuid) return fmt::format("{:016x}", static_cast<std::uint64_t>(bits));
  if (type.get_physical_type() == PhysicalType::kWideInteger)
    return Int128{bits} * 999'999'999'999'999'989;
  if (type.get_physical_type() == PhysicalType::kBytes) return draw_bytes();
  return bits;
}

inline ColumnVector draw_column(const DataType& type, std::size_t row_count) {
  ColumnVector column(type.get_physical_type());
  while (column.size() < row_count) column.append_value(draw_value(type));
  return column;
}

inline std::vector<Value> list_values(const ColumnVector& column) {
  std::vector<Value> values;
  while (values.size() < column.size()) values.push_back(column.get_value(values.size()));
  return values;
}

}  // namespace fenceline
