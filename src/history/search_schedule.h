#pragma once

#include <utility>

#include "replication/sweep_schedule.h"

namespace fenceline {

/// When to search for orphans: at growing intervals, and for at most a fifth of the time.
class SearchSchedule {
 public:
  /// Unless `starts_now`, the first search waits for `interval` too.
  void restart_intervals(Duration interval, bool starts_now) {
    intervals_ = {Clock::now(), interval};
    starts_now_ = starts_now;
  }

  /// Returns whether a search is due. If so, call `finish_search` at its end.
  bool start_if_due() {
    start_time_ = Clock::now();
    return std::exchange(starts_now_, false) ||
           (start_time_ >= pause_end_time_ && intervals_.start_if_due(start_time_));
  }
  void finish_search() { pause_end_time_ = make_deadline(4 * (Clock::now() - start_time_)); }

 private:
  SweepSchedule intervals_;
  bool starts_now_ = false;
  TimePoint start_time_;
  TimePoint pause_end_time_;
};

}  // namespace fenceline
