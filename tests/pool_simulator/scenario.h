#pragma once

#include <cstddef>
#include <cstdint>

#include "common/clock.h"

namespace fenceline::pool_simulator {

using namespace std::chrono_literals;

/// Each rate is a probability per opportunity. The default value injects no fault.
struct Faults {
  // Per store request.
  double store_error_rate = 0;
  double store_stall_rate = 0;
  double store_corruption_rate = 0;

  // Per message between caches.
  double reset_rate = 0;
  double message_delay_rate = 0;
  /// The owner's reply has a wrong byte.
  double reply_corruption_rate = 0;

  // Per 100 ms. Each affects one server, which may be the primary.
  double crash_rate = 0;
  double pause_rate = 0;
  /// Its messages to some other servers are held.
  double partition_rate = 0;
  double store_isolation_rate = 0;
  double join_rate = 0;
  /// A replica gets a random subset of the members, which may exclude itself.
  double disagreement_rate = 0;

  /// Bounds each stall, delay, pause, partition, isolation and restart.
  Duration max_duration = 3s;

  bool can_delay_store() const {
    return store_error_rate + store_stall_rate + store_isolation_rate > 0;
  }
};

/// A mistake in how a simulated server is assembled, which the checks must detect.
enum class Defect : std::uint8_t {
  kNone,
  kSkipsVerification,
  kForwardsPeerRequests,
  kIgnoresStoreDeadline,
  kSkipsAdmission,
  kIgnoresOverload,
  kExemptsPrimary,
  kIgnoresThrottling,
  kTakesWholeLimit,
  kKeepsFirstMembership,
  kIgnoresProbes,
  kSkipsHandover,
  kSkipsHedging,
};

/// The configuration of one simulation.
struct Scenario {
  std::size_t replica_count = 3;
  /// The mean time between two reads of one server.
  Duration read_interval = 50ms;
  /// The probability that a read belongs to a scan.
  double scan_share = 0;
  /// Otherwise the memory cache keeps nothing.
  bool has_memory_cache = true;
  Faults faults;
  Defect defect = Defect::kNone;
  /// Extends the final overload until a server's own quota has applied for two whole windows.
  Duration extra_overload_duration{};
  /// The primary then crashes, and the overload continues.
  bool ends_without_primary = false;
};

/// Enables a random subset of the faults, so that no fault always masks another.
Scenario generate_scenario(std::uint64_t seed);

}  // namespace fenceline::pool_simulator
