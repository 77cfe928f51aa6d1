#include "block_storage/parquet_splice.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

struct Table {
  void add_column(DataType type, const Value& value, std::size_t row_count) {
    definitions.push_back({.name = fmt::format("column_{}", definitions.size()), .type = type});
    ColumnVector& column = columns.emplace_back(type.get_physical_type());
    for (std::size_t row = 0; row < row_count; ++row)
      column.append_value(row % 7 == 0 ? Value() : value);
  }

  std::vector<ColumnDefinition> definitions;
  std::vector<ColumnVector> columns;
};

/// Splices the row groups in reverse order, after renaming a column, and compares the file with the
/// one that `encode_parquet` writes.
void expect_encoder_output(Table table, std::size_t group_size) {
  std::vector<std::uint32_t> order(table.columns[0].size());
  std::ranges::iota(order, 0U);
  std::vector<RowList> group_rows;
  for (const auto rows : order | std::views::chunk(group_size)) group_rows.emplace_back(rows);
  ParquetFile source = encode_parquet(table.definitions, table.columns, group_rows);

  table.definitions[0].name = "renamed";
  std::ranges::reverse(group_rows);
  const ParquetFile expected = encode_parquet(table.definitions, table.columns, group_rows);
  std::ranges::reverse(source.row_groups);
  const std::vector<std::string_view> sources(group_rows.size(), source.bytes);
  EXPECT_EQ(expect_ok(splice_parquet(table.definitions, source.row_groups, sources)),
            expected.bytes);
  EXPECT_TRUE(std::ranges::equal(source.row_groups, expected.row_groups, {}, &RowGroup::extent,
                                 &RowGroup::extent));
}

TEST(ParquetSpliceTest, writes_the_bytes_of_the_encoder_for_every_type) {
  using enum TypeId;
  constexpr std::size_t kRowCount = 30;
  Table table;
  for (const TypeId id : {kBoolean, kSmallint, kInteger, kBigint, kDate, kTimestamp, kTimestampTz})
    table.add_column({id}, std::int64_t{1}, kRowCount);
  for (const TypeId id : {kReal, kDouble}) table.add_column({id}, 1.5, kRowCount);
  for (const TypeId id : {kText, kVarchar, kBytea, kUuid})
    table.add_column({id}, std::string(16, 'a'), kRowCount);
  table.add_column({.id = kNumeric, .precision = 18}, std::int64_t{1}, kRowCount);
  // Thrift lists have a longer header from 15 elements, here columns and row groups.
  expect_encoder_output(table, 3);
  table.add_column({.id = kNumeric, .precision = 30}, Int128{1}, kRowCount);
  for (const std::size_t group_size : {1, 2, 30}) expect_encoder_output(table, group_size);
}

TEST(ParquetSpliceTest, writes_the_bytes_of_the_encoder_for_chunks_of_several_pages) {
  Table table;
  table.add_column({TypeId::kText}, std::string(1000, 'a'), 8000);
  expect_encoder_output(table, 5000);
}

}  // namespace
}  // namespace fenceline
