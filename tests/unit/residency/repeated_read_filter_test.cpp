#include "catalog/repeated_read_filter.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

/// About 400 row groups.
constexpr std::uint64_t kPartitionBytes = 11'200'000;

TEST(RepeatedReadFilter, counts_a_read_of_few_keys_once_in_each_partition) {
  RepeatedReadFilter filter;
  for (const bool is_first_round : {true, false}) {
    for (std::uint64_t partition = 0; partition < 120; ++partition) {
      for (std::uint64_t key = 0; key < 3; ++key)
        EXPECT_EQ(filter.record_read(partition, key, kPartitionBytes), is_first_round);
    }
  }
}

TEST(RepeatedReadFilter, counts_repetitions_once_the_keys_cover_much_of_the_partition) {
  RepeatedReadFilter filter;
  for (std::uint64_t key = 1; key <= 120; ++key) {
    EXPECT_TRUE(filter.record_read(0, key, kPartitionBytes));
    EXPECT_EQ(filter.record_read(0, key, kPartitionBytes), key >= 100);
  }
}

TEST(RepeatedReadFilter, forgets_only_the_unrepeated_reads_after_many_others) {
  RepeatedReadFilter filter;
  for (const std::uint64_t key : {0, 1, 1}) filter.record_read(0, key, kPartitionBytes);
  for (std::uint64_t key = 0; key < RepeatedReadFilter::kMaxReadCount; ++key)
    filter.record_read(1, key, kPartitionBytes);
  EXPECT_TRUE(filter.record_read(0, 0, kPartitionBytes));
  EXPECT_FALSE(filter.record_read(0, 1, kPartitionBytes));
}

}  // namespace
}  // namespace fenceline
