#include "residency/resident_partitions.h"

#include <gtest/gtest.h>

#include "block_storage/partition_index.h"

namespace fenceline {
namespace {

constexpr ColumnId kColumn{2};

/// Returns the record of a partition whose indexed values span `minimum` to `maximum`.
std::string encode_indexed_partition(EncodedKey minimum, EncodedKey maximum, bool is_ordered) {
  const ObjectReference object{{.kind = ObjectKind::kIndex}, 100};
  const PartitionIndex index{.column = kColumn,
                             .is_ordered = is_ordered,
                             .segments = {{10, {{object, object.get_extent()}}}}};
  PartitionContent content{.row_count = 10, .byte_count = 1000};
  content.summaries =
      pack_summaries(std::array{ColumnSummary{kColumn, std::move(minimum), std::move(maximum)}});
  content.indexes = pack_indexes({&index, 1});
  return encode_partition({.content = std::move(content)});
}

TEST(ResidentPartitions, omits_only_the_indexes_that_bounds_make_unnecessary) {
  const PartitionPage page(
      encode_indexed_partition("a", "b", true) + encode_indexed_partition("c", "d", false) +
      encode_indexed_partition("e", "g", true) + encode_partition({}) +
      encode_indexed_partition("f", "h", true) + encode_indexed_partition("i", "j", true));
  std::vector<std::uint64_t> sizes;
  visit_resident_partitions(page, [&](const PartitionView& partition) {
    sizes.push_back(compute_index_size(partition.content));
  });
  EXPECT_EQ(sizes, (std::vector<std::uint64_t>{0, 100, 100, 0, 100, 0}));
}

}  // namespace
}  // namespace fenceline
