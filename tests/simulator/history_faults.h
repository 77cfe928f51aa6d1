#pragma once

#include "simulator/cluster.h"

namespace fenceline::simulator {

/// Writes keys of nested databases and of users under each prefix that a primary sweeps.
void add_foreign_keys(Environment& environment);

/// Replaces the bucket's history as the scenario's `history_fault` says, while the clients and the
/// other faults continue, and checks `Promise::kSingleHistory`. This ends the simulation.
void inject_history_fault(Cluster& cluster, const ServerBehavior& behavior);

}  // namespace fenceline::simulator
