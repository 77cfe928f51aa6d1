#include "pool_simulator/failover_simulation.h"
#include "pool_simulator/simulation.h"

int main(int argc, char** argv) {
  using namespace fenceline::pool_simulator;
  return fenceline::simulator::run_seed_program(
      argc, argv, "Runs the pooled cache under simulated faults",
      [](std::uint64_t seed, bool is_traced) {
        auto result = run_simulation(generate_scenario(seed), seed, is_traced);
        // The second simulation takes several times as long.
        if (result.violation || seed % 4 != 0) return result;
        auto failover_result = run_failover_simulation(seed, is_traced);
        for (const auto& [name, count] : result.statistics)
          failover_result.statistics[name] += count;
        return failover_result;
      });
}
