#include "block_storage/parquet_footer.h"

#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <parquet/file_writer.h>

#include <ranges>

#include "block_storage/chunk_decoder.h"
#include "block_storage/thrift_writer.h"
#include "common/assertion.h"

// The Parquet library takes several milliseconds to build the footer of a full block from Thrift
// objects; see journal/small-writes.md. This file therefore writes the footer's row group list
// itself.
namespace fenceline {
namespace {

using namespace std::string_view_literals;

/// The fields `num_rows` and `row_groups` of a FileMetaData without rows.
constexpr std::string_view kEmptyRowFields = "\x16\x00\x19\x0c"sv;
/// Upper bounds for the footer entries of a row group, and of a chunk without its column's name.
constexpr std::size_t kMaxRowGroupEntrySize = 40;
constexpr std::size_t kMaxChunkEntrySize = 64;

/// The same for the fields that do not depend on the columns, and for a column in the schema.
constexpr std::size_t kMaxFixedSize = 256;
constexpr std::size_t kMaxSchemaEntrySize = 48;
constexpr std::uint64_t kZstdCodec = 6;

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
  switch (type.is_array || type == DataType{kNumeric} ? kText : type.id) {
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
    case kTime:
      return make_node(Type::INT64, LogicalType::Time(false, LogicalType::TimeUnit::MICROS));
    case kInterval:
      // Parquet's INTERVAL has no sign and no microseconds.
      return make_node(Type::FIXED_LEN_BYTE_ARRAY, LogicalType::None());
    case kJson:
    case kJsonb:
      return make_node(Type::BYTE_ARRAY, LogicalType::JSON());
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

/// Returns a Parquet file without rows.
std::string encode_empty_file(std::span<const ColumnDefinition> definitions) {
  parquet::schema::NodeVector nodes;
  for (const ColumnDefinition& column : definitions)
    nodes.push_back(make_schema_node(column.name, column.type));
  const auto schema = std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  const auto output = arrow::io::BufferOutputStream::Create().ValueOrDie();
  parquet::ParquetFileWriter::Open(output, schema)->Close();
  return output->Finish().ValueOrDie()->ToString();
}

std::uint64_t get_parquet_type(const DataType& type) {
  switch (get_chunk_type(type)) {
    case ChunkType::kBoolean:
      return 0;
    case ChunkType::kInt32:
      return 1;
    case ChunkType::kInt64:
      return 2;
    case ChunkType::kFloat:
      return 4;
    case ChunkType::kDouble:
      return 5;
    case ChunkType::kByteArray:
      return 6;
    case ChunkType::kUuid:
    case ChunkType::kWideDecimal:
      return 7;
  }
  std::unreachable();
}

struct Chunk {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t row_count = 0;
  ChunkPages pages;
};

void append_chunk_entry(std::string& output, const ColumnDefinition& column, const Chunk& chunk) {
  StructWriter column_chunk(output);
  column_chunk.write_integer(/*file_offset*/ 2, kInt64, 0);
  column_chunk.begin_field(/*meta_data*/ 3, kStruct);

  StructWriter metadata(output);
  metadata.write_integer(/*type*/ 1, kInt32, get_parquet_type(column.type));
  metadata.begin_list(/*encodings*/ 2, kInt32, 2);
  append_zigzag(output, kRle);
  append_zigzag(output, static_cast<std::int64_t>(chunk.pages.encoding));
  metadata.begin_list(/*path_in_schema*/ 3, kBinary, 1);
  append_sized_bytes(output, column.name);
  metadata.write_integer(/*codec*/ 4, kInt32, kZstdCodec);
  metadata.write_integer(/*num_values*/ 5, kInt64, chunk.row_count);
  metadata.write_integer(/*total_uncompressed_size*/ 6, kInt64, chunk.pages.uncompressed_size);
  metadata.write_integer(/*total_compressed_size*/ 7, kInt64, chunk.size);
  metadata.write_integer(/*data_page_offset*/ 9, kInt64, chunk.offset);
  metadata.begin_list(/*encoding_stats*/ 13, kStruct, 1);

  StructWriter page_statistics(output);
  page_statistics.write_integer(/*page_type*/ 1, kInt32, kDataPageType);
  page_statistics.write_integer(/*encoding*/ 2, kInt32, chunk.pages.encoding);
  page_statistics.write_integer(/*count*/ 3, kInt32, chunk.pages.count);
  page_statistics.end_struct();
  metadata.end_struct();
  column_chunk.end_struct();
}

/// `file` already has the bytes of `group`.
Status append_row_group(std::string& file, std::span<const ColumnDefinition> definitions,
                        const RowGroup& group) {
  StructWriter row_group(file);
  row_group.begin_list(/*columns*/ 1, kStruct, definitions.size());
  std::uint64_t offset = group.extent.offset;
  std::uint64_t uncompressed_size = 0;
  for (const auto& [column, size] : std::views::zip(definitions, group.chunk_sizes)) {
    ASSIGN_OR_RETURN(const ChunkPages pages,
                     read_chunk_pages(std::string_view(file).substr(offset, size)));
    append_chunk_entry(file, column, {offset, size, group.row_count, pages});
    offset += size;
    uncompressed_size += pages.uncompressed_size;
  }
  row_group.write_integer(/*total_byte_size*/ 2, kInt64, uncompressed_size);
  row_group.write_integer(/*num_rows*/ 3, kInt64, group.row_count);
  row_group.write_integer(/*file_offset*/ 5, kInt64, group.extent.offset);
  row_group.write_integer(/*total_compressed_size*/ 6, kInt64, group.extent.size);
  row_group.end_struct();
  return {};
}

/// Appends the FileMetaData. Its other fields are copied from `empty_file`, which has no rows.
Status append_file_metadata(std::string& file, std::string_view empty_file,
                            std::span<const ColumnDefinition> definitions,
                            std::span<const RowGroup> row_groups) {
  empty_file.remove_prefix(kParquetMagic.size());
  empty_file.remove_suffix(sizeof(std::uint32_t) + kParquetMagic.size());
  // Column names can hold any bytes, but precede these fields.
  const std::size_t position = empty_file.rfind(kEmptyRowFields);
  FENCELINE_ASSERT(position != std::string_view::npos);
  std::uint64_t row_count = 0;
  for (const RowGroup& group : row_groups) row_count += group.row_count;

  file += empty_file.substr(0, position);
  StructWriter metadata(file, /*schema*/ 2);
  metadata.write_integer(/*num_rows*/ 3, kInt64, row_count);
  metadata.begin_list(/*row_groups*/ 4, kStruct, row_groups.size());
  for (const RowGroup& group : row_groups)
    RETURN_IF_ERROR(append_row_group(file, definitions, group));
  file += empty_file.substr(position + kEmptyRowFields.size());
  return {};
}

}  // namespace

std::size_t get_max_footer_size(std::span<const ColumnDefinition> definitions,
                                std::size_t row_group_count) {
  std::size_t size = kMaxFixedSize + row_group_count * kMaxRowGroupEntrySize;
  for (const ColumnDefinition& column : definitions) {
    size += kMaxSchemaEntrySize + column.name.size() +
            row_group_count * (kMaxChunkEntrySize + column.name.size());
  }
  return size;
}

Status append_parquet_footer(std::string& file, std::span<const ColumnDefinition> definitions,
                             std::span<const RowGroup> row_groups) {
  const std::size_t data_size = file.size();
  RETURN_IF_ERROR(
      append_file_metadata(file, encode_empty_file(definitions), definitions, row_groups));
  const auto metadata_size = static_cast<std::uint32_t>(file.size() - data_size);
  file.append(reinterpret_cast<const char*>(&metadata_size), sizeof(metadata_size));
  file += kParquetMagic;
  return {};
}

}  // namespace fenceline
