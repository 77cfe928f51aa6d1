#include "pool_simulator/simulation.h"

int main(int argc, char** argv) {
  using namespace fenceline::pool_simulator;
  return fenceline::simulator::run_seed_program(
      argc, argv, "Runs the pooled cache under simulated faults",
      [](std::uint64_t seed, bool is_traced) {
        return run_simulation(generate_scenario(seed), seed, is_traced);
      });
}
