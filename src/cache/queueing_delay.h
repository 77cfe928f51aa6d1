#pragma once

#include <algorithm>
#include <utility>

#include "common/clock.h"

namespace fenceline {

/// Estimates for how long each message of one channel was queued, also in the kernel, although the
/// two clocks have unrelated epochs. It is the message's one-way delay, less the lowest one of the
/// current and the previous period. Reads no clock.
///
/// A period ends only with a message, so the backlog of a paused receiver is compared with the
/// delays before the pause. A jump of either clock distorts at most two periods.
class QueueingDelayEstimator {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(1);

  /// `send_time` is on the sender's clock, and `now` on the receiver's.
  Duration estimate_delay(TimePoint send_time, TimePoint now) {
    if (now >= period_end_time_) {
      previous_minimum_ = std::exchange(minimum_, Duration::max());
      period_end_time_ = now + kPeriod;
    }
    const Duration one_way_delay = now - send_time;
    minimum_ = std::min(minimum_, one_way_delay);
    return one_way_delay - std::min(minimum_, previous_minimum_);
  }

 private:
  TimePoint period_end_time_;
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
};

}  // namespace fenceline
