#include "object_store/request_limit.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr StoreActivity kOverloaded{.has_refusals = true};
constexpr StoreActivity kThrottled{.has_refusals = true, .is_throttled = true};

struct RequestLimitTest : testing::Test {
  double run_for(Duration duration, const StoreActivity& activity) {
    double value = 0;
    for (const TimePoint end = now + duration; now < end; now += 100ms)
      value = limit.update_limit(activity, now);
    return value;
  }

  RequestLimit limit{1000};
  TimePoint now;
};

TEST_F(RequestLimitTest, rises_only_while_lookups_are_refused) {
  EXPECT_EQ(run_for(10s, {.lookup_count = 5000}), 1000);
  EXPECT_GT(run_for(2s, kOverloaded), 2000);
  EXPECT_EQ(run_for(1min, {}), 1000);
}

TEST_F(RequestLimitTest, falls_while_the_store_is_congested_although_lookups_are_refused) {
  constexpr StoreActivity kCongested{.has_refusals = true, .is_congested = true};
  const double raised_limit = run_for(4s, kOverloaded);
  EXPECT_LT(run_for(2s, kCongested), raised_limit / 2);
  EXPECT_EQ(run_for(10s, kCongested), 1000);
  EXPECT_GT(run_for(2s, kOverloaded), 2000);
}

TEST_F(RequestLimitTest, holds_configured_limit_longer_after_each_throttling) {
  for (const Duration hold_period : {1min, 2min, 4min}) {
    EXPECT_GT(run_for(2s, kOverloaded), 1000);
    EXPECT_EQ(run_for(100ms, kThrottled), 1000);
    EXPECT_EQ(run_for(hold_period - 1s, kOverloaded), 1000);
  }
}

}  // namespace
}  // namespace fenceline
