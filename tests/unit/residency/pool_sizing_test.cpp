#include "residency/pool_sizing.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

TEST(PoolSizingTest, scales_measured_rates_by_the_forecast) {
  RequestRateTracker tracker;
  for (int step = 0; step < 5; ++step) tracker.add_counts({{TableId{1}, 200}, {TableId(), 20}}, 2s);
  const PoolSizing sizing = tracker.estimate_sizing({{{TableId{1}, {0.08, 0.06, 0.04, 0.02, 0}}}});
  ASSERT_EQ(sizing.tables.size(), 2);
  EXPECT_EQ(sizing.tables.front().table, TableId{1});
  EXPECT_NEAR(sizing.total_rates.front(), 110, 1e-6);
  EXPECT_NEAR(sizing.total_rates[kDoubleCapacityIndex], 35, 1e-6);
  EXPECT_NEAR(sizing.total_rates.back(), 10, 1e-6);
}

TEST(PoolSizingTest, forgets_an_idle_table) {
  RequestRateTracker tracker;
  tracker.add_counts({{TableId{1}, 200}}, 1s);
  tracker.add_counts({}, 10min);
  EXPECT_TRUE(tracker.estimate_sizing({}).tables.empty());
}

}  // namespace
}  // namespace fenceline
