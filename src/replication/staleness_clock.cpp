#include "replication/staleness_clock.h"

#include <algorithm>

namespace fenceline {
namespace {

/// The clocks are read one after another, so preemption can cause a smaller difference.
constexpr Duration kMinSuspension = std::chrono::milliseconds(50);

Duration get_elapsed_time(const SuspensionGuard::ClockReadings& start,
                          const SuspensionGuard::ClockReadings& end) {
  return std::max(end.boot_time - start.boot_time, end.wall_time - start.wall_time);
}

}  // namespace

StalenessClock::EventTime StalenessClock::start_event() {
  // In this order, a pause between the readings can only increase the published staleness.
  const SuspensionGuard::ClockReadings readings = SuspensionGuard::read_clocks();
  const TimePoint now = Clock::now();
  const Duration suspension = get_elapsed_time(std::exchange(event_readings_, readings), readings) -
                              (now - std::exchange(event_time_, now));
  return {now, suspension >= kMinSuspension ? std::optional(suspension) : std::nullopt};
}

void StalenessClock::publish_confirmation(const StalenessTracker& tracker) {
  const auto& confirmation = tracker.get_confirmation();
  if (!confirmation || std::exchange(confirmation_time_, confirmation->time) == confirmation->time)
    return;
  publish_staleness(tracker.get_staleness());
}

void StalenessClock::publish_confirmation_time(TimePoint time) {
  if (!is_confirmed() || event_time_ - time < get_staleness())
    publish_staleness(event_time_ - time);
}

void StalenessClock::publish_staleness(Duration staleness) {
  boot_time_ = event_readings_.boot_time - staleness;
  wall_time_ = event_readings_.wall_time - staleness;
  publication_time_ = event_time_;
}

Duration StalenessClock::get_staleness() const {
  const SuspensionGuard::ClockReadings confirmation{boot_time_, wall_time_};
  return get_elapsed_time(confirmation, SuspensionGuard::read_clocks());
}

}  // namespace fenceline
