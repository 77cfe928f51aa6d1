#include "common/server_time.h"

#include <absl/time/clock.h>

#include <atomic>
#include <mutex>

namespace fenceline {
namespace {

/// The clocks are read one after another, so preemption can cause a smaller difference.
constexpr absl::Duration kMinStep = absl::Milliseconds(500);
/// `CommitClock` neither corrects nor records a smaller difference between two clocks.
constexpr absl::Duration kMaxFloorDistance = absl::Seconds(2);

/// The times at which the monotonic clock read 0.
struct Origins {
  absl::Time wall_time;
  absl::Time corrected_time;
};

std::atomic<bool> is_corrected = false;
std::atomic<std::int64_t> floor_microseconds = 0;
std::mutex origins_mutex;
Origins origins;

absl::Duration get_elapsed_time(TimePoint time) {
  return absl::FromChrono(time.time_since_epoch());
}

absl::Time read_corrected_clock() {
  const absl::Time wall_time = absl::Now();
  if (!is_corrected.load(std::memory_order_relaxed)) return wall_time;
  const absl::Duration elapsed = get_elapsed_time(Clock::now());
  const std::scoped_lock lock(origins_mutex);
  const bool has_stepped = absl::AbsDuration(wall_time - elapsed - origins.wall_time) > kMinStep;
  return has_stepped ? wall_time : origins.corrected_time + elapsed;
}

}  // namespace

absl::Time get_server_time() {
  const absl::Time floor = absl::FromUnixMicros(floor_microseconds.load());
  const absl::Time time = read_corrected_clock();
  return time < floor && floor - time <= kMaxFloorDistance ? floor : time;
}

void set_server_time_floor(absl::Time time) { floor_microseconds = absl::ToUnixMicros(time); }

void correct_server_time(std::optional<absl::Time> time, TimePoint monotonic_time) {
  if (time) {
    const std::scoped_lock lock(origins_mutex);
    origins = {absl::Now() - get_elapsed_time(Clock::now()),
               *time - get_elapsed_time(monotonic_time)};
  }
  if (is_corrected != time.has_value()) is_corrected = time.has_value();
}

}  // namespace fenceline
