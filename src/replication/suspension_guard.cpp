#include "replication/suspension_guard.h"

#include <ctime>

namespace fenceline {

SuspensionGuard::ClockReadings SuspensionGuard::read_clocks() {
  timespec boot_time{};
  clock_gettime(CLOCK_BOOTTIME, &boot_time);
  return {std::chrono::seconds(boot_time.tv_sec) + std::chrono::nanoseconds(boot_time.tv_nsec),
          std::chrono::system_clock::now().time_since_epoch()};
}

void SuspensionGuard::record_renewal(const ClockReadings& send_time, Duration validity) {
  boot_expiry_ = send_time.boot_time + validity;
  wall_expiry_ = send_time.wall_time + validity;
}

bool SuspensionGuard::has_expired() const {
  const ClockReadings now = read_clocks();
  return now.boot_time >= boot_expiry_.load() || now.wall_time >= wall_expiry_.load();
}

}  // namespace fenceline
