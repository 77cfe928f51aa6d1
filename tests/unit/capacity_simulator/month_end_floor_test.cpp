#include "capacity_simulator/month_end_floor.h"

#include <gtest/gtest.h>

namespace fenceline::capacity_simulator {
namespace {

TEST(MonthEndFloor, falls_with_resident_months_and_rises_with_a_lost_zone) {
  const Floor two_months = simulate_month_end_floor({.size = 0.01});
  const Floor six_months = simulate_month_end_floor({.size = 0.01, .resident_month_count = 6});
  // The 5% of uniform lookups almost always miss.
  EXPECT_GT(six_months.healthy.requests_per_query, 0.04);
  EXPECT_LT(six_months.healthy.requests_per_query, two_months.healthy.requests_per_query);
  EXPECT_GT(two_months.without_zone.requests_per_query, two_months.healthy.requests_per_query);
  EXPECT_GT(two_months.without_zone.p99_milliseconds, two_months.healthy.p99_milliseconds);
}

}  // namespace
}  // namespace fenceline::capacity_simulator
