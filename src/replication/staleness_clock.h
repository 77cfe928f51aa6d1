#pragma once

#include <atomic>
#include <optional>

#include "replication/staleness_tracker.h"
#include "replication/suspension_guard.h"

namespace fenceline {

/// Connects a `StalenessTracker` to the clocks that count a suspension of the machine (see
/// `SuspensionGuard`), and lets any thread measure the staleness without the protocol's thread,
/// which may not have run since a pause.
class StalenessClock {
 public:
  struct EventTime {
    TimePoint monotonic_time;
    /// The time since the previous event that the monotonic clock did not count.
    std::optional<Duration> suspension;
  };

  /// Call it before each event of the tracker.
  EventTime start_event();
  /// Call it after each event of the tracker.
  void publish_confirmation(const StalenessTracker& tracker);
  /// Replaces `publish_confirmation` for a confirmation at `time` on the monotonic clock. Call it
  /// within an event. It ignores a time before the last one.
  void publish_confirmation_time(TimePoint time);

  /// The time since the confirmation, or since construction without one. Thread-safe.
  Duration get_staleness() const;
  /// Thread-safe.
  bool is_confirmed() const { return get_publication_time() != TimePoint::min(); }
  /// The monotonic time at which the confirmation last advanced. Thread-safe.
  TimePoint get_publication_time() const { return publication_time_; }

 private:
  void publish_staleness(Duration staleness);

  // Used only on the protocol's thread.
  SuspensionGuard::ClockReadings event_readings_ = SuspensionGuard::read_clocks();
  TimePoint event_time_ = Clock::now();
  std::optional<TimePoint> confirmation_time_;

  // Every statement reads these, so they share no cache line with what each event writes.
  alignas(64) std::atomic<Duration> boot_time_{event_readings_.boot_time};
  std::atomic<Duration> wall_time_{event_readings_.wall_time};
  std::atomic<TimePoint> publication_time_ = TimePoint::min();
};

}  // namespace fenceline
