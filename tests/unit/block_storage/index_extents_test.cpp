#include <gtest/gtest.h>

#include "block_storage/partition_index.h"

namespace fenceline {
namespace {

TEST(IndexExtents, lists_only_the_directory_of_a_shard_that_other_intervals_share) {
  constexpr std::uint64_t kShardSize = 4 << 20;
  constexpr std::uint64_t kShardWidth = std::uint64_t{1} << 62;
  IndexSegment segment;
  for (std::uint32_t counter = 0; counter < 4; ++counter) {
    const ObjectId id{{Epoch{1}, 1}, counter, ObjectKind::kIndex};
    segment.shards.push_back({{id, kShardSize}, {id, kShardSize - 100, 100}});
  }
  const std::string indexes = pack_indexes({{{.column = {1}, .segments = {segment}}}});
  const auto list_sizes = [&](HashInterval interval) {
    std::vector<std::uint64_t> sizes;
    for (const IndexPart& part : list_index_parts({.indexes = indexes}, interval))
      sizes.push_back(part.extent.size);
    return sizes;
  };
  using Sizes = std::vector<std::uint64_t>;
  EXPECT_EQ(list_sizes({}), Sizes(4, kShardSize));
  EXPECT_EQ(list_sizes({1, 2}), Sizes{100});
  EXPECT_EQ(list_sizes({kShardWidth, 2 * kShardWidth - 1}), Sizes{kShardSize});
  EXPECT_EQ(list_sizes({1, 2 * kShardWidth}), (Sizes{100, kShardSize, 100}));
  const std::vector<IndexPart> parts = list_index_parts({.indexes = indexes}, {5, kShardWidth + 7});
  EXPECT_EQ(parts.at(0).page_hashes.value().last, kShardWidth - 1);
  EXPECT_EQ(parts.at(1).page_hashes.value().first, kShardWidth);
}

}  // namespace
}  // namespace fenceline
