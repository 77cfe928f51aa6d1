#include "catalog/row_group_placement.h"

#include <gtest/gtest.h>

#include <set>

namespace fenceline {
namespace {

constexpr std::size_t kMonthCount = 12;
const RowGroup kRowGroup{{.size = 30'000, .checksum = Checksum{1}}, 1024};

TableVersion make_monthly_table(std::uint64_t table_id) {
  TableVersion table{.table_id = TableId{table_id}};
  for (std::int64_t day = 0; table.partitions.size() < kMonthCount; day += 30) {
    table.partitions.add_partition(
        {std::to_string(day), {encode_key_value(day), encode_key_value(day + 30)}});
  }
  return table;
}

TEST(RowGroupPlacement, groups_adjacent_partitions_but_not_tables_or_positions) {
  std::set<Placement> placements;
  for (const TableVersion& table : {make_monthly_table(1), make_monthly_table(2)}) {
    for (std::size_t index = 0; index < kMonthCount; ++index) {
      for (const std::uint64_t first_row : {0U, 1000U, 1024U}) {
        placements.insert(compute_placement(table, index, kRowGroup, first_row));
      }
    }
  }
  // Two tables, three groups of partitions, and two positions.
  EXPECT_EQ(placements.size(), 2 * 3 * 2);
}

TEST(RowGroupPlacement, stays_the_same_when_the_oldest_partition_is_dropped) {
  const TableVersion before = make_monthly_table(1);
  TableVersion after = before;
  after.partitions.remove_partition(0);
  for (std::size_t index = 1; index < kMonthCount; ++index) {
    EXPECT_EQ(compute_placement(after, index - 1, kRowGroup, 0),
              compute_placement(before, index, kRowGroup, 0));
  }
}

}  // namespace
}  // namespace fenceline
