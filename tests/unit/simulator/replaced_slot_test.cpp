// Fault scenario 27: the store applies a conditional write long after it checked the condition.

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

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

/// Runs in a child process: with a late lease, two primaries can also use one epoch, which fails an
/// assertion of the simulator.
bool has_wrong_outcome_with_late_leases(std::uint64_t seed) {
  constexpr int kWrongOutcomeStatus = 42;
  const pid_t child = fork();
  if (child == 0) {
    Scenario scenario = generate_replacement_scenario(seed);
    scenario.faults.non_atomic_lease_rate = 0.1;
    std::_Exit(run_simulation(scenario, seed).violation ? kWrongOutcomeStatus : 0);
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) &&
         WEXITSTATUS(status) == kWrongOutcomeStatus;
}

/// The open bug N01, as a strict expected failure: see
/// journal/bugs/bug-N01-late-conditional-write.md.
TEST(ReplacedSlot, ExpectedFailureAnOutcomeIsWrongIfTheLeaseIsReplacedToo) {
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(std::uint64_t{1}, 10 * kSeedCount),
                                  has_wrong_outcome_with_late_leases));
}

}  // namespace
}  // namespace fenceline::simulator
