#include "transfer/arrow_conversion.h"

#include <arrow/array.h>
#include <arrow/builder.h>
#include <arrow/extension/bool8.h>
#include <arrow/extension/uuid.h>
#include <arrow/util/decimal.h>

#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "schema/datetime_text.h"
#include "schema/text_format.h"
#include "transfer/arrow_status.h"

namespace fenceline::transfer {
namespace {

using enum TypeId;

template <typename Array, typename Physical = std::int64_t>
Value get_element(const arrow::Array& array, std::int64_t row) {
  return Physical(static_cast<const Array&>(array).GetView(row));
}

/// Other types are exported as their text.
TypeId get_exported_id(const DataType& type) {
  return type.is_array || type == DataType{kNumeric} ? kText : type.id;
}

template <typename Array>
Result<Value> get_microseconds(const Array& array, std::int64_t row) {
  // Indexed by arrow::TimeUnit.
  constexpr std::array<std::int64_t, 4> kNanosecondsPerUnit = {1'000'000'000, 1'000'000, 1'000, 1};
  const auto unit = static_cast<const Array::TypeClass&>(*array.type()).unit();
  const Int128 nanoseconds = Int128{array.Value(row)} * kNanosecondsPerUnit[unit];
  const auto microseconds = static_cast<std::int64_t>(nanoseconds / 1000);
  // The lowest value is NumPy's NaT. The next one is -infinity.
  const bool is_in_range = std::same_as<Array, arrow::TimestampArray>
                               ? microseconds != std::numeric_limits<std::int64_t>::min()
                               : microseconds >= 0 && microseconds <= kMicrosecondsPerDay;
  if (Int128{microseconds} * 1000 == nanoseconds && is_in_range) return microseconds;
  return make_error(ErrorCode::kDatetimeFieldOverflow,
                    "the timestamp is out of range or has a fraction of a microsecond");
}

Result<Value> get_day_number(const arrow::Date32Array& array, std::int64_t row) {
  const std::int32_t day_number = array.Value(row);
  if (day_number != std::numeric_limits<std::int32_t>::min()) return std::int64_t{day_number};
  return make_error(ErrorCode::kDatetimeFieldOverflow, "the date is out of range");
}

/// The array's values have at most `kMaxNumericPrecision` digits, so the low-order bytes suffice.
template <typename Integer>
Value get_decimal(const arrow::Array& array, std::int64_t row) {
  static_assert(std::endian::native == std::endian::little);
  Integer stored = 0;
  std::memcpy(&stored, static_cast<const arrow::FixedSizeBinaryArray&>(array).GetValue(row),
              sizeof(stored));
  const Int128 value = stored;
  const int precision = static_cast<const arrow::DecimalType&>(*array.type()).precision();
  return precision <= kMaxIntegerPrecision ? Value(static_cast<std::int64_t>(value)) : Value(value);
}

template <typename Builder, typename GetValue>
Result<std::shared_ptr<arrow::Array>> build_array(const std::shared_ptr<arrow::DataType>& type,
                                                  const ColumnVector& column, GetValue get_value) {
  Builder builder(type, arrow::default_memory_pool());
  for (std::size_t row = 0; row < column.size(); ++row) {
    RETURN_IF_ERROR(
        from_arrow(column.is_null(row) ? builder.AppendNull() : builder.Append(get_value(row))));
  }
  return from_arrow(builder.Finish());
}

template <typename Builder, typename Physical>
Result<std::shared_ptr<arrow::Array>> build_number_array(
    const std::shared_ptr<arrow::DataType>& type, const ColumnVector& column,
    const std::vector<Physical>& values) {
  return build_array<Builder>(
      type, column, [&](std::size_t row) { return static_cast<Builder::value_type>(values[row]); });
}

}  // namespace

std::optional<DataType> find_equivalent_type(const arrow::DataType& type) {
  using enum arrow::Type::type;
  switch (type.id()) {
    case BOOL:
      return DataType{kBoolean};
    case INT8:
    case UINT8:
    case INT16:
      return DataType{kSmallint};
    case UINT16:
    case INT32:
      return DataType{kInteger};
    case UINT32:
    case INT64:
      return DataType{kBigint};
    case UINT64:
      return DataType{kNumeric, 20};
    case FLOAT:
      return DataType{kReal};
    case DOUBLE:
      return DataType{kDouble};
    case NA:
    case STRING:
    case LARGE_STRING:
    case STRING_VIEW:
      return DataType{kText};
    case BINARY:
    case LARGE_BINARY:
    case BINARY_VIEW:
    case FIXED_SIZE_BINARY:
      return DataType{kBytea};
    case DICTIONARY:
      return find_equivalent_type(*static_cast<const arrow::DictionaryType&>(type).value_type());
    case EXTENSION:
      if (type.Equals(arrow::extension::uuid())) return DataType{kUuid};
      if (type.Equals(arrow::extension::bool8())) return DataType{kBoolean};
      return find_equivalent_type(*static_cast<const arrow::ExtensionType&>(type).storage_type());
    case DATE32:
      return DataType{kDate};
    case TIME32:
    case TIME64:
      return DataType{kTime};
    case TIMESTAMP:
      return DataType{static_cast<const arrow::TimestampType&>(type).timezone().empty()
                          ? kTimestamp
                          : kTimestampTz};
    case DECIMAL32:
    case DECIMAL64:
    case DECIMAL128:
    case DECIMAL256: {
      const auto& decimal = static_cast<const arrow::DecimalType&>(type);
      if (decimal.precision() > kMaxNumericPrecision) return std::nullopt;
      return DataType{kNumeric, static_cast<std::uint8_t>(decimal.precision()),
                      static_cast<std::uint8_t>(decimal.scale())};
    }
    default:
      return std::nullopt;
  }
}

Result<Value> get_arrow_value(const arrow::Array& array, std::int64_t row) {
  using enum arrow::Type::type;
  if (array.IsNull(row)) return Null();
  switch (array.type_id()) {
    case BOOL:
      return get_element<arrow::BooleanArray>(array, row);
    case INT8:
      return get_element<arrow::Int8Array>(array, row);
    case INT16:
      return get_element<arrow::Int16Array>(array, row);
    case INT32:
      return get_element<arrow::Int32Array>(array, row);
    case INT64:
      return get_element<arrow::Int64Array>(array, row);
    case UINT8:
      return get_element<arrow::UInt8Array>(array, row);
    case UINT16:
      return get_element<arrow::UInt16Array>(array, row);
    case UINT32:
      return get_element<arrow::UInt32Array>(array, row);
    case UINT64:
      return get_element<arrow::UInt64Array, Int128>(array, row);
    case FLOAT:
      return get_element<arrow::FloatArray, double>(array, row);
    case DOUBLE:
      return get_element<arrow::DoubleArray, double>(array, row);
    case STRING:
    case BINARY:
      return get_element<arrow::BinaryArray, std::string>(array, row);
    case LARGE_STRING:
    case LARGE_BINARY:
      return get_element<arrow::LargeBinaryArray, std::string>(array, row);
    case STRING_VIEW:
    case BINARY_VIEW:
      return get_element<arrow::BinaryViewArray, std::string>(array, row);
    case EXTENSION: {
      const arrow::Array& storage = *static_cast<const arrow::ExtensionArray&>(array).storage();
      if (storage.type_id() == INT8 && array.type()->Equals(arrow::extension::bool8()))
        return std::int64_t{static_cast<const arrow::Int8Array&>(storage).Value(row) != 0};
      return get_arrow_value(storage, row);
    }
    case DICTIONARY: {
      const auto& encoded = static_cast<const arrow::DictionaryArray&>(array);
      return get_arrow_value(*encoded.dictionary(), encoded.GetValueIndex(row));
    }
    case FIXED_SIZE_BINARY:
      return get_element<arrow::FixedSizeBinaryArray, std::string>(array, row);
    case DATE32:
      return get_day_number(static_cast<const arrow::Date32Array&>(array), row);
    case TIMESTAMP:
      return get_microseconds(static_cast<const arrow::TimestampArray&>(array), row);
    case TIME32:
      return get_microseconds(static_cast<const arrow::Time32Array&>(array), row);
    case TIME64:
      return get_microseconds(static_cast<const arrow::Time64Array&>(array), row);
    case DECIMAL32:
      return get_decimal<std::int32_t>(array, row);
    case DECIMAL64:
      return get_decimal<std::int64_t>(array, row);
    case DECIMAL128:
    case DECIMAL256:
      return get_decimal<Int128>(array, row);
    default:
      return Null();
  }
}

std::shared_ptr<arrow::DataType> to_arrow_type(const DataType& type) {
  switch (get_exported_id(type)) {
    case kBoolean:
      return arrow::boolean();
    case kSmallint:
      return arrow::int16();
    case kInteger:
      return arrow::int32();
    case kBigint:
      return arrow::int64();
    case kReal:
      return arrow::float32();
    case kDouble:
      return arrow::float64();
    case kNumeric:
      return arrow::decimal128(type.precision, type.scale);
    case kDate:
      return arrow::date32();
    case kTime:
      return arrow::time64(arrow::TimeUnit::MICRO);
    case kTimestamp:
      return arrow::timestamp(arrow::TimeUnit::MICRO);
    case kTimestampTz:
      return arrow::timestamp(arrow::TimeUnit::MICRO, "UTC");
    case kUuid:
      return arrow::extension::uuid();
    case kBytea:
      return arrow::binary();
    default:
      return arrow::utf8();
  }
}

Result<std::shared_ptr<arrow::Array>> to_arrow_array(const DataType& type,
                                                     const ColumnVector& column) {
  const std::shared_ptr<arrow::DataType> arrow_type = to_arrow_type(type);
  const auto get_bytes = [&](std::size_t row) { return column.get_bytes(row); };
  switch (get_exported_id(type)) {
    case kTime:
      return build_number_array<arrow::Time64Builder>(arrow_type, column, column.integers);
    case kInterval:
      return build_array<arrow::StringBuilder>(arrow_type, column, [&](std::size_t row) {
        return format_text(type, column.get_value(row), {});
      });
    case kBoolean:
      return build_number_array<arrow::BooleanBuilder>(arrow_type, column, column.integers);
    case kSmallint:
      return build_number_array<arrow::Int16Builder>(arrow_type, column, column.integers);
    case kInteger:
      return build_number_array<arrow::Int32Builder>(arrow_type, column, column.integers);
    case kBigint:
      return build_number_array<arrow::Int64Builder>(arrow_type, column, column.integers);
    case kReal:
      return build_number_array<arrow::FloatBuilder>(arrow_type, column, column.doubles);
    case kDouble:
      return build_number_array<arrow::DoubleBuilder>(arrow_type, column, column.doubles);
    case kDate:
      return build_number_array<arrow::Date32Builder>(arrow_type, column, column.integers);
    case kTimestamp:
    case kTimestampTz:
      return build_number_array<arrow::TimestampBuilder>(arrow_type, column, column.integers);
    case kNumeric:
      return build_array<arrow::Decimal128Builder>(arrow_type, column, [&](std::size_t row) {
        const Int128 value = column.physical_type == PhysicalType::kInteger
                                 ? column.integers[row]
                                 : column.wide_integers[row];
        return arrow::Decimal128(static_cast<std::int64_t>(value >> 64),
                                 static_cast<std::uint64_t>(value));
      });
    case kUuid: {
      ASSIGN_OR_RETURN(const auto storage,
                       build_array<arrow::FixedSizeBinaryBuilder>(
                           arrow::fixed_size_binary(kUuidSize), column, get_bytes));
      return arrow::ExtensionType::WrapArray(arrow_type, storage);
    }
    case kBytea:
      return build_array<arrow::BinaryBuilder>(arrow_type, column, get_bytes);
    default:
      return build_array<arrow::StringBuilder>(arrow_type, column, get_bytes);
  }
}

}  // namespace fenceline::transfer
