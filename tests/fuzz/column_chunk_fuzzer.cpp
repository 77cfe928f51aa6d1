// Input: a chunk type, a row range and one Parquet page before compression. The page gets a valid
// header and frame, because a mutation would otherwise rarely pass Zstandard.

#include <algorithm>
#include <span>

#include "block_storage/chunk_decoder.h"
#include "common/compression.h"
#include "common/record_codec.h"
#include "fuzzer.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxRowCount = 600;

/// Returns a version 1 data page, whose header is in Thrift's compact protocol.
std::string encode_page(std::string_view content, std::size_t row_count) {
  const std::string frame = compress_bytes(content);
  std::string page;
  const auto append_next_integer = [&](std::size_t value) {
    page += '\x15';
    append_varint(page, 2 * value);
  };
  for (const std::size_t value : {std::size_t{0}, content.size(), frame.size()})
    append_next_integer(value);
  page += '\x2c';  // Field 5, the DataPageHeader.
  append_next_integer(row_count);
  return page + std::string(2, '\0') + frame;
}

bool have_same_bits(const ColumnVector& left, const ColumnVector& right) {
  return left.integers == right.integers && left.wide_integers == right.wide_integers &&
         std::ranges::equal(std::as_bytes(std::span(left.doubles)),
                            std::as_bytes(std::span(right.doubles))) &&
         left.offsets == right.offsets && left.bytes == right.bytes &&
         left.null_flags == right.null_flags;
}

}  // namespace

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  const auto type = static_cast<ChunkType>(
      provider.ConsumeIntegralInRange<int>(0, std::to_underlying(ChunkType::kWideDecimal)));
  const auto page_row_count = provider.ConsumeIntegralInRange<std::size_t>(1, kMaxRowCount);
  const auto end = provider.ConsumeIntegralInRange<std::size_t>(1, 2 * page_row_count);
  const RowRange rows{provider.ConsumeIntegralInRange<std::size_t>(0, end - 1), end};
  const std::string content = provider.ConsumeRemainingBytesAsString();
  std::ignore = decode_column_chunk(content, type, rows);
  std::ignore = read_chunk_pages(content);

  const std::string page = encode_page(content, page_row_count);
  const Result<ColumnVector> part = decode_column_chunk(page + page, type, rows);
  FENCELINE_ASSERT(!part || part->size() == rows.size());
  // Skipping to a row must give the values that decoding from the start gives.
  const Result<ColumnVector> whole = decode_column_chunk(page + page, type, {0, end});
  if (!whole) return;
  FENCELINE_ASSERT(part && whole->size() == end);
  ColumnVector expected(whole->physical_type);
  ColumnVector actual(whole->physical_type);
  for (std::size_t row = 0; row < rows.size(); ++row) {
    expected.append_value(whole->get_value(rows.first + row));
    actual.append_value(part->get_value(row));
  }
  FENCELINE_ASSERT(have_same_bits(actual, expected));
}

}  // namespace fenceline
