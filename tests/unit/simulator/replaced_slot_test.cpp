// Fault scenario 27: the store applies a conditional write long after it checked the condition.

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 500;

Statistics check_outcomes(double non_atomic_checkpoint_rate) {
  Statistics totals;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Scenario scenario = generate_replacement_scenario(seed);
    scenario.faults.non_atomic_checkpoint_rate = non_atomic_checkpoint_rate;
    const SimulationResult result = run_simulation(scenario, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    for (const auto& [name, count] : result.statistics) totals[name] += count;
  }
  EXPECT_GT(totals["replaced_slots"], kSeedCount / 10);
  EXPECT_GT(totals["commits"], kSeedCount);
  // A second takeover during the checkpoint of the first can leave a log that needs `reincarnate`.
  EXPECT_LT(totals["refused_logs"], kSeedCount / 50);
  return totals;
}

TEST(ReplacedSlot, EachReportedOutcomeIsTrue) { check_outcomes(0); }

TEST(ReplacedSlot, EachReportedOutcomeIsTrueIfTheCheckpointIsReplacedToo) {
  EXPECT_GT(check_outcomes(0.5)["replaced_pointers"], kSeedCount / 10);
}

TEST(ReplacedSlot, NoServerExitsIfOnlyTheCheckpointIsReplaced) {
  Statistics totals;
  for (std::uint64_t seed = 1; seed <= kSeedCount / 2; ++seed) {
    Scenario scenario = generate_replacement_scenario(seed);
    scenario.faults.non_atomic_slot_rate = 0;
    scenario.faults.non_atomic_checkpoint_rate = 0.5;
    const SimulationResult result = run_simulation(scenario, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    for (const auto& [name, count] : result.statistics) totals[name] += count;
  }
  EXPECT_GT(totals["replaced_pointers"], kSeedCount / 10);
  EXPECT_EQ(totals["exits"], 0);
  EXPECT_EQ(totals["refused_logs"], 0);
}

void exit_at_wrong_outcome_with_late_leases() {
  for (std::uint64_t seed = 1; seed <= 10 * kSeedCount; ++seed) {
    Scenario scenario = generate_replacement_scenario(seed);
    scenario.faults.non_atomic_lease_rate = 0.05;
    if (const auto violation = run_simulation(scenario, seed).violation) {
      fmt::println(stderr, "seed={}: {}", seed, violation->message);
      std::_Exit(EXIT_FAILURE);
    }
  }
}

/// The open bug N01, as a strict expected failure: see journal/bug-N01-late-conditional-write.md.
/// Two primaries can also use one epoch then, which fails an assertion of the simulator.
TEST(ReplacedSlot, ExpectedFailureAnOutcomeIsWrongIfTheLeaseIsReplacedToo) {
  EXPECT_DEATH(exit_at_wrong_outcome_with_late_leases(), "is lost|reported as failed");
}

}  // namespace
}  // namespace fenceline::simulator
