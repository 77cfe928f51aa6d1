#pragma once

#include <atomic>

#include "common/clock.h"

namespace fenceline {

/// Bounds a lease by the clocks that can keep running while the monotonic clock stands still:
/// CLOCK_BOOTTIME, which counts a suspension of the machine, and the wall clock, which a hypervisor
/// may advance after a pause. It can only end a lease early. Thread-safe.
class SuspensionGuard {
 public:
  struct ClockReadings {
    Duration boot_time;
    Duration wall_time;
  };

  static ClockReadings read_clocks();

  /// `send_time` was read before the renewal was sent.
  void record_renewal(const ClockReadings& send_time, Duration validity);
  bool has_expired() const;

 private:
  std::atomic<Duration> boot_expiry_{};
  std::atomic<Duration> wall_expiry_{};
};

}  // namespace fenceline
