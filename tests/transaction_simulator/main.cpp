#include <spdlog/spdlog.h>

#include "transaction_simulator/simulation.h"

int main(int argc, char** argv) {
  using namespace fenceline::transaction_simulator;
  // The keepers log each injected fault.
  spdlog::set_level(spdlog::level::err);
  return fenceline::simulator::run_seed_program(
      argc, argv, "Runs sessions and transactions under simulated faults",
      [](std::uint64_t seed, bool is_traced) {
        auto result = run_simulation(seed, Defect::kNone, is_traced);
        if (result.violation) return result;
        auto history_result = run_history_simulation(seed, Defect::kNone, is_traced);
        for (const auto& [name, count] : result.statistics)
          history_result.statistics[name] += count;
        return history_result;
      });
}
