#include "object_store/circuit_breaker.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <utility>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kOutageTime = TimePoint() + 1h;

/// Calls the breaker as one read does that waits from `start_time` to `end_time`. Returns the
/// number of checks.
int wait_for_read(CircuitBreaker& breaker, TimePoint start_time, TimePoint end_time) {
  int check_count = 0;
  for (TimePoint now = start_time; now <= end_time; now += CircuitBreaker::kCheckInterval)
    check_count += breaker.admit_check(start_time, now) ? 1 : 0;
  return check_count;
}

TEST(CircuitBreaker, opens_within_two_seconds_and_closes_with_any_answer) {
  CircuitBreaker breaker;
  EXPECT_EQ(wait_for_read(breaker, kOutageTime, kOutageTime + 1500ms), 12);
  EXPECT_FALSE(breaker.is_open(kOutageTime + 1500ms));
  EXPECT_TRUE(breaker.admit_check(kOutageTime, kOutageTime + 1600ms));
  EXPECT_TRUE(breaker.is_open(kOutageTime + 1600ms));
  breaker.record_answer(kOutageTime + 1601ms);
  EXPECT_FALSE(breaker.is_open(kOutageTime + 1601ms));
}

TEST(CircuitBreaker, limits_its_checks_and_probes_while_it_is_open) {
  CircuitBreaker breaker;
  wait_for_read(breaker, kOutageTime, kOutageTime + 2s);
  int check_count = 0;
  int probe_count = 0;
  for (TimePoint now = kOutageTime + 2s; now < kOutageTime + 12s; now += 1ms) {
    check_count += breaker.admit_check(now, now) ? 1 : 0;
    probe_count += breaker.admit_probe(now) ? 1 : 0;
    ASSERT_TRUE(breaker.is_open(now));
  }
  EXPECT_NEAR(check_count, 100, 1);
  EXPECT_NEAR(probe_count, 8 + 20, 1);
}

TEST(CircuitBreaker, does_not_count_a_pause_of_the_process_as_an_outage) {
  CircuitBreaker breaker;
  wait_for_read(breaker, kOutageTime, kOutageTime + 1s);
  EXPECT_TRUE(breaker.admit_check(kOutageTime, kOutageTime + 10s));
  EXPECT_FALSE(breaker.is_open(kOutageTime + 10s));
}

TEST(CircuitBreaker, stays_closed_while_the_store_is_only_slow) {
  // The median and the p99 in ms: cold objects, and ten times S3's latency.
  for (const auto& [median, p99] : {std::pair{90.0, 200.0}, {300.0, 1000.0}}) {
    std::mt19937_64 random(1);
    std::lognormal_distribution<> latency(std::log(median), std::log(p99 / median) / 2.3263);
    const auto draw_latency = [&] { return static_cast<int>(latency(random)) * 1ms; };
    CircuitBreaker breaker;
    TimePoint now = kOutageTime;
    // One read at a time gives the breaker the fewest answers.
    for (int count = 0; count < 100'000; ++count) {
      const TimePoint start_time = now;
      const TimePoint end_time = now + draw_latency();
      TimePoint check_answer_time = TimePoint::max();
      for (; now < end_time; now += CircuitBreaker::kCheckInterval) {
        if (check_answer_time <= now)
          breaker.record_answer(std::exchange(check_answer_time, TimePoint::max()));
        if (breaker.admit_check(start_time, now))
          check_answer_time = std::min(check_answer_time, now + draw_latency());
        ASSERT_FALSE(breaker.is_open(now));
      }
      breaker.record_answer(now);
    }
  }
}

}  // namespace
}  // namespace fenceline
