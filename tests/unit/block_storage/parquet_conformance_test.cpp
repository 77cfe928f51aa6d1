#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <gtest/gtest.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <random>
#include <ranges>

#include "block_storage/parquet_codec.h"

namespace fenceline {
namespace {

template <typename T>
Value convert_value(const T& value, const DataType& type) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<std::int64_t>(value);
  } else if constexpr (std::is_floating_point_v<T>) {
    return static_cast<double>(value);
  } else if constexpr (std::is_same_v<T, parquet::ByteArray>) {
    return std::string(value.ptr, value.ptr + value.len);
  } else {
    if (type.id == TypeId::kUuid) return std::string(value.ptr, value.ptr + kUuidSize);
    Int128 number = 0;
    std::memcpy(&number, value.ptr, sizeof(number));
    return std::byteswap(number);
  }
}

template <typename ParquetType>
std::vector<Value> read_with_library(const std::string& bytes, const DataType& type) {
  const auto file = parquet::ParquetFileReader::Open(
      std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(bytes)));
  std::vector<Value> values;
  for (int group = 0; group < file->metadata()->num_row_groups(); ++group) {
    const auto reader = std::static_pointer_cast<parquet::TypedColumnReader<ParquetType>>(
        file->RowGroup(group)->Column(0));
    while (reader->HasNext()) {
      typename ParquetType::c_type value{};
      std::int16_t level = 0;
      std::int64_t value_count = 0;
      reader->ReadBatch(1, &level, nullptr, &value, &value_count);
      values.push_back(value_count == 0 ? Value() : convert_value(value, type));
    }
  }
  return values;
}

/// `make_value` derives a value from a number. The numbers cover each bit width.
template <typename ParquetType>
void expect_library_reads(DataType type, const std::function<Value(std::int64_t)>& make_value) {
  const ColumnDefinition definition{.name = "value", .type = type};
  for (int shift = 0; shift < 64; ++shift) {
    SCOPED_TRACE(fmt::format("type={} shift={}", type, shift));
    std::mt19937_64 random(shift);
    const std::size_t row_count = 1 + random() % 3000;
    const std::uint64_t null_percentage = std::array{0, 0, 0, 1, 50, 99, 100}[shift % 7];
    ColumnVector column(type.get_physical_type());
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::int64_t number = static_cast<std::int64_t>(random()) >> shift;
      column.append_value(random() % 100 < null_percentage ? Value() : make_value(number));
    }
    std::vector<std::uint32_t> order(row_count);
    std::ranges::iota(order, 0U);
    std::ranges::shuffle(order | std::views::drop(row_count / 2), random);
    std::vector<RowList> row_groups;
    for (const auto rows : order | std::views::chunk(1 + random() % 2500))
      row_groups.emplace_back(rows);

    const ParquetFile file = encode_parquet({&definition, 1}, {&column, 1}, row_groups);
    const auto get_value = [&](std::uint32_t row) { return column.get_value(row); };
    ASSERT_TRUE(std::ranges::equal(read_with_library<ParquetType>(file.bytes, type),
                                   order | std::views::transform(get_value)));
  }
}

TEST(ParquetConformanceTest, library_reads_the_values_of_every_chunk_type) {
  using enum TypeId;
  expect_library_reads<parquet::BooleanType>({kBoolean},
                                             [](std::int64_t number) { return number & 1; });
  expect_library_reads<parquet::Int32Type>({kInteger},
                                           [](std::int64_t number) { return number >> 32; });
  expect_library_reads<parquet::Int64Type>({kBigint}, [](std::int64_t number) { return number; });
  expect_library_reads<parquet::FloatType>(
      {kReal}, [](std::int64_t number) { return double{static_cast<float>(number)}; });
  expect_library_reads<parquet::DoubleType>(
      {kDouble}, [](std::int64_t number) { return static_cast<double>(number); });
  expect_library_reads<parquet::ByteArrayType>(
      {kText}, [](std::int64_t number) { return number == 0 ? "" : std::to_string(number); });
  expect_library_reads<parquet::FLBAType>(
      {kUuid}, [](std::int64_t number) { return fmt::format("{:016x}", std::uint64_t(number)); });
  expect_library_reads<parquet::FLBAType>({.id = kNumeric, .precision = 30},
                                          [](std::int64_t number) { return Int128{number} * 999; });
}

}  // namespace
}  // namespace fenceline
