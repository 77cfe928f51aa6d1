#include "pool_simulator/simulation.h"

#include <gmock/gmock.h>

#include "pool_simulator/quota_check.h"
#include "pool_simulator/virtual_time.h"

namespace fenceline::pool_simulator {
namespace {

/// Requires that `faults` are harmless without `defect`, and that a check detects it.
void expect_detection(Defect defect, const Faults& faults, const std::string& expected_prefix) {
  Scenario scenario{.read_interval = 10ms, .faults = faults, .extra_overload_duration = 3s};
  EXPECT_EQ(run_simulation(scenario, 1).violation, std::nullopt);
  scenario.defect = defect;
  EXPECT_THAT(run_simulation(scenario, 1).violation,
              testing::Optional(testing::StartsWith(expected_prefix)));
}

TEST(pool_simulation, repeats_a_seed_exactly) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Scenario scenario = generate_scenario(seed);
    EXPECT_EQ(run_simulation(scenario, seed).statistics, run_simulation(scenario, seed).statistics)
        << "seed=" << seed;
  }
}

// In this seed the primary crashes after it has granted a low rate and a large burst size.
TEST(pool_simulation, ends_queued_scans_after_the_loss_of_the_primary) {
  constexpr std::uint64_t kSeed = 9446;
  EXPECT_EQ(run_simulation(generate_scenario(kSeed), kSeed).violation, std::nullopt);
}

// In this seed the lookups' connection is blocked while the background one carries replies.
TEST(pool_simulation, bypasses_an_owner_that_answers_only_background_requests) {
  constexpr std::uint64_t kSeed = 350;
  EXPECT_EQ(run_simulation(generate_scenario(kSeed), kSeed).violation, std::nullopt);
}

TEST(pool_simulation, detects_a_read_without_verification) {
  expect_detection(Defect::kSkipsVerification, {.store_corruption_rate = 0.1}, "wrong bytes");
}

TEST(pool_simulation, detects_owners_that_wait_for_each_other) {
  expect_detection(Defect::kForwardsPeerRequests, {.disagreement_rate = 1}, "read timeout");
}

TEST(pool_simulation, detects_a_store_request_without_a_deadline) {
  expect_detection(Defect::kIgnoresStoreDeadline, {.store_stall_rate = 0.1}, "read timeout");
}

TEST(pool_simulation, detects_a_server_without_admission_control) {
  expect_detection(Defect::kSkipsAdmission, {}, "quota exceeded by the cluster");
}

TEST(pool_simulation, detects_a_server_that_borrows_during_an_overload) {
  expect_detection(Defect::kIgnoresOverload, {}, "quota exceeded");
}

TEST(pool_simulation, detects_a_primary_that_borrows_during_an_overload) {
  const Scenario scenario{.defect = Defect::kExemptsPrimary, .extra_overload_duration = 3s};
  EXPECT_GT(run_simulation(scenario, 1).statistics["requests_beyond_quota"], 0U);
}

TEST(pool_simulation, detects_scans_that_borrow_with_or_without_a_grant) {
  for (const bool has_grant : {false, true}) {
    const Scenario scenario;
    simulator::Scheduler scheduler(1);
    Environment environment{scenario, scheduler};
    run_in_virtual_time(scheduler, [&] {
      QuotaCheck check(environment);
      if (has_grant)
        check.record_grant({.request_limit = kRequestLimit, .server_count = 4, .read_rate = 50});
      for (int count = 0; count < 120; ++count) check.record_request(RequestClass::kLookup);
      EXPECT_EQ(environment.violation, std::nullopt);
      for (int count = 0; count < 120; ++count) check.record_request(RequestClass::kScan);
    });
    EXPECT_THAT(environment.violation,
                testing::Optional(testing::StartsWith("quota exceeded by paced requests")));
  }
}

TEST(pool_simulation, detects_an_overload_that_lasts_without_a_primary) {
  Scenario scenario{.ends_without_primary = true};
  EXPECT_EQ(run_simulation(scenario, 1).violation, std::nullopt);
  scenario.defect = Defect::kIgnoresThrottling;
  EXPECT_THAT(run_simulation(scenario, 1).violation,
              testing::Optional(testing::StartsWith("request limit exceeded without a primary")));
}

TEST(pool_simulation, detects_quotas_that_exceed_the_limit) {
  expect_detection(Defect::kTakesWholeLimit, {}, "quota exceeded by the cluster");
}

TEST(pool_simulation, detects_a_membership_that_is_never_updated) {
  expect_detection(Defect::kKeepsFirstMembership, {.join_rate = 0.05}, "no convergence");
}

TEST(pool_simulation, detects_an_owner_that_stays_bypassed) {
  expect_detection(Defect::kIgnoresProbes, {.reset_rate = 0.01}, "no convergence");
}

}  // namespace
}  // namespace fenceline::pool_simulator
