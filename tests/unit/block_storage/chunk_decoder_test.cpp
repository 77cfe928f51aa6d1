#include "block_storage/chunk_decoder.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <limits>
#include <numeric>

#include "block_storage/parquet_codec.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// Encodes one chunk, and decodes all of it and ranges within it.
void expect_round_trip(TypeId type_id, std::size_t row_count,
                       const std::function<Value(std::size_t)>& get_value) {
  const ColumnDefinition definition{.name = "value", .type = {type_id}};
  ColumnVector column(definition.type.get_physical_type());
  for (std::size_t row = 0; row < row_count; ++row) column.append_value(get_value(row));
  std::vector<std::uint32_t> order(row_count);
  std::ranges::iota(order, 0U);
  const ParquetFile file =
      encode_parquet({&definition, 1}, {&column, 1}, std::array{RowList(order)});
  const Extent& extent = file.row_groups[0].extent;
  const std::string chunk = file.bytes.substr(extent.offset, extent.size);

  for (const RowRange rows :
       {RowRange{0, row_count}, RowRange{row_count / 3, row_count - row_count / 4},
        RowRange{row_count - 1, row_count}}) {
    const ColumnVector decoded =
        expect_ok(decode_column_chunk(chunk, get_chunk_type(definition.type), rows));
    ASSERT_EQ(decoded.size(), rows.size());
    for (std::size_t row = rows.first; row < rows.end; ++row) {
      ASSERT_TRUE(decoded.get_value(row - rows.first) == get_value(row))
          << "row=" << row << " row_count=" << row_count;
    }
  }
}

template <typename Integer>
Value get_extreme_value(std::size_t row) {
  using Limits = std::numeric_limits<Integer>;
  return std::array<std::int64_t, 5>{Limits::min(), Limits::max(), 0, Limits::min(), -1}[row % 5];
}

Value get_string(std::size_t row) {
  return std::string(row % 61, static_cast<char>('a' + row % 7));
}

TEST(ChunkDecoderTest, decodes_deltas_that_overflow_at_each_block_boundary) {
  // The first value is in the header; miniblocks have 32 or 64 values, and blocks 128 or 256.
  for (const std::size_t row_count : {1, 2, 33, 34, 65, 66, 129, 130, 257, 258}) {
    expect_round_trip(TypeId::kInteger, row_count, get_extreme_value<std::int32_t>);
    expect_round_trip(TypeId::kBigint, row_count, get_extreme_value<std::int64_t>);
    expect_round_trip(TypeId::kText, row_count, get_string);
  }
}

TEST(ChunkDecoderTest, decodes_chunks_without_values_or_without_bytes) {
  expect_round_trip(TypeId::kBigint, 100, [](std::size_t) { return Value(); });
  expect_round_trip(TypeId::kText, 100, [](std::size_t) { return Value(); });
  expect_round_trip(TypeId::kText, 100, [](std::size_t) { return Value(std::string()); });
}

TEST(ChunkDecoderTest, decodes_chunks_of_several_pages) {
  constexpr std::size_t kRowCount = 200'000;
  const auto add_nulls = [](auto get_value) {
    return [=](std::size_t row) {
      return row % 11 == 0 || row / 45'000 == 1 ? Value() : get_value(row);
    };
  };
  expect_round_trip(TypeId::kBigint, kRowCount, add_nulls(get_extreme_value<std::int64_t>));
  expect_round_trip(TypeId::kText, kRowCount, add_nulls(get_string));
}

}  // namespace
}  // namespace fenceline
