#include "simulator/simulation.h"

int main(int argc, char** argv) {
  using namespace fenceline::simulator;
  const auto run_seed = [](std::uint64_t seed, bool is_traced) {
    const SimulationResult result = run_simulation(generate_scenario(seed), seed, {}, is_traced);
    return SeedResult{
        result.violation.transform([](const auto& violation) { return violation.message; }),
        result.statistics};
  };
  return run_seed_program(argc, argv, "Runs the replication protocol under simulated faults",
                          run_seed);
}
