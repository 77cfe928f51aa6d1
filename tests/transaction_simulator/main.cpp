#include "transaction_simulator/simulation.h"

int main(int argc, char** argv) {
  using namespace fenceline::transaction_simulator;
  return fenceline::simulator::run_seed_program(
      argc, argv, "Runs sessions and transactions under simulated faults",
      [](std::uint64_t seed, bool is_traced) {
        return run_simulation(seed, Defect::kNone, is_traced);
      });
}
