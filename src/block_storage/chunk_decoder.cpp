#include "block_storage/chunk_decoder.h"

#include <absl/container/fixed_array.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>

#include "block_storage/byte_reader.h"
#include "common/allocation_guard.h"

namespace fenceline {
namespace {

/// Follows a decompressed page, so that unpacking may load a whole word at the last byte.
constexpr std::size_t kPagePaddingSize = sizeof(UInt128);
/// Zstandard needs at least 4 bytes for a block of 128 KiB.
constexpr std::uint64_t kMaxCompressionRatio = 1 << 15;
constexpr std::uint64_t kMaxDeltaBlockSize = 1 << 16;

// Buffers of the usual size are on the stack, which is in the processor's cache.
using PageBuffer = absl::FixedArray<char, 48 << 10>;
using IntegerBuffer = absl::FixedArray<std::int64_t, 1024>;

void check_input(bool condition, const char* message) {
  if (!condition) throw MalformedInput(message);
}

struct PageHeader {
  std::uint64_t uncompressed_size = 0;
  std::uint64_t compressed_size = 0;
  std::uint64_t row_count = 0;
  std::uint64_t encoding = 0;
};

/// Reads a PageHeader in Thrift's compact protocol. Without statistics it holds only integers and
/// nested structs.
PageHeader read_page_header(ByteReader& input) {
  enum FieldType : std::uint8_t { kStop = 0, kInt32 = 5, kStruct = 12 };
  // The integer fields of PageHeader and of DataPageHeader, by field ID.
  std::array<std::array<std::uint64_t, 8>, 3> fields{};
  std::array<std::size_t, 3> field_ids{};
  for (std::size_t depth = 0;;) {
    const auto tag = input.read_value<std::uint8_t>();
    if (tag == kStop) {
      if (depth-- == 0) break;
      continue;
    }
    const std::size_t field_id = field_ids[depth] += tag >> 4;
    if ((tag & 0xf) == kStruct) {
      check_input(++depth < field_ids.size(), "a page header is nested too deeply");
      field_ids[depth] = 0;
    } else {
      check_input((tag & 0xf) == kInt32 && field_id < fields[depth].size(),
                  "a page header has an unknown field");
      fields[depth][field_id] = static_cast<std::uint32_t>(input.read_zigzag());
    }
  }
  check_input(fields[0][1] == 0, "a page is not a version 1 data page");
  return {fields[0][2], fields[0][3], fields[1][1], fields[1][2]};
}

/// Fills `page`, which includes the padding.
void decompress_page(std::string_view compressed, PageBuffer& page) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::size_t size = page.size() - kPagePaddingSize;
  check_input(ZSTD_decompressDCtx(context.get(), page.data(), page.size(), compressed.data(),
                                  compressed.size()) == size,
              "a page does not decompress");
  std::memset(page.data() + size, 0, kPagePaddingSize);
}

bool get_bit(std::string_view bits, std::size_t index) {
  return (static_cast<std::uint8_t>(bits[index / 8]) >> (index % 8) & 1) != 0;
}

/// Decodes the first `row_count` definition levels. The result ends with the last NULL among them.
std::vector<std::uint8_t> read_null_flags(ByteReader& page, std::size_t row_count) {
  ByteReader runs(page.read_bytes(page.read_value<std::uint32_t>()));
  std::vector<std::uint8_t> null_flags;
  const auto set_null = [&](std::size_t first, std::size_t end) {
    null_flags.resize(first);
    null_flags.resize(end, 1);
  };
  for (std::size_t row = 0; row < row_count;) {
    const std::uint64_t header = runs.read_varint();
    if ((header & 1) == 0) {
      const std::size_t end = row + std::min(header >> 1, row_count - row);
      if (runs.read_value<std::uint8_t>() == 0) set_null(row, end);
      row = end;
      continue;
    }
    const std::string_view bits = runs.read_bytes(header >> 1);
    for (std::size_t index = 0; index < bits.size() * 8 && row < row_count; ++index, ++row) {
      if (!get_bit(bits, index)) set_null(row, row + 1);
    }
  }
  return null_flags;
}

/// Adds `count` deltas of `bit_width` bits to `value`, and stores each sum. `Word` has at least 7
/// bits more than `bit_width`.
template <typename Word>
void add_deltas(const char* packed, std::size_t bit_width, std::uint64_t min_delta,
                std::size_t count, std::uint64_t value, std::int64_t* output) {
  const Word mask = (Word{1} << bit_width) - 1;
  for (std::size_t index = 0, bit = 0; index < count; ++index, bit += bit_width) {
    Word word;
    std::memcpy(&word, packed + bit / 8, sizeof(word));
    value += min_delta + static_cast<std::uint64_t>(word >> (bit % 8) & mask);
    output[index] = static_cast<std::int64_t>(value);
  }
}

/// Consumes a DELTA_BINARY_PACKED sequence, and fills `values`, which is not empty, with its first
/// values. Those of a 32-bit sequence are valid in their lower 32 bits.
void read_delta_values(ByteReader& page, IntegerBuffer& values) {
  const std::size_t count = values.size();
  const std::uint64_t block_size = page.read_varint();
  const std::uint64_t miniblock_count = page.read_varint();
  const std::uint64_t total_count = page.read_varint();
  check_input(block_size <= kMaxDeltaBlockSize && miniblock_count > 0 &&
                  block_size / miniblock_count >= 8 && block_size / miniblock_count % 8 == 0 &&
                  count <= total_count,
              "a delta header is invalid");
  const std::size_t miniblock_size = block_size / miniblock_count;
  values[0] = static_cast<std::int64_t>(page.read_zigzag());
  for (std::size_t index = 1; index < total_count;) {
    const std::uint64_t min_delta = page.read_zigzag();
    for (const char width_byte : page.read_bytes(miniblock_count)) {
      if (index >= total_count) break;
      const std::size_t bit_width = static_cast<std::uint8_t>(width_byte);
      check_input(bit_width <= 64, "a bit width exceeds 64");
      const char* packed = page.read_bytes(miniblock_size / 8 * bit_width).data();
      if (index < count) {
        (bit_width <= 56 ? add_deltas<std::uint64_t>
                         : add_deltas<UInt128>)(packed, bit_width, min_delta,
                                                std::min(miniblock_size, count - index),
                                                static_cast<std::uint64_t>(values[index - 1]),
                                                &values[index]);
      }
      index += miniblock_size;
    }
  }
}

void append_integers(ByteReader& page, ChunkType type, RowRange range, ColumnVector& column) {
  IntegerBuffer values(range.end);
  read_delta_values(page, values);
  const std::span selected(&values[range.first], range.size());
  if (type == ChunkType::kInt32) {
    for (std::int64_t& value : selected) value = static_cast<std::int32_t>(value);
  }
  column.integers.insert(column.integers.end(), selected.begin(), selected.end());
}

/// DELTA_LENGTH_BYTE_ARRAY holds all lengths, and then the strings back to back.
void append_strings(ByteReader& page, RowRange range, ColumnVector& column) {
  IntegerBuffer lengths(range.end);
  read_delta_values(page, lengths);
  std::size_t skipped_size = 0;
  for (std::size_t index = 0; index < range.first; ++index) {
    skipped_size += static_cast<std::uint32_t>(lengths[index]);
  }
  std::size_t offset = column.bytes.size();
  for (std::size_t index = range.first; index < range.end; ++index) {
    offset += static_cast<std::uint32_t>(lengths[index]);
    column.offsets.push_back(static_cast<std::uint32_t>(offset));
  }
  check_input(offset <= std::numeric_limits<std::uint32_t>::max(), "the strings exceed 4 GiB");
  page.read_bytes(skipped_size);
  column.bytes.append(page.read_bytes(offset - column.bytes.size()));
}

/// `range` counts the values that are not NULL.
void append_values(ByteReader& page, ChunkType type, RowRange range, ColumnVector& column) {
  if (range.size() == 0) return;
  const auto read_plain = [&](std::size_t value_size, auto append_value) {
    page.read_bytes(range.first * value_size);
    for (std::size_t index = 0; index < range.size(); ++index) append_value();
  };
  switch (type) {
    case ChunkType::kBoolean: {
      const std::string_view bits = page.read_bytes((range.end + 7) / 8);
      for (std::size_t index = range.first; index < range.end; ++index) {
        column.integers.push_back(get_bit(bits, index) ? 1 : 0);
      }
      return;
    }
    case ChunkType::kInt32:
    case ChunkType::kInt64:
      return append_integers(page, type, range, column);
    case ChunkType::kFloat:
      return read_plain(sizeof(float), [&] { column.doubles.push_back(page.read_value<float>()); });
    case ChunkType::kDouble:
      return read_plain(sizeof(double),
                        [&] { column.doubles.push_back(page.read_value<double>()); });
    case ChunkType::kByteArray:
      return append_strings(page, range, column);
    case ChunkType::kUuid:
      return read_plain(kUuidSize, [&] { column.append_bytes(page.read_bytes(kUuidSize)); });
    case ChunkType::kWideDecimal:
      return read_plain(sizeof(Int128), [&] {
        column.wide_integers.push_back(std::byteswap(page.read_value<Int128>()));
      });
  }
}

/// `rows` is relative to the page.
void append_rows(ByteReader page, ChunkType type, RowRange rows, ColumnVector& column) {
  const std::vector<std::uint8_t> null_flags = read_null_flags(page, rows.end);
  const auto count_values = [&](std::size_t end) {
    const auto flags = std::span(null_flags).first(std::min(end, null_flags.size()));
    return end - static_cast<std::size_t>(std::ranges::count(flags, 1));
  };
  const RowRange range{count_values(rows.first), count_values(rows.end)};
  if (range.size() == rows.size()) return append_values(page, type, range, column);
  ColumnVector values(column.physical_type);
  append_values(page, type, range, values);
  std::size_t value_index = 0;
  for (std::size_t row = rows.first; row < rows.end; ++row) {
    if (row < null_flags.size() && null_flags[row] != 0) {
      column.append_null();
    } else {
      column.append_range(values, value_index++, 1);
    }
  }
}

}  // namespace

ChunkType get_chunk_type(const DataType& type) {
  using enum TypeId;
  if (type.is_array || type == DataType{kNumeric}) return ChunkType::kByteArray;
  switch (type.id) {
    case kBoolean:
      return ChunkType::kBoolean;
    case kSmallint:
    case kInteger:
    case kDate:
      return ChunkType::kInt32;
    case kBigint:
    case kTimestamp:
    case kTimestampTz:
    case kTime:
      return ChunkType::kInt64;
    case kInterval:
      return ChunkType::kWideDecimal;
    case kNumeric:
      return type.precision > kMaxIntegerPrecision ? ChunkType::kWideDecimal : ChunkType::kInt64;
    case kReal:
      return ChunkType::kFloat;
    case kDouble:
      return ChunkType::kDouble;
    case kUuid:
      return ChunkType::kUuid;
    default:
      return ChunkType::kByteArray;
  }
}

PhysicalType get_physical_type(ChunkType type) {
  using enum ChunkType;
  if (type == kFloat || type == kDouble) return PhysicalType::kDouble;
  if (type == kByteArray || type == kUuid) return PhysicalType::kBytes;
  return type == kWideDecimal ? PhysicalType::kWideInteger : PhysicalType::kInteger;
}

Status append_column_chunk(std::string_view chunk, ChunkType type, RowRange rows,
                           ColumnVector& column) {
  column.reserve(rows.size());
  if (type == ChunkType::kUuid) column.bytes.reserve(rows.size() * kUuidSize);
  try {
    ByteReader input(chunk);
    for (std::size_t page_start = 0; rows.first < rows.end;) {
      const PageHeader header = read_page_header(input);
      const std::string_view compressed = input.read_bytes(header.compressed_size);
      const std::size_t end = std::min(rows.end, page_start + header.row_count);
      if (rows.first < end) {
        check_input(header.uncompressed_size <= compressed.size() * kMaxCompressionRatio,
                    "a page has an impossible size");
        // The page, and the values that are copied from it.
        RETURN_IF_ERROR(check_allocation(2 * header.uncompressed_size));
        PageBuffer page(header.uncompressed_size + kPagePaddingSize);
        decompress_page(compressed, page);
        append_rows(ByteReader({page.data(), header.uncompressed_size}), type,
                    {rows.first - page_start, end - page_start}, column);
        rows.first = end;
      }
      page_start += header.row_count;
    }
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "cannot decode a column chunk of type={}: {}",
                      std::to_underlying(type), error.what());
  }
  return {};
}

Result<ColumnVector> decode_column_chunk(std::string_view chunk, ChunkType type, RowRange rows) {
  ColumnVector column(get_physical_type(type));
  RETURN_IF_ERROR(append_column_chunk(chunk, type, rows, column));
  column.bytes.shrink_to_fit();
  return column;
}

Result<ChunkPages> read_chunk_pages(std::string_view chunk) {
  ChunkPages pages{.uncompressed_size = chunk.size()};
  try {
    for (ByteReader input(chunk); input.get_remaining_size() > 0; ++pages.count) {
      const PageHeader header = read_page_header(input);
      input.read_bytes(header.compressed_size);
      pages.uncompressed_size += header.uncompressed_size - header.compressed_size;
      pages.encoding = header.encoding;
    }
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "cannot read the pages of a column chunk: {}",
                      error.what());
  }
  return pages;
}

}  // namespace fenceline
