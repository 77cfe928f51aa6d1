// Fault scenario 27: the store applies a conditional write long after it checked the condition.

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 500;

TEST(ReplacedSlot, EachReportedOutcomeIsTrue) {
  Statistics totals;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Scenario scenario = generate_scenario(seed);
    scenario.history_fault = HistoryFault::kReplacedSlots;
    scenario.candidate_count = 2 + (seed % 2);
    scenario.fault_duration = 15s;
    scenario.faults.clock_jump_rate = 0;
    scenario.faults.pause_rate = 0.01;
    scenario.faults.non_atomic_slot_rate = 0.3;
    const SimulationResult result = run_simulation(scenario, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    for (const auto& [name, count] : result.statistics) totals[name] += count;
  }
  EXPECT_GT(totals["replaced_slots"], kSeedCount / 10);
  EXPECT_GT(totals["commits"], kSeedCount);
  // A second takeover during the checkpoint of the first can leave a log that needs `reincarnate`.
  EXPECT_LT(totals["refused_logs"], kSeedCount / 50);
}

}  // namespace
}  // namespace fenceline::simulator
