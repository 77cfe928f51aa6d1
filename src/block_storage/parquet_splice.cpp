#include "block_storage/parquet_splice.h"

#include <ranges>

#include "block_storage/chunk_decoder.h"
#include "common/assertion.h"
#include "common/record_codec.h"

// The Parquet library takes several milliseconds to build the footer of a full block from Thrift
// objects; see journal/small-writes.md. This file therefore writes the footer's row group list
// itself, in Thrift's compact protocol. The names and numbers are those of parquet.thrift.
namespace fenceline {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kMagic = "PAR1";
/// The fields `num_rows` and `row_groups` of a FileMetaData without rows.
constexpr std::string_view kEmptyRowFields = "\x16\x00\x19\x0c"sv;
/// Upper bounds for the footer entries of a row group, and of a chunk without its column's name.
constexpr std::size_t kMaxRowGroupEntrySize = 40;
constexpr std::size_t kMaxChunkEntrySize = 64;

constexpr std::uint64_t kRleEncoding = 3;
constexpr std::uint64_t kZstdCodec = 6;
constexpr std::uint64_t kDataPageType = 0;

enum ThriftType : std::uint8_t { kInt32 = 5, kInt64 = 6, kBinary = 8, kList = 9, kStruct = 12 };

void append_integer(std::string& output, std::uint64_t value) { append_varint(output, value << 1); }

/// Writes one Thrift struct, whose field IDs must ascend in steps of at most 15.
class StructWriter {
 public:
  explicit StructWriter(std::string& output, int previous_id = 0)
      : output_(output), previous_id_(previous_id) {}

  void begin_field(int id, ThriftType type) {
    output_.push_back(static_cast<char>((id - std::exchange(previous_id_, id)) << 4 | type));
  }

  void write_integer(int id, ThriftType type, std::uint64_t value) {
    begin_field(id, type);
    append_integer(output_, value);
  }

  /// The caller appends the `size` elements.
  void begin_list(int id, ThriftType element_type, std::size_t size) {
    constexpr std::size_t kLongListMarker = 15;
    begin_field(id, kList);
    output_.push_back(static_cast<char>(std::min(size, kLongListMarker) << 4 | element_type));
    if (size >= kLongListMarker) append_varint(output_, size);
  }

  void end_struct() { output_.push_back(0); }

 private:
  std::string& output_;
  int previous_id_;
};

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

void append_column_chunk(std::string& output, const ColumnDefinition& column, const Chunk& chunk) {
  StructWriter column_chunk(output);
  column_chunk.write_integer(/*file_offset*/ 2, kInt64, 0);
  column_chunk.begin_field(/*meta_data*/ 3, kStruct);

  StructWriter metadata(output);
  metadata.write_integer(/*type*/ 1, kInt32, get_parquet_type(column.type));
  metadata.begin_list(/*encodings*/ 2, kInt32, 2);
  append_integer(output, kRleEncoding);
  append_integer(output, chunk.pages.encoding);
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
    append_column_chunk(file, column, {offset, size, group.row_count, pages});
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
  empty_file.remove_prefix(kMagic.size());
  empty_file.remove_suffix(sizeof(std::uint32_t) + kMagic.size());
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

Result<std::string> splice_parquet(std::span<const ColumnDefinition> definitions,
                                   std::span<RowGroup> row_groups,
                                   std::span<const std::string_view> sources) {
  const std::string empty_file = encode_parquet(definitions, {}, {}).bytes;
  std::size_t entry_size = kMaxRowGroupEntrySize;
  for (const ColumnDefinition& column : definitions)
    entry_size += kMaxChunkEntrySize + column.name.size();
  std::size_t capacity = empty_file.size() + entry_size;
  for (const RowGroup& group : row_groups) capacity += group.extent.size + entry_size;

  std::string file;
  file.reserve(capacity);
  file += kMagic;
  for (const auto& [group, source] : std::views::zip(row_groups, sources)) {
    const std::uint64_t source_offset = std::exchange(group.extent.offset, file.size());
    file += source.substr(source_offset, group.extent.size);
  }
  const std::size_t data_size = file.size();
  RETURN_IF_ERROR(append_file_metadata(file, empty_file, definitions, row_groups));
  const auto metadata_size = static_cast<std::uint32_t>(file.size() - data_size);
  file.append(reinterpret_cast<const char*>(&metadata_size), sizeof(metadata_size));
  file += kMagic;
  return file;
}

}  // namespace fenceline
