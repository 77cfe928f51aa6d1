#include "simulator/scenario.h"

#include "simulator/scheduler.h"

namespace fenceline::simulator {

Scenario generate_scenario(std::uint64_t seed) {
  Scheduler random(~seed);
  const auto draw_rate = [&](double limit) {
    return random.draw_chance(0.4) ? limit * random.draw_fraction() : 0;
  };
  Scenario scenario;
  scenario.candidate_count = 1 + random.draw_index(3);
  scenario.replica_count = 1 + random.draw_index(2);
  scenario.max_store_latency = 5ms + random.draw_duration(50ms);
  scenario.max_stream_latency = random.draw_duration(100ms);
  scenario.slow_upload_duration = random.draw_duration(3s);
  scenario.max_query_delay = random.draw_duration(500ms);
  scenario.withholds_objects = random.draw_chance(0.5);
  scenario.fault_duration = 2s + random.draw_duration(6s);

  ProtocolOptions& protocol = scenario.protocol;
  protocol.lease_period = 100ms * (4 + random.draw_index(7));
  protocol.commit_timeout = 600ms + random.draw_duration(3s);
  protocol.retention = random.draw_duration(600ms);
  protocol.max_retention_extension = random.draw_duration(1s);
  protocol.listing_delay = 50ms + random.draw_duration(400ms);
  protocol.checkpoint_interval = 1 + random.draw_index(8);

  scenario.faults = {.error_rate = draw_rate(0.3),
                     .stall_rate = draw_rate(0.03),
                     .corrupt_read_rate = draw_rate(0.2),
                     .lost_reply_rate = draw_rate(0.3),
                     .late_write_rate = draw_rate(0.2),
                     .delete_failure_rate = draw_rate(0.3),
                     .message_loss_rate = draw_rate(0.5),
                     .crash_rate = draw_rate(0.01),
                     .pause_rate = draw_rate(0.01),
                     .clock_jump_rate = random.draw_chance(0.5) ? draw_rate(0.02) : 0,
                     .slot_pause_rate = draw_rate(0.2),
                     .store_outage_rate = draw_rate(0.02),
                     .store_isolation_rate = draw_rate(0.1),
                     .slot_rejection_rate = draw_rate(0.05),
                     .peer_isolation_rate = draw_rate(0.1),
                     .step_down_rate = draw_rate(0.1),
                     .slow_upload_rate = draw_rate(0.2),
                     .max_duration = 500ms + random.draw_duration(4s)};
  if (random.draw_chance(0.1)) protocol.max_garbage_queue_size = 100 + random.draw_index(2000);
  // A slot with one transaction has about 150 bytes.
  if (seed % 2 == 0) protocol.min_early_slot_size = seed % 4 == 0 ? 0 : 200;
  protocol.max_staleness = 1s + random.draw_duration(3s);
  if (scenario.has_accurate_clocks() && random.draw_chance(0.2))
    scenario.history_fault = static_cast<HistoryFault>(random.draw_index(3));
  scenario.faults.checkpoint_damage_rate = draw_rate(0.3);
  return scenario;
}

Scenario generate_replacement_scenario(std::uint64_t seed) {
  Scenario scenario = generate_scenario(seed);
  scenario.history_fault = HistoryFault::kReplacedSlots;
  scenario.candidate_count = 2 + (seed % 2);
  scenario.fault_duration = 15s;
  scenario.faults.clock_jump_rate = 0;
  scenario.faults.pause_rate = 0.01;
  scenario.faults.non_atomic_slot_rate = 0.3;
  return scenario;
}

}  // namespace fenceline::simulator
