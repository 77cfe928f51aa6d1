#pragma once

#include "pool_simulator/scenario.h"
#include "simulator/seed_runner.h"

namespace fenceline::pool_simulator {

/// Runs a pooled cache under the faults of `scenario`, and then checks without faults that the
/// servers agree on the owners and share the request limit. Equal arguments give an equal result.
simulator::SeedResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                     bool is_traced = false);

}  // namespace fenceline::pool_simulator
