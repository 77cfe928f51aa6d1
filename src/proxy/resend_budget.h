#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/clock.h"

namespace fenceline::proxy {

/// Limits the reads that run a second time because a server is silent or behind, so that resends
/// cannot sustain an overload. Performs no I/O, and reads no clock.
class ResendBudget {
 public:
  static constexpr double kMaxCount = 200;
  static constexpr double kCountPerRequest = 0.1;
  /// So that clients which all wait for a silent server, and send nothing, still advance.
  static constexpr double kCountPerSecond = 20;

  void record_request() { count_ = std::min(count_ + kCountPerRequest, kMaxCount); }

  bool try_take_resend(TimePoint now) {
    const std::chrono::duration<double> elapsed_time = now - std::exchange(refill_time_, now);
    count_ = std::min(count_ + elapsed_time.count() * kCountPerSecond, kMaxCount);
    if (count_ < 1) return false;
    --count_;
    return true;
  }

 private:
  double count_ = kMaxCount;
  TimePoint refill_time_;
};

}  // namespace fenceline::proxy
