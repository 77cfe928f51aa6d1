#pragma once

#include "simulator/environment.h"
#include "simulator/server_behavior.h"

namespace fenceline::simulator {

struct SimulationResult {
  std::optional<Violation> violation;
  Statistics statistics;
  /// Of the last slot, and so of the whole log.
  Checksum log_checksum;
  /// The longest time between two acknowledged commits.
  Duration max_commit_gap{};
};

/// Runs a cluster under the faults of `scenario`, and then without faults until it has converged,
/// or through its `history_fault`. Equal arguments give an equal result.
SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                const ServerBehavior& behavior = {}, bool is_traced = false);

}  // namespace fenceline::simulator
