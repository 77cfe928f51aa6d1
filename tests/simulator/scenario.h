#pragma once

#include <cstdint>
#include <optional>

#include "replication/protocol_options.h"

namespace fenceline::simulator {

using namespace std::chrono_literals;

/// Each rate is a probability per opportunity. The default value injects no fault.
struct Faults {
  // Per store request.
  double error_rate = 0;
  double stall_rate = 0;
  double corrupt_read_rate = 0;
  /// The write takes effect, and the server sees a timeout or a 412.
  double lost_reply_rate = 0;
  /// The server sees a timeout, and the write takes effect later.
  double late_write_rate = 0;
  /// The store checks the condition of a slot write, and applies the write later without a second
  /// check. Requires `HistoryFault::kReplacedSlots`.
  double non_atomic_slot_rate = 0;
  /// The same for `checkpoint` and for `lease`. The writer of `checkpoint` may see a timeout first.
  double non_atomic_checkpoint_rate = 0;
  double non_atomic_lease_rate = 0;
  /// Per key of a deletion.
  double delete_failure_rate = 0;
  /// Per stream message.
  double message_loss_rate = 0;

  // Per step: an event of a server that begins or ends a store request.
  double crash_rate = 0;
  double pause_rate = 0;
  double replica_pause_rate = 0;
  double clock_jump_rate = 0;
  /// Per slot write: the server pauses between deciding on the write and sending it.
  double slot_pause_rate = 0;
  /// The primary crashes at this one of its steps.
  std::optional<std::uint64_t> crash_step;

  // Per transaction that the workload starts.
  double store_outage_rate = 0;
  /// One server loses the store, or only the slots in it.
  double store_isolation_rate = 0;
  /// One server cannot write slots, for up to three times `max_duration`.
  double slot_rejection_rate = 0;
  /// One server cannot send to its peers, or cannot receive from them.
  double peer_isolation_rate = 0;
  double step_down_rate = 0;
  double slow_upload_rate = 0;
  /// The stored `checkpoint` becomes undecodable. Ignored in a scenario with a `history_fault`.
  double checkpoint_damage_rate = 0;

  /// Bounds each stall, pause, outage, isolation and restart.
  Duration max_duration = 3s;
};

enum class HistoryFault : std::uint8_t { kRestore, kCopy, kDeletedSlot, kReplacedSlots };

enum class LeaseFault : std::uint8_t { kDeletion, kCorruption };

/// The part in which two URLs of one bucket differ.
enum class StoreAlias : std::uint8_t { kEndpoint, kPath };

/// The configuration of one simulation.
struct Scenario {
  std::size_t candidate_count = 2;
  std::size_t replica_count = 2;
  ProtocolOptions protocol{.lease_period = 1s,
                           .commit_timeout = 5s,
                           .retention = 500ms,
                           .max_retention_extension = 2s,
                           .listing_delay = 300ms,
                           .checkpoint_interval = 4};
  Duration max_store_latency = 40ms;
  Duration max_stream_latency = 50ms;
  Duration slow_upload_duration = 3s;
  /// How long a query holds its snapshot between two reads.
  Duration max_query_delay{};
  /// Makes followers discover new versions in the store.
  bool withholds_objects = false;
  Faults faults;
  /// The faults stop after this time, and the cluster must then converge.
  Duration fault_duration = 6s;
  /// Takes the place of the convergence. Requires accurate clocks.
  std::optional<HistoryFault> history_fault;
  /// Affects the stored lease once, within `fault_duration`.
  std::optional<LeaseFault> lease_fault;
  /// Gives the servers with an odd index another URL of the bucket.
  std::optional<StoreAlias> store_alias;

  /// Otherwise a deposed primary can serve a stale read. Every other check still applies.
  bool has_accurate_clocks() const { return faults.clock_jump_rate == 0; }
};

/// Enables a random subset of the faults, so that no fault always masks another.
Scenario generate_scenario(std::uint64_t seed);
/// Adds takeovers and `HistoryFault::kReplacedSlots` to the scenario of `seed`.
Scenario generate_replacement_scenario(std::uint64_t seed);

}  // namespace fenceline::simulator
