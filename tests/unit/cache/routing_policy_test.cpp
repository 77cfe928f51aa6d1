#include "cache/routing_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using enum StallDetector::Outcome;

constexpr TimePoint kStart{1h};

TEST(HedgePolicy, converges_to_the_p99_of_the_replies_and_returns_to_its_minimum) {
  HedgePolicy policy(5ms);
  std::mt19937 random(1);
  // The p99 is 18.4 ms.
  std::exponential_distribution<double> latency_ms(0.25);
  for (int count = 0; count < 20'000; ++count)
    policy.record_reply(latency_ms(random) * 1ms > policy.get_delay());
  EXPECT_GT(policy.get_delay(), 14ms);
  EXPECT_LT(policy.get_delay(), 24ms);
  for (int count = 0; count < 5'000; ++count) policy.record_reply(false);
  EXPECT_EQ(policy.get_delay(), 5ms);
}

TEST(HedgePolicy, admits_a_tenth_of_the_requests_after_its_burst) {
  HedgePolicy policy(5ms);
  int hedge_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    policy.record_request();
    hedge_count += policy.admit_hedge() ? 1 : 0;
  }
  EXPECT_NEAR(hedge_count, HedgePolicy::kMaxBurstCount + 1'000, 2);
}

TEST(PeerRanking, ignores_isolated_lost_races) {
  PeerRanking ranking;
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(ranking.record_lost_race(kStart));
    for (int count = 0; count < 8; ++count) ranking.record_timely_reply();
  }
  EXPECT_FALSE(ranking.is_demoted(kStart));
}

TEST(PeerRanking, demotes_for_longer_while_a_peer_stays_slow) {
  PeerRanking ranking;
  TimePoint now = kStart;
  ranking.record_lost_race(now);
  for (const Duration duration : {1s, 2s, 4s, 4s}) {
    EXPECT_TRUE(ranking.record_lost_race(now));
    EXPECT_FALSE(ranking.record_lost_race(now + 1ms));
    now += duration;
    EXPECT_TRUE(ranking.is_demoted(now - 1ms));
    EXPECT_FALSE(ranking.is_demoted(now));
  }
  for (int count = 0; count < 8; ++count) ranking.record_timely_reply();
  EXPECT_FALSE(ranking.record_lost_race(now));
  EXPECT_TRUE(ranking.record_lost_race(now));
  EXPECT_FALSE(ranking.is_demoted(now + 1s));
}

TEST(StallDetector, reports_reads_that_do_not_end_until_one_is_answered) {
  StallDetector detector(100ms);
  EXPECT_FALSE(detector.is_stalled(kStart));
  detector.record_start(kStart);
  detector.record_start(kStart + 50ms);
  detector.record_end(kStart + 50ms, kStart + 60ms, kRefused);
  EXPECT_FALSE(detector.is_stalled(kStart + 100ms));
  EXPECT_TRUE(detector.is_stalled(kStart + 101ms));
  detector.record_start(kStart + 200ms);
  detector.record_end(kStart + 200ms, kStart + 210ms, kAnswered);
  EXPECT_FALSE(detector.is_stalled(kStart + 220ms));
}

TEST(StallDetector, reports_two_consecutive_failures_for_five_seconds) {
  StallDetector detector(100ms);
  for (const auto outcome : {kRefused, kRefused, kFailed, kAnswered, kFailed, kFailed}) {
    EXPECT_FALSE(detector.is_stalled(kStart));
    detector.record_start(kStart);
    detector.record_end(kStart, kStart, outcome);
  }
  EXPECT_TRUE(detector.is_stalled(kStart + 4s));
  EXPECT_FALSE(detector.is_stalled(kStart + 5s));
}

TEST(ByteBudget, paces_transfers_and_yields_while_lookups_are_late) {
  for (const auto& [delay_factor, expected] : {std::pair(1.0, 1s), {2.0, 4s}, {10.0, 16s}}) {
    ByteBudget budget(1'000'000);
    TimePoint now = kStart;
    for (int count = 0; count < 100; ++count)
      now += budget.reserve_bytes(10'000, delay_factor, now);
    EXPECT_EQ(now - kStart, expected - 10ms);
  }
}

TEST(ByteBudget, bounds_one_wait) {
  EXPECT_EQ(ByteBudget(1'000).reserve_bytes(1'000'000, 1, kStart), ByteBudget::kMaxWait);
}

}  // namespace
}  // namespace fenceline
