#pragma once

#include "pool_simulator/scenario.h"
#include "simulator/seed_runner.h"

namespace fenceline::pool_simulator {

/// Runs a pool with a residency plan through a random sequence of single faults: a lost zone,
/// joins, drains, restarts, slow replicas, and wrong plans and announcements. The same `seed` and
/// `defect` give the same run.
simulator::SeedResult run_failover_simulation(std::uint64_t seed, bool is_traced,
                                              Defect defect = Defect::kNone);

}  // namespace fenceline::pool_simulator
