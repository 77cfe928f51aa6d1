#include "server/handshake_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

namespace fenceline {
namespace {

using enum HandshakePhase;

std::string take_all_steps(HandshakeQueue<char>& queue) {
  std::string steps;
  while (const std::optional<char> step = queue.take_next_step()) steps += *step;
  return steps;
}

TEST(HandshakeQueue, completes_signed_handshakes_and_then_serves_the_newest) {
  HandshakeQueue<char> queue(3);
  for (const char step : std::string_view("aXbYc"))
    EXPECT_FALSE(
        queue.add_step(step, step < 'a' ? kAfterSignature : kBeforeSignature).evicted_step);
  EXPECT_EQ(take_all_steps(queue), "XYcba");
}

TEST(HandshakeQueue, evicts_the_oldest_step_without_a_signature) {
  HandshakeQueue<char> queue(2);
  std::ignore = queue.add_step('X', kAfterSignature);
  const auto first_id = queue.add_step('a', kBeforeSignature).id;
  const auto second_id = queue.add_step('b', kBeforeSignature).id;
  EXPECT_EQ(queue.add_step('c', kBeforeSignature).evicted_step, 'a');
  EXPECT_FALSE(queue.remove_step(first_id));
  EXPECT_TRUE(queue.remove_step(second_id));
  EXPECT_EQ(take_all_steps(queue), "Xc");
}

TEST(HandshakeQueue, serves_the_source_with_the_fewest_steps_first) {
  HandshakeQueue<char> queue(9);
  for (const char step : std::string_view("aXbYcde"))
    std::ignore = queue.add_step(step, kBeforeSignature, step < 'a' ? "balancer" : "overload");
  EXPECT_EQ(take_all_steps(queue), "YXedcba");
}

TEST(HandshakeQueue, evicts_a_step_of_the_source_with_the_most) {
  HandshakeQueue<char> queue(3);
  std::ignore = queue.add_step('X', kBeforeSignature, "balancer");
  std::ignore = queue.add_step('a', kBeforeSignature, "overload");
  const auto id = queue.add_step('b', kBeforeSignature, "overload").id;
  EXPECT_EQ(queue.add_step('c', kBeforeSignature, "overload").evicted_step, 'a');
  EXPECT_TRUE(queue.remove_step(id));
  EXPECT_EQ(queue.get_size(), 2U);
  EXPECT_EQ(take_all_steps(queue), "cX");
}

TEST(HandshakeQueue, serves_the_newest_and_evicts_the_oldest_of_equal_sources) {
  HandshakeQueue<char> queue(3);
  for (const char step : std::string_view("bda"))
    std::ignore = queue.add_step(step, kBeforeSignature, std::string(1, step));
  EXPECT_EQ(queue.add_step('c', kBeforeSignature, "c").evicted_step, 'b');
  EXPECT_EQ(take_all_steps(queue), "cad");
}

/// Returns how many of 100 checks get a signature within their timeout, while three other
/// handshakes arrive for each signature. Each check arrives among those, in a rotating position.
int count_signed_checks(const std::string& overload_source) {
  constexpr int kTimeout = 30;
  constexpr int kNoCheck = -1;
  HandshakeQueue<int> queue(1024);
  int signed_count = 0;
  for (int check_index = 0; check_index < 100; ++check_index) {
    for (int tick = 0; tick < kTimeout; ++tick) {
      for (int arrival_index = 0; arrival_index < 3; ++arrival_index) {
        std::ignore = queue.add_step(kNoCheck, kBeforeSignature, overload_source);
        if (tick == 0 && arrival_index == check_index % 3)
          std::ignore = queue.add_step(check_index, kBeforeSignature, "balancer");
      }
      if (queue.take_next_step() == check_index) ++signed_count;
    }
  }
  return signed_count;
}

TEST(HandshakeQueue, signs_each_check_during_an_overload_from_another_source) {
  EXPECT_EQ(count_signed_checks("overload"), 100);
}

/// F915.
TEST(HandshakeQueue, expected_failure_signs_most_checks_during_an_overload_from_their_source) {
  const int signed_count = count_signed_checks("balancer");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(signed_count, 50), "signed_count");
}

/// A tick is the time of one signature. Each client repeats its attempt after a timeout.
TEST(HandshakeQueue, admits_a_reconnect_storm_at_the_rate_of_signatures) {
  constexpr int kClientCount = 9000;
  constexpr int kTimeout = 1000;
  constexpr int kRoundTripTime = 5;
  struct Step {
    int client_index;
    int deadline;
    HandshakePhase phase = kBeforeSignature;
  };
  for (const unsigned seed : {1, 2, 3}) {
    std::minstd_rand random(seed);
    HandshakeQueue<Step> queue(4096);
    std::multimap<int, Step> arrivals;
    const auto schedule_attempt = [&](int client_index, int earliest_tick) {
      const int tick = earliest_tick + static_cast<int>(random() % (kTimeout / 2));
      arrivals.emplace(tick, Step{client_index, tick + kTimeout});
    };
    for (int index = 0; index < kClientCount; ++index) schedule_attempt(index, 0);
    std::vector<bool> has_session(kClientCount);
    for (int tick = 0; tick < kClientCount + 2 * kTimeout; ++tick) {
      while (const auto arrival = arrivals.extract(tick)) {
        const Step step = arrival.mapped();
        if (has_session[step.client_index]) continue;
        std::ignore = queue.add_step(step, step.phase);
        if (step.phase == kBeforeSignature) schedule_attempt(step.client_index, step.deadline);
      }
      while (std::optional<Step> step = queue.take_next_step()) {
        if (tick >= step->deadline) continue;
        if (std::exchange(step->phase, kAfterSignature) == kBeforeSignature) {
          arrivals.emplace(tick + kRoundTripTime, *step);
          break;
        }
        has_session[step->client_index] = true;
      }
    }
    EXPECT_EQ(std::ranges::count(has_session, true), kClientCount) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace fenceline
