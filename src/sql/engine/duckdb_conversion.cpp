#include "sql/engine/duckdb_conversion.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <duckdb/common/types/vector_buffer.hpp>

#include "schema/array_text.h"
#include "schema/object_identifier.h"
#include "schema/text_format.h"
#include "sql/dialect/sql_exception.h"

namespace fenceline {
namespace {

using duckdb::LogicalType;
using DuckdbLayout = duckdb::PhysicalType;

/// Keeps a column alive while a DuckDB vector points into it.
struct ColumnReference final : duckdb::VectorBuffer {
  explicit ColumnReference(std::shared_ptr<const ColumnVector> referenced)
      : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), column(std::move(referenced)) {}
  std::shared_ptr<const ColumnVector> column;
};

/// DuckDB holds a uuid as a signed integer with the top bit inverted, so that it sorts bytewise.
constexpr UInt128 kUuidSignBit = UInt128{1} << 127;

duckdb::Value parse_list(const DataType& element_type, std::string_view text) {
  duckdb::vector<duckdb::Value> values;
  // An OID alias has no input, so only catalog functions make such an array, of stored values.
  const DataType input_type = is_oid_alias(element_type) ? DataType{TypeId::kText} : element_type;
  for (const ArrayElement& element : get_or_throw(split_array_text(text))) {
    check_statement_limits();
    values.push_back(to_duckdb_value(
        element_type, element ? get_or_throw(parse_text(input_type, *element, {})) : Value()));
  }
  return duckdb::Value::LIST(to_duckdb_type(element_type), std::move(values));
}

std::string format_list(const DataType& element_type, const duckdb::Vector& elements,
                        const duckdb::list_entry_t& list) {
  std::string text = "{";
  for (std::size_t index = list.offset; index < list.offset + list.length; ++index) {
    check_statement_limits();
    const Value value = from_duckdb_value(element_type, elements.GetValue(index));
    append_array_element(text,
                         is_null(value) ? ArrayElement() : format_text(element_type, value, {}));
  }
  text += '}';
  return text;
}

template <typename Target, typename Source>
void copy_to_vector(duckdb::Vector& output, const Source* source, std::size_t row_count) {
  std::transform(source, source + row_count, duckdb::FlatVector::GetDataUnsafe<Target>(output),
                 [](Source value) { return static_cast<Target>(value); });
}

void fill_fixed_width(duckdb::Vector& output, const ColumnVector& column, std::size_t offset,
                      std::size_t row_count) {
  const auto copy_bytes = [&](const auto& values) {
    std::memcpy(duckdb::FlatVector::GetData(output), values.data() + offset,
                row_count * sizeof(values[0]));
  };
  switch (output.GetType().InternalType()) {
    case DuckdbLayout::BOOL:
      return copy_to_vector<bool>(output, column.integers.data() + offset, row_count);
    case DuckdbLayout::INT16:
      return copy_to_vector<std::int16_t>(output, column.integers.data() + offset, row_count);
    case DuckdbLayout::INT32:
      return copy_to_vector<std::int32_t>(output, column.integers.data() + offset, row_count);
    case DuckdbLayout::INT64:
      return copy_bytes(column.integers);
    case DuckdbLayout::FLOAT:
      return copy_to_vector<float>(output, column.doubles.data() + offset, row_count);
    case DuckdbLayout::DOUBLE:
      return copy_bytes(column.doubles);
    default:
      return copy_bytes(column.wide_integers);
  }
}

void fill_uuids(duckdb::Vector& output, const ColumnVector& column, std::size_t offset,
                std::size_t row_count) {
  auto* values = duckdb::FlatVector::GetData<duckdb::hugeint_t>(output);
  for (std::size_t row = 0; row < row_count; ++row) {
    UInt128 bytes = 0;
    column.get_bytes(offset + row).copy(reinterpret_cast<char*>(&bytes), sizeof(bytes));
    values[row] = std::bit_cast<duckdb::hugeint_t>(std::byteswap(bytes) ^ kUuidSignBit);
  }
}

void fill_strings(duckdb::Vector& output, const ColumnVector& column, std::size_t offset,
                  std::size_t row_count) {
  // An inlined string_t is its size and then its bytes, padded with zeros. A load and a mask build
  // one several times faster than its constructor, which calls memcpy.
  constexpr std::size_t kSizeBits = 32;
  auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(output);
  const char* const data = column.bytes.data();
  const std::size_t data_size = column.bytes.size();
  const std::uint32_t* const offsets = column.offsets.data() + offset;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::uint32_t start = offsets[row];
    const std::uint32_t size = offsets[row + 1] - start;
    if (size <= duckdb::string_t::INLINE_LENGTH && start + sizeof(UInt128) <= data_size) {
      UInt128 bytes = 0;
      std::memcpy(&bytes, data + start, sizeof(bytes));
      const UInt128 mask = (UInt128{1} << (8 * size)) - 1;
      strings[row] = std::bit_cast<duckdb::string_t>((bytes & mask) << kSizeBits | size);
    } else {
      std::construct_at(strings + row, data + start, size);
    }
  }
}

/// Calls `append_value` with each row index and a pointer to its value, which is null for NULL.
template <typename Source>
void for_each_value(const duckdb::UnifiedVectorFormat& format, std::size_t row_count,
                    auto append_value) {
  const auto* values = reinterpret_cast<const Source*>(format.data);
  if (format.validity.AllValid() && !format.sel->IsSet()) {
    for (std::size_t row = 0; row < row_count; ++row) append_value(row, &values[row]);
    return;
  }
  for (std::size_t row = 0; row < row_count; ++row) {
    const duckdb::idx_t index = format.sel->get_index(row);
    append_value(row, format.validity.RowIsValid(index) ? &values[index] : nullptr);
  }
}

template <typename Source, typename Target>
void append_numbers(std::vector<Target>& output, const duckdb::UnifiedVectorFormat& format,
                    std::size_t row_count) {
  output.resize(output.size() + row_count);
  Target* targets = output.data() + output.size() - row_count;
  for_each_value<Source>(format, row_count, [&](std::size_t row, const Source* value) {
    if (value == nullptr) return;
    if constexpr (std::is_class_v<Source>) {
      targets[row] = std::bit_cast<Target>(*value);
    } else {
      targets[row] = *value;
    }
  });
}

void append_checked_bytes(ColumnVector& output, std::string_view value) {
  get_or_throw(check_batch_size(output.bytes.size() + value.size()));
  output.append_bytes(value);
  check_statement_limits();
}

void append_values(ColumnVector& output, const LogicalType& type,
                   const duckdb::UnifiedVectorFormat& format, std::size_t row_count) {
  if (type.id() == duckdb::LogicalTypeId::UUID) {
    return for_each_value<duckdb::hugeint_t>(format, row_count, [&](auto, const auto* value) {
      if (value == nullptr) return output.append_bytes({});
      const UInt128 bytes = std::byteswap(std::bit_cast<UInt128>(*value) ^ kUuidSignBit);
      output.append_bytes({reinterpret_cast<const char*>(&bytes), sizeof(bytes)});
    });
  }
  switch (type.InternalType()) {
    case DuckdbLayout::BOOL:
      return append_numbers<bool>(output.integers, format, row_count);
    case DuckdbLayout::INT16:
      return append_numbers<std::int16_t>(output.integers, format, row_count);
    case DuckdbLayout::INT32:
      return append_numbers<std::int32_t>(output.integers, format, row_count);
    case DuckdbLayout::INT64:
      return append_numbers<std::int64_t>(output.integers, format, row_count);
    case DuckdbLayout::FLOAT:
      return append_numbers<float>(output.doubles, format, row_count);
    case DuckdbLayout::DOUBLE:
      return append_numbers<double>(output.doubles, format, row_count);
    case DuckdbLayout::VARCHAR:
      return for_each_value<duckdb::string_t>(format, row_count, [&](auto, const auto* value) {
        append_checked_bytes(output,
                             value ? std::string_view(value->GetData(), value->GetSize()) : "");
      });
    default:
      return append_numbers<duckdb::hugeint_t>(output.wide_integers, format, row_count);
  }
}

}  // namespace

LogicalType to_duckdb_type(const DataType& type) {
  using enum TypeId;
  if (type.is_array) return LogicalType::LIST(to_duckdb_type(get_element_type(type)));
  switch (type.id) {
    case kBoolean:
      return LogicalType::BOOLEAN;
    case kSmallint:
      return LogicalType::SMALLINT;
    case kInteger:
      return LogicalType::INTEGER;
    case kBigint:
    case kOid:
      return LogicalType::BIGINT;
    case kReal:
      return LogicalType::FLOAT;
    case kDouble:
      return LogicalType::DOUBLE;
    case kNumeric:
      if (type.precision == 0) return LogicalType::VARCHAR;
      return LogicalType::DECIMAL(type.precision, type.scale);
    case kDate:
      return LogicalType::DATE;
    case kTime:
      return LogicalType::TIME;
    case kTimestamp:
      return LogicalType::TIMESTAMP;
    case kTimestampTz:
      return LogicalType::TIMESTAMP_TZ;
    case kInterval:
      // DuckDB's INTERVAL makes '1 month' and '30 days' one value, so its optimizer would compute
      // only one of two expressions that differ in nothing else.
      return LogicalType::HUGEINT;
    case kUuid:
      return LogicalType::UUID;
    case kBytea:
      return LogicalType::BLOB;
    default:
      return LogicalType::VARCHAR;
  }
}

void fill_duckdb_vector(duckdb::Vector& output, const DataType& type,
                        const std::shared_ptr<const ColumnVector>& column, std::size_t offset,
                        std::size_t row_count) {
  if (type.is_array) {
    for (std::size_t row = 0; row < row_count; ++row) {
      output.SetValue(row, to_duckdb_value(type, column->get_value(offset + row)));
    }
    return;
  }
  if (type.id == TypeId::kUuid) {
    fill_uuids(output, *column, offset, row_count);
  } else if (column->physical_type == PhysicalType::kBytes) {
    fill_strings(output, *column, offset, row_count);
    duckdb::StringVector::AddBuffer(output, duckdb::make_buffer<ColumnReference>(column));
  } else {
    fill_fixed_width(output, *column, offset, row_count);
  }
  auto& validity = duckdb::FlatVector::Validity(output);
  const std::size_t end = std::min(offset + row_count, column->null_flags.size());
  for (std::size_t row = offset; row < end; ++row) {
    if (column->null_flags[row] != 0) validity.SetInvalid(row - offset);
  }
}

void append_duckdb_vector(ColumnVector& output, const DataType& type, duckdb::Vector& input,
                          std::size_t row_count) {
  if (input.GetType() != to_duckdb_type(type)) {
    throw_error(ErrorCode::kInternal, "DuckDB produced type {} for a value of type {}",
                input.GetType().ToString(), type);
  }
  duckdb::UnifiedVectorFormat format;
  input.ToUnifiedFormat(row_count, format);
  if (type.is_array) {
    return for_each_value<duckdb::list_entry_t>(format, row_count, [&](auto, const auto* list) {
      if (list == nullptr) return output.append_null();
      append_checked_bytes(
          output, format_list(get_element_type(type), duckdb::ListVector::GetEntry(input), *list));
    });
  }
  const std::size_t first_row = output.size();
  append_values(output, input.GetType(), format, row_count);
  if (format.validity.AllValid()) return;
  for (std::size_t row = 0; row < row_count; ++row) {
    if (format.validity.RowIsValid(format.sel->get_index(row))) continue;
    output.null_flags.resize(first_row + row_count);
    output.null_flags[first_row + row] = 1;
  }
}

duckdb::Value to_duckdb_value(const DataType& type, const Value& value) {
  if (is_null(value)) return duckdb::Value(to_duckdb_type(type));
  if (type.is_array) return parse_list(get_element_type(type), std::get<std::string>(value));
  auto column = std::make_shared<ColumnVector>(type.get_physical_type());
  column->append_value(value);
  duckdb::Vector vector(to_duckdb_type(type), 1);
  fill_duckdb_vector(vector, type, column, 0, 1);
  return vector.GetValue(0);
}

Value from_duckdb_value(const DataType& type, const duckdb::Value& value) {
  if (value.IsNull()) return Null();
  duckdb::Vector vector(value);
  ColumnVector column(type.get_physical_type());
  append_duckdb_vector(column, type, vector, 1);
  return column.get_value(0);
}

}  // namespace fenceline
