#include "block_storage/row_group_slice.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "block_storage/parquet_codec.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

constexpr std::size_t kRowCount = 1024;
constexpr std::size_t kRowsPerKey = 20;

Value generate_value(const DataType& type, std::mt19937_64& random, int bit_count) {
  const auto integer = static_cast<std::int64_t>(random()) >> (64 - bit_count);
  switch (get_chunk_type(type)) {
    case ChunkType::kBoolean:
      return integer & 1;
    case ChunkType::kInt32:
      return std::int64_t{static_cast<std::int32_t>(integer)};
    case ChunkType::kInt64:
      return integer;
    case ChunkType::kFloat:
    case ChunkType::kDouble:
      return double{static_cast<float>(integer)};
    case ChunkType::kByteArray:
      return std::to_string(integer).substr(random() % 2);
    case ChunkType::kUuid:
      return fmt::format("{:016x}", static_cast<std::uint64_t>(integer));
    case ChunkType::kWideDecimal:
      return Int128{integer} * 1'000'000'007;
  }
  std::unreachable();
}

/// One row group with a sorted key column, one of `cycle_size` values, and one of each chunk type.
struct TestRowGroup {
  TestRowGroup(int bit_count, double null_fraction, std::size_t cycle_size = 3) {
    using enum TypeId;
    std::mt19937_64 random(static_cast<std::uint64_t>(bit_count));
    std::vector<ColumnDefinition> definitions;
    for (const TypeId id :
         {kBigint, kInteger, kBoolean, kDate, kBigint, kReal, kDouble, kText, kUuid, kNumeric}) {
      const DataType type{id, static_cast<std::uint8_t>(id == kNumeric ? 38 : 0)};
      definitions.push_back({.name = std::to_string(columns.size()), .type = type});
      ColumnVector& column = columns.emplace_back(type.get_physical_type());
      for (std::size_t row = 0; row < kRowCount; ++row) {
        if (columns.size() <= 2) {
          column.append_value(static_cast<std::int64_t>(columns.size() == 1 ? row / kRowsPerKey
                                                                            : row % cycle_size));
        } else if (std::bernoulli_distribution(null_fraction)(random)) {
          column.append_null();
        } else {
          column.append_value(generate_value(type, random, bit_count));
        }
      }
    }
    std::vector<std::uint32_t> rows(kRowCount);
    std::iota(rows.begin(), rows.end(), 0);
    const ParquetFile file = encode_parquet(definitions, columns, std::array{RowList(rows)});
    const RowGroup& row_group = file.row_groups.front();
    bytes = file.bytes.substr(row_group.extent.offset, row_group.extent.size);
    for (std::size_t offset = 0; const std::size_t size : row_group.chunk_sizes) {
      chunks.push_back({offset, size, get_chunk_type(definitions[chunks.size()].type)});
      types.emplace_back(chunks.back().type);
      offset += size;
    }
  }

  void expect_slice(const RowSelector& selector, const std::vector<std::size_t>& rows) const {
    const RowBatch batch = expect_ok(
        decode_slice(expect_ok(evaluate_slice(bytes, kRowCount, chunks, selector)), types));
    ASSERT_EQ(batch.row_count, rows.size());
    for (std::size_t position = 0; position < columns.size(); ++position) {
      for (std::size_t index = 0; index < rows.size(); ++index) {
        ASSERT_TRUE(batch.columns[position]->get_value(index) ==
                    columns[position].get_value(rows[index]))
            << "position=" << position << " row=" << rows[index];
      }
    }
  }

  std::vector<ColumnVector> columns;
  std::string bytes;
  std::vector<ChunkLocation> chunks;
  std::vector<std::optional<ChunkType>> types;
};

constexpr std::array<std::size_t, 1> kKeyPositions = {0};

EncodedKey encode_integer(std::size_t value) {
  return encode_key_value(static_cast<std::int64_t>(value));
}

TEST(RowGroupSliceTest, returns_rows_of_key_range_for_every_bit_width_and_null_fraction) {
  for (int bit_count = 1; bit_count <= 64; ++bit_count) {
    for (const double null_fraction : {0.0, 0.02, 0.5, 1.0}) {
      SCOPED_TRACE(fmt::format("bit_count={} null_fraction={}", bit_count, null_fraction));
      const TestRowGroup row_group(bit_count, null_fraction);
      const auto key = static_cast<std::size_t>(bit_count - 1);
      std::vector<std::size_t> rows;
      for (std::size_t row = key * kRowsPerKey; row < kRowCount; ++row) {
        if (row / kRowsPerKey < key + 14) rows.push_back(row);
      }
      row_group.expect_slice({kKeyPositions, encode_integer(key), encode_integer(key + 14)}, rows);
    }
  }
}

TEST(RowGroupSliceTest, returns_only_rows_with_filter_values) {
  const TestRowGroup row_group(20, 0.3);
  const EncodedKey zero = encode_integer(0);
  const EncodedKey two = encode_integer(2);
  const std::array<std::string_view, 2> values = {zero, two};
  row_group.expect_slice({kKeyPositions, "", encode_integer(1), 1, std::span(values).first(1)},
                         {0, 3, 6, 9, 12, 15, 18});
  row_group.expect_slice({kKeyPositions, encode_integer(51), std::nullopt, 1, values},
                         {1020, 1022, 1023});
  row_group.expect_slice({kKeyPositions, encode_integer(3), std::nullopt, 0, values}, {});
}

TEST(RowGroupSliceTest, returns_rows_between_any_prefixes_of_two_column_keys) {
  const TestRowGroup row_group(20, 0.3, kRowsPerKey);
  const auto encode_row_key = [](std::size_t row) {
    return encode_integer(row / kRowsPerKey) + encode_integer(row % kRowsPerKey);
  };
  constexpr std::array<std::size_t, 2> kPositions = {0, 1};
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    const std::size_t lower_row = random() % (kRowCount + 50);
    const EncodedKey lower = encode_row_key(lower_row).substr(0, random() % 24);
    const std::size_t upper_row = lower_row + random() % 60;
    const EncodedKey upper = encode_row_key(upper_row).substr(0, random() % 24);
    const KeyRange range{lower, round % 10 == 0 ? std::nullopt : std::optional(upper)};
    std::vector<std::size_t> rows;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      if (range.contains(encode_row_key(row))) rows.push_back(row);
    }
    row_group.expect_slice({kPositions, range.lower, range.upper}, rows);
  }
}

TEST(RowGroupSliceTest, returns_only_rows_with_one_text_value) {
  constexpr std::size_t kTextPosition = 7;
  const TestRowGroup row_group(3, 0.3);
  const ColumnVector& column = row_group.columns[kTextPosition];
  for (const std::string text : {"", "-1", "2", "absent"}) {
    std::vector<std::size_t> rows;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      if (!column.is_null(row) && column.get_bytes(row) == text) rows.push_back(row);
    }
    EXPECT_EQ(rows.empty(), text == "absent");
    const EncodedKey value = encode_key_value(text);
    const std::array<std::string_view, 1> values = {value};
    row_group.expect_slice({.filter_position = kTextPosition, .filter_values = values}, rows);
  }
}

TEST(RowGroupSliceTest, rejects_truncated_row_group_and_slice) {
  const TestRowGroup row_group(20, 0.3);
  const EncodedKey upper = encode_integer(1);
  const RowSelector selector{kKeyPositions, "", upper};
  const std::string_view bytes = row_group.bytes;
  EXPECT_FALSE(
      evaluate_slice(bytes.substr(0, bytes.size() - 1), kRowCount, row_group.chunks, selector));
  const std::string slice = expect_ok(evaluate_slice(bytes, kRowCount, row_group.chunks, selector));
  for (std::size_t size = 0; size < slice.size(); ++size) {
    EXPECT_FALSE(decode_slice(slice.substr(0, size), row_group.types));
  }
}

}  // namespace
}  // namespace fenceline
