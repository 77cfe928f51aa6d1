#include "block_storage/chunk_encoder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>

#include "block_storage/thrift_writer.h"
#include "common/compression.h"

namespace fenceline {
namespace {

using Rows = std::span<const std::uint32_t>;

constexpr std::size_t kMaxPageRowCount = 1024;
constexpr std::size_t kMiniblockCount = 4;

template <typename T>
void append_plain(std::string& page, T value) {
  page.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

/// Appends one bit for each of `rows`.
void append_bits(std::string& page, Rows rows, auto get_bit) {
  for (const auto byte_rows : rows | std::views::chunk(8)) {
    unsigned byte = 0;
    for (const auto [index, row] : std::views::enumerate(byte_rows))
      byte |= (get_bit(row) ? 1U : 0U) << index;
    page.push_back(static_cast<char>(byte));
  }
}

/// Appends the definition levels as one run, which is bit-packed if they differ.
void append_levels(std::string& page, const ColumnVector& column, Rows rows,
                   std::size_t value_count) {
  std::string run;
  if (value_count == 0 || value_count == rows.size()) {
    append_varint(run, rows.size() << 1);
    run.push_back(value_count == 0 ? '\0' : '\1');
  } else {
    append_varint(run, (rows.size() + 7) / 8 << 1 | 1);
    append_bits(run, rows, [&](std::uint32_t row) { return !column.is_null(row); });
  }
  append_plain(page, static_cast<std::uint32_t>(run.size()));
  page += run;
}

/// Packs `values`, whose number is a multiple of 32, and returns the end of the output.
template <typename Unsigned>
char* pack_values(std::span<const Unsigned> values, unsigned bit_width, char* output) {
  if (bit_width == 0) return output;
  std::uint64_t word = 0;
  unsigned bit_count = 0;
  for (const std::uint64_t value : values) {
    word |= value << bit_count;
    bit_count += bit_width;
    if (bit_count < 64) continue;
    std::memcpy(output, &word, sizeof(word));
    output += sizeof(word);
    bit_count -= 64;
    word = bit_count == 0 ? 0 : value >> (bit_width - bit_count);
  }
  std::memcpy(output, &word, bit_count / 8);
  return output + bit_count / 8;
}

/// Appends DELTA_BINARY_PACKED values. Differences wrap around in the width of `Signed`.
template <typename Signed>
void append_deltas(std::string& page, Rows rows, auto get_value) {
  using Unsigned = std::make_unsigned_t<Signed>;
  constexpr std::size_t kMiniblockSize = 8 * sizeof(Signed);
  constexpr std::size_t kBlockSize = kMiniblockCount * kMiniblockSize;
  append_varint(page, kBlockSize);
  append_varint(page, kMiniblockCount);
  append_varint(page, rows.size());
  auto previous = static_cast<Unsigned>(rows.empty() ? 0 : get_value(rows.front()));
  append_zigzag(page, static_cast<Signed>(previous));
  for (std::size_t start = 1; start < rows.size(); start += kBlockSize) {
    const std::size_t count = std::min(kBlockSize, rows.size() - start);
    std::array<Unsigned, kBlockSize> deltas{};
    Signed min_delta = std::numeric_limits<Signed>::max();
    for (std::size_t index = 0; index < count; ++index) {
      const auto value = static_cast<Unsigned>(get_value(rows[start + index]));
      deltas[index] = value - std::exchange(previous, value);
      min_delta = std::min(min_delta, static_cast<Signed>(deltas[index]));
    }
    append_zigzag(page, min_delta);
    // The bit widths of the miniblocks, and then their values.
    std::array<char, kMiniblockCount + sizeof(deltas)> packed{};
    char* end = &packed[kMiniblockCount];
    for (std::size_t first = 0; first < count; first += kMiniblockSize) {
      Unsigned all_bits = 0;
      for (std::size_t index = first; index < std::min(count, first + kMiniblockSize); ++index) {
        deltas[index] -= static_cast<Unsigned>(min_delta);
        all_bits |= deltas[index];
      }
      const auto bit_width = static_cast<unsigned>(std::bit_width(all_bits));
      packed[first / kMiniblockSize] = static_cast<char>(bit_width);
      end = pack_values<Unsigned>({&deltas[first], kMiniblockSize}, bit_width, end);
    }
    page.append(packed.data(), end);
  }
}

void append_strings(std::string& page, const ColumnVector& column, Rows rows) {
  while (!rows.empty()) {
    // Consecutive rows take one copy.
    std::size_t count = 1;
    while (count < rows.size() && rows[count] == rows[0] + count) ++count;
    const std::size_t offset = column.offsets[rows[0]];
    page.append(column.bytes.data() + offset, column.offsets[rows[0] + count] - offset);
    rows = rows.subspan(count);
  }
}

/// No value of `rows` is NULL.
ParquetEncoding append_values(std::string& page, ChunkType type, const ColumnVector& column,
                              Rows rows) {
  const auto get_integer = [&](std::uint32_t row) { return column.integers[row]; };
  const auto get_length = [&](std::uint32_t row) { return column.get_bytes(row).size(); };
  switch (type) {
    case ChunkType::kInt32:
      append_deltas<std::int32_t>(page, rows, get_integer);
      return kDeltaBinaryPacked;
    case ChunkType::kInt64:
      append_deltas<std::int64_t>(page, rows, get_integer);
      return kDeltaBinaryPacked;
    case ChunkType::kByteArray:
      append_deltas<std::int32_t>(page, rows, get_length);
      append_strings(page, column, rows);
      return kDeltaLengthByteArray;
    case ChunkType::kBoolean:
      append_bits(page, rows, [&](std::uint32_t row) { return get_integer(row) != 0; });
      break;
    case ChunkType::kFloat:
      for (const std::uint32_t row : rows)
        append_plain(page, static_cast<float>(column.doubles[row]));
      break;
    case ChunkType::kDouble:
      for (const std::uint32_t row : rows) append_plain(page, column.doubles[row]);
      break;
    case ChunkType::kUuid:
      append_strings(page, column, rows);
      break;
    case ChunkType::kWideDecimal:
      for (const std::uint32_t row : rows)
        append_plain(page, std::byteswap(column.wide_integers[row]));
      break;
  }
  return kPlain;
}

void append_page(std::string& file, ChunkType type, const ColumnVector& column, Rows rows) {
  std::array<std::uint32_t, kMaxPageRowCount> selected;
  Rows value_rows = rows;
  if (!column.null_flags.empty()) {
    const auto has_value = [&](std::uint32_t row) { return !column.is_null(row); };
    value_rows = {selected.begin(), std::ranges::copy_if(rows, selected.begin(), has_value).out};
  }
  std::string page;
  page.reserve(rows.size() * sizeof(std::int64_t));
  append_levels(page, column, rows, value_rows.size());
  const ParquetEncoding encoding = append_values(page, type, column, value_rows);
  const std::string compressed = compress_bytes(page);

  StructWriter header(file);
  header.write_integer(/*type*/ 1, kInt32, kDataPageType);
  header.write_integer(/*uncompressed_page_size*/ 2, kInt32, page.size());
  header.write_integer(/*compressed_page_size*/ 3, kInt32, compressed.size());
  header.begin_field(/*data_page_header*/ 5, kStruct);
  StructWriter data_header(file);
  data_header.write_integer(/*num_values*/ 1, kInt32, rows.size());
  data_header.write_integer(/*encoding*/ 2, kInt32, encoding);
  data_header.write_integer(/*definition_level_encoding*/ 3, kInt32, kRle);
  data_header.write_integer(/*repetition_level_encoding*/ 4, kInt32, kRle);
  data_header.end_struct();
  header.end_struct();
  file += compressed;
}

}  // namespace

void append_column_chunk(std::string& file, ChunkType type, const ColumnVector& column, Rows rows) {
  for (const Rows page_rows : rows | std::views::chunk(kMaxPageRowCount))
    append_page(file, type, column, page_rows);
}

}  // namespace fenceline
