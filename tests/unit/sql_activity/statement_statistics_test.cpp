#include "sql/activity/statement_statistics.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

TEST(StatementStatistics, keeps_a_frequent_statement_within_its_bound) {
  constexpr std::int64_t kRareCount = 4 * StatementStatistics::kMaxEntryCount;
  StatementStatistics statistics;
  StatementBuffer buffer(statistics);
  for (std::int64_t id = 1; id <= kRareCount; ++id) {
    const auto time = static_cast<double>(id);
    buffer.add_counts(UserId{1}, {0, "SELECT 1"}, {1, 2, time, time * time, time, time});
    buffer.add_counts(UserId{1}, {id, "SELECT rare"}, {.call_count = 1});
  }
  EXPECT_GT(statistics.copy_contents().eviction_count, 0);
  buffer.flush_entries();
  const StatementMap entries = statistics.copy_contents().entries;
  EXPECT_LE(entries.size(), StatementStatistics::kMaxEntryCount);
  const StatementCounts& counts = entries.at({UserId{1}, 0}).counts;
  EXPECT_EQ(counts.call_count, kRareCount);
  EXPECT_EQ(counts.row_count, 2 * kRareCount);
  EXPECT_EQ(counts.min_time, 1);
  EXPECT_EQ(counts.max_time, kRareCount);
}

}  // namespace
}  // namespace fenceline
