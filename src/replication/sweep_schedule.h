#pragma once

#include <algorithm>

#include "common/clock.h"

namespace fenceline {

/// When to list a prefix for garbage. A stalled server can write there at any later time, and
/// listings omit recent objects, so no sweep is the last. The intervals grow instead.
class SweepSchedule {
 public:
  SweepSchedule() = default;
  SweepSchedule(TimePoint now, Duration interval)
      : next_time_(now + interval), interval_(interval) {}

  /// Returns whether a sweep is due, and if so schedules the one after it.
  bool start_if_due(TimePoint now) {
    if (now < next_time_) return false;
    next_time_ = now + interval_;
    interval_ = std::min<Duration>(interval_ * 3 / 2, std::chrono::days(1));
    return true;
  }

 private:
  TimePoint next_time_;
  Duration interval_{};
};

}  // namespace fenceline
