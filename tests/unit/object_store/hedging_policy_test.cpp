#include "object_store/hedging_policy.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace fenceline {
namespace {

/// Lognormal latencies. Concurrent reads have `common_share` of their delay in common.
struct StoreModel {
  double p50_ms;
  double p99_ms;
  double common_share = 0;
};

constexpr StoreModel kS3{30, 100};
constexpr StoreModel kColdS3{90, 200, 0.5};
constexpr StoreModel kFastStore{2, 30};

/// Returns the share of 20,000 reads that `policy` duplicates.
double measure_hedge_share(HedgingPolicy& policy, const StoreModel& store) {
  constexpr int kReadCount = 20'000;
  std::mt19937 random;
  std::lognormal_distribution<> latency(std::log(store.p50_ms),
                                        std::log(store.p99_ms / store.p50_ms) / 2.3263);
  int hedge_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    const double common_ms = latency(random);
    const auto draw_latency = [&] {
      return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(
          std::lerp(latency(random), common_ms, store.common_share)));
    };
    const Duration first_latency = draw_latency();
    if (std::bernoulli_distribution(policy.get_hedge_share())(random)) {
      ++hedge_count;
      policy.record_hedged_read(first_latency, draw_latency());
    }
    policy.record_read(first_latency);
  }
  return static_cast<double>(hedge_count) / kReadCount;
}

TEST(HedgingPolicy, duplicates_reads_only_while_their_latencies_are_long_and_independent) {
  HedgingPolicy policy;
  EXPECT_EQ(measure_hedge_share(policy, kFastStore), 0);
  EXPECT_GT(measure_hedge_share(policy, kS3), 0.995);
  EXPECT_LT(measure_hedge_share(policy, kColdS3), 0.08);
  EXPECT_GT(measure_hedge_share(policy, kS3), 0.9);
  EXPECT_LT(measure_hedge_share(policy, kFastStore), 0.005);
}

TEST(HedgingPolicy, forgets_useless_duplicates_of_an_overloaded_server_once_the_store_is_fast) {
  HedgingPolicy policy;
  ASSERT_LT(measure_hedge_share(policy, {300, 1000, 1}), 0.08);
  measure_hedge_share(policy, kFastStore);
  EXPECT_GT(measure_hedge_share(policy, kS3), 0.995);
}

}  // namespace
}  // namespace fenceline
