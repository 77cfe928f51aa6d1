#include "pool_simulator/scenario.h"

#include "simulator/scheduler.h"

namespace fenceline::pool_simulator {

Scenario generate_scenario(std::uint64_t seed) {
  simulator::Scheduler random(~seed);
  const double fault_probability = random.draw_fraction() * 0.7;
  const auto draw_rate = [&](double max_rate) {
    return random.draw_chance(fault_probability) ? max_rate * random.draw_fraction() : 0;
  };
  return {.replica_count = 2 + random.draw_index(4),
          .read_interval = 5ms + random.draw_duration(60ms),
          .scan_share = draw_rate(0.3),
          .has_memory_cache = random.draw_chance(0.8),
          .faults = {.store_error_rate = draw_rate(0.5),
                     .store_stall_rate = draw_rate(0.1),
                     .store_corruption_rate = draw_rate(0.2),
                     .reset_rate = draw_rate(0.02),
                     .message_delay_rate = draw_rate(0.02),
                     .reply_corruption_rate = draw_rate(0.1),
                     .crash_rate = draw_rate(0.1),
                     .pause_rate = draw_rate(0.1),
                     .partition_rate = draw_rate(0.1),
                     .store_isolation_rate = draw_rate(0.1),
                     .join_rate = draw_rate(0.05),
                     .disagreement_rate = random.draw_chance(0.5) ? random.draw_fraction() : 0,
                     .max_duration = 100ms + random.draw_duration(7s)},
          .ends_without_primary = seed % 4 == 1};
}

}  // namespace fenceline::pool_simulator
