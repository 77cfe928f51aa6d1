#include "block_storage/parquet_codec.h"

#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <parquet/column_writer.h>
#include <parquet/file_reader.h>
#include <parquet/file_writer.h>

#include <bit>
#include <ranges>

#include "common/checksum.h"

namespace fenceline {
namespace {

using parquet::LogicalType;
using parquet::Type;

constexpr int kFixedLength = 16;

parquet::schema::NodePtr make_schema_node(const std::string& name, const DataType& type) {
  const auto make_node = [&](Type::type physical, std::shared_ptr<const LogicalType> logical) {
    return parquet::schema::PrimitiveNode::Make(
        name, parquet::Repetition::OPTIONAL, std::move(logical), physical,
        physical == Type::FIXED_LEN_BYTE_ARRAY ? kFixedLength : -1);
  };
  using enum TypeId;
  switch (type.id) {
    case kBoolean:
      return make_node(Type::BOOLEAN, LogicalType::None());
    case kSmallint:
      return make_node(Type::INT32, LogicalType::Int(16, true));
    case kInteger:
      return make_node(Type::INT32, LogicalType::None());
    case kDate:
      return make_node(Type::INT32, LogicalType::Date());
    case kBigint:
      return make_node(Type::INT64, LogicalType::None());
    case kTimestamp:
    case kTimestampTz:
      return make_node(Type::INT64, LogicalType::Timestamp(type.id == kTimestampTz,
                                                           LogicalType::TimeUnit::MICROS));
    case kNumeric:
      return make_node(
          type.precision > kMaxIntegerPrecision ? Type::FIXED_LEN_BYTE_ARRAY : Type::INT64,
          LogicalType::Decimal(type.precision, type.scale));
    case kReal:
      return make_node(Type::FLOAT, LogicalType::None());
    case kDouble:
      return make_node(Type::DOUBLE, LogicalType::None());
    case kUuid:
      return make_node(Type::FIXED_LEN_BYTE_ARRAY, LogicalType::UUID());
    default:
      return make_node(Type::BYTE_ARRAY,
                       type.id == kBytea ? LogicalType::None() : LogicalType::String());
  }
}

/// Calls `function` with the Parquet type class of `type`.
template <typename Function>
void visit_physical_type(Type::type type, Function function) {
  switch (type) {
    case Type::BOOLEAN:
      return function(parquet::BooleanType());
    case Type::INT32:
      return function(parquet::Int32Type());
    case Type::INT64:
      return function(parquet::Int64Type());
    case Type::FLOAT:
      return function(parquet::FloatType());
    case Type::DOUBLE:
      return function(parquet::DoubleType());
    case Type::BYTE_ARRAY:
      return function(parquet::ByteArrayType());
    default:
      return function(parquet::FLBAType());
  }
}

template <typename ParquetType, typename T = typename ParquetType::c_type>
void write_chunk(parquet::ColumnWriter& writer, const ColumnVector& column, RowList rows) {
  const auto values = std::make_unique_for_overwrite<T[]>(rows.size());
  std::vector<std::int16_t> levels;
  levels.reserve(rows.size());
  // Parquet's wide decimals are big-endian.
  std::vector<Int128> swapped(column.wide_integers.empty() ? 0 : rows.size());
  std::size_t count = 0;
  for (const std::uint32_t row : rows) {
    if (levels.emplace_back(column.is_null(row) ? 0 : 1) == 0) continue;
    if constexpr (std::is_integral_v<T>) {
      values[count] = static_cast<T>(column.integers[row]);
    } else if constexpr (std::is_floating_point_v<T>) {
      values[count] = static_cast<T>(column.doubles[row]);
    } else if constexpr (std::is_same_v<T, parquet::ByteArray>) {
      values[count] = parquet::ByteArray(column.get_bytes(row));
    } else if (column.physical_type == PhysicalType::kBytes) {
      values[count].ptr = reinterpret_cast<const std::uint8_t*>(column.get_bytes(row).data());
    } else {
      swapped[count] = std::byteswap(column.wide_integers[row]);
      values[count].ptr = reinterpret_cast<const std::uint8_t*>(&swapped[count]);
    }
    ++count;
  }
  static_cast<parquet::TypedColumnWriter<ParquetType>&>(writer).WriteBatch(
      std::ssize(rows), levels.data(), nullptr, values.get());
}

std::shared_ptr<arrow::io::BufferReader> open_buffer(std::string_view bytes) {
  return std::make_shared<arrow::io::BufferReader>(std::make_shared<arrow::Buffer>(bytes));
}

struct FileLayout {
  std::shared_ptr<parquet::schema::GroupNode> schema;
  std::shared_ptr<parquet::WriterProperties> properties;
};

FileLayout make_layout(std::span<const ColumnDefinition> columns) {
  parquet::WriterProperties::Builder properties;
  properties.compression(parquet::Compression::ZSTD)->compression_level(1);
  properties.disable_dictionary()->disable_statistics()->disable_write_page_index();
  properties.set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  parquet::schema::NodeVector nodes;
  for (const ColumnDefinition& column : columns) {
    const auto& node = static_cast<const parquet::schema::PrimitiveNode&>(
        *nodes.emplace_back(make_schema_node(column.name, column.type)));
    if (node.physical_type() == Type::INT32 || node.physical_type() == Type::INT64) {
      properties.encoding(column.name, parquet::Encoding::DELTA_BINARY_PACKED);
    } else if (node.physical_type() == Type::BYTE_ARRAY) {
      properties.encoding(column.name, parquet::Encoding::DELTA_LENGTH_BYTE_ARRAY);
    }
  }
  const auto root = std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  return {root, properties.build()};
}

/// Appends to a string. Arrow's own buffer would have to be copied into one.
class StringOutput final : public arrow::io::OutputStream {
 public:
  explicit StringOutput(std::string& bytes) : bytes_(bytes) {}

  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }
  arrow::Result<std::int64_t> Tell() const override { return std::ssize(bytes_); }
  arrow::Status Write(const void* data, std::int64_t size) override {
    bytes_.append(static_cast<const char*>(data), static_cast<std::size_t>(size));
    return arrow::Status::OK();
  }

 private:
  std::string& bytes_;
};

}  // namespace

ParquetFile encode_parquet(std::span<const ColumnDefinition> definitions,
                           std::span<const ColumnVector> columns,
                           std::span<const RowList> row_groups) {
  ParquetFile file;
  const auto output = std::make_shared<StringOutput>(file.bytes);
  const FileLayout layout = make_layout(definitions);
  const auto writer = parquet::ParquetFileWriter::Open(output, layout.schema, layout.properties);
  for (const RowList rows : row_groups) {
    parquet::RowGroupWriter& group_writer = *writer->AppendRowGroup();
    RowGroup& group = file.row_groups.emplace_back(Extent{.offset = file.bytes.size()},
                                                   static_cast<std::uint32_t>(rows.size()));
    for (const ColumnVector& column : columns) {
      parquet::ColumnWriter& column_writer = *group_writer.NextColumn();
      visit_physical_type(column_writer.type(),
                          [&]<typename T>(T) { write_chunk<T>(column_writer, column, rows); });
      column_writer.Close();
      const std::uint64_t size = file.bytes.size() - group.extent.offset;
      group.chunk_sizes.push_back(static_cast<std::uint32_t>(size - group.extent.size));
      group.extent.size = size;
    }
  }
  writer->Close();
  file.bytes.shrink_to_fit();
  for (RowGroup& group : file.row_groups) {
    group.extent.checksum = compute_checksum(
        std::string_view(file.bytes).substr(group.extent.offset, group.extent.size));
  }
  return file;
}

std::vector<Extent> list_row_group_extents(const ObjectId& block, std::string_view file) {
  std::vector<Extent> extents;
  try {
    const auto footer = parquet::ReadMetaData(open_buffer(file));
    for (int ordinal = 0; ordinal < footer->num_row_groups(); ++ordinal) {
      const auto group = footer->RowGroup(ordinal);
      const auto offset = static_cast<std::uint64_t>(group->ColumnChunk(0)->data_page_offset());
      const std::string_view bytes =
          file.substr(offset, static_cast<std::size_t>(group->total_compressed_size()));
      extents.push_back({block, offset, bytes.size(), compute_checksum(bytes)});
    }
  } catch (const std::exception&) {
    return {};
  }
  return extents;
}

}  // namespace fenceline
