#include "residency/popularity_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "unit/residency/planner_test_support.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

class PopularityModelTest : public testing::Test {
 protected:
  void record_reads(std::uint64_t table, int month, std::uint64_t count) {
    model_.record_reads(tables_, {{{TableId{table}, make_month_bound(month), count}}}, now_);
  }

  std::vector<float> estimate_shares() const { return model_.estimate_read_shares(tables_); }

  TableLayouts tables_ = {{TableId{1}, make_monthly_layout(1000, 10)},
                          {TableId{2}, make_monthly_layout(1000, 10)}};
  PopularityModel model_{1min};
  TimePoint now_;
};

TEST_F(PopularityModelTest, prefers_newer_partitions_without_reads) {
  const std::vector<float> shares = estimate_shares();
  ASSERT_EQ(shares.size(), 20);
  EXPECT_NEAR(std::accumulate(shares.begin(), shares.end(), 0.0), 1, 1e-4);
  for (std::size_t month = 1; month < 10; ++month) EXPECT_GT(shares[month], shares[month - 1]);
}

TEST_F(PopularityModelTest, applies_the_age_profile_of_other_tables_to_a_rarely_read_table) {
  tables_[TableId{2}] = make_monthly_layout(1, 10);
  record_reads(1, 9, 1000);
  record_reads(1, 3, 5000);
  record_reads(2, 0, 1);
  const std::vector<float> shares = estimate_shares();
  EXPECT_EQ(std::ranges::max_element(shares.begin() + 10, shares.end()) - shares.begin(), 13);
}

TEST_F(PopularityModelTest, trusts_a_large_count_that_contradicts_the_priors) {
  tables_[TableId{1}] = make_monthly_layout(1'000'000'000, 10);
  record_reads(1, 9, 90'000);
  record_reads(2, 0, 10'000);
  EXPECT_NEAR(estimate_shares()[10], 0.1, 0.01);
}

TEST_F(PopularityModelTest, keeps_unpartitioned_tables_out_of_the_age_profile) {
  tables_[TableId{3}] = make_monthly_layout(1000, 1);
  record_reads(3, 0, 1'000'000);
  for (int month = 0; month < 10; ++month) record_reads(1, month, 1000);
  const std::vector<float> shares = estimate_shares();
  EXPECT_NEAR(shares[19] / shares[10], 1, 0.2);
}

TEST_F(PopularityModelTest, follows_traffic_that_shifts) {
  for (const std::uint64_t table : {1, 2}) {
    for (int second = 0; second < 300; ++second, now_ += 1s) record_reads(table, 9, 100);
  }
  EXPECT_GT(estimate_shares()[19], 0.95);
}

TEST_F(PopularityModelTest, keeps_its_estimates_while_idle) {
  record_reads(2, 0, 100'000);
  for (int hour = 0; hour < 24; ++hour, now_ += 1h) model_.record_reads(tables_, {}, now_);
  EXPECT_GT(estimate_shares()[10], 0.9);
}

TEST_F(PopularityModelTest, passes_popularity_to_a_new_partition) {
  record_reads(1, 9, 10'000);
  tables_[TableId{1}] = make_monthly_layout(1000, 11);
  EXPECT_GT(estimate_shares()[10], 0.9);
}

TEST_F(PopularityModelTest, ignores_unknown_tables_and_partitions) {
  const std::vector<float> expected = estimate_shares();
  record_reads(3, 0, 1000);
  record_reads(1, 10, 1000);
  EXPECT_EQ(estimate_shares(), expected);
}

}  // namespace
}  // namespace fenceline
