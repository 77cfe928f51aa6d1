#include "common/read_account.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kAccountStartTime{1h};

TEST(ReadAccount, counts_concurrent_waits_once) {
  ReadAccount account;
  for (const Duration end : {10ms, 30ms, 20ms})
    account.record_wait(WaitReason::kStore, kAccountStartTime, kAccountStartTime + end);
  EXPECT_EQ(account.get_costs()[WaitReason::kStore], 30ms);
}

TEST(ReadAccount, counts_an_inner_wait_under_its_own_reason) {
  ReadAccount account;
  account.record_wait(WaitReason::kQuota, kAccountStartTime, kAccountStartTime + 10ms);
  account.record_wait(WaitReason::kStore, kAccountStartTime, kAccountStartTime + 40ms);
  EXPECT_EQ(account.get_costs()[WaitReason::kQuota], 10ms);
  EXPECT_EQ(account.get_costs()[WaitReason::kStore], 30ms);
}

TEST(ReadAccount, divides_a_wait_by_the_costs_of_the_awaited_work) {
  ReadCosts parts{.store_request_count = 2};
  parts[WaitReason::kDisk] = 10ms;
  parts[WaitReason::kStore] = 30ms;
  ReadAccount account;
  account.record_wait(WaitReason::kPeer, kAccountStartTime, kAccountStartTime + 41ms, parts);
  ReadCosts expected = parts;
  expected[WaitReason::kPeer] = 1ms;
  EXPECT_EQ(account.take_costs(kAccountStartTime + 1s), expected);

  // This wait has joined the work halfway.
  account.record_wait(WaitReason::kPeer, kAccountStartTime + 2s, kAccountStartTime + 2020ms, parts);
  expected = {.store_request_count = 2};
  expected[WaitReason::kDisk] = 5ms;
  expected[WaitReason::kStore] = 15ms;
  EXPECT_EQ(account.get_costs(), expected);
}

TEST(ReadAccount, ignores_a_wait_of_a_statement_that_has_ended) {
  ReadAccount account;
  account.take_costs(kAccountStartTime + 1ms);
  account.record_wait(WaitReason::kStore, kAccountStartTime, kAccountStartTime + 1s,
                      {.store_request_count = 1});
  EXPECT_EQ(account.get_costs(), ReadCosts());
}

TEST(ReadAccount, never_exceeds_the_elapsed_time) {
  std::mt19937 random(1);
  const auto draw_duration = [&] { return Duration(random() % 1000); };
  ReadAccount account;
  for (TimePoint now = kAccountStartTime; now < kAccountStartTime + 1ms; now += draw_duration()) {
    ReadCosts parts;
    for (Duration& part : parts.waits) part = draw_duration();
    account.record_wait(WaitReason::kPeer, std::max(now - 3 * draw_duration(), kAccountStartTime),
                        now, parts);
    const ReadCosts costs = account.get_costs();
    ASSERT_LE(std::reduce(costs.waits.begin(), costs.waits.end()), now - kAccountStartTime);
    ASSERT_GE(std::ranges::min(costs.waits), Duration());
  }
}

}  // namespace
}  // namespace fenceline
