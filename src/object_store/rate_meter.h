#pragma once

#include <cmath>
#include <utility>

namespace fenceline {

/// An exponential moving average of events per second. Each event adds 1 to its integral.
class RateMeter {
 public:
  void add_events(double count = 1) { count_ += count; }

  /// Takes the added events for those of the last `elapsed_seconds`, and returns the average.
  double update_rate(double elapsed_seconds) {
    if (elapsed_seconds <= 0) return rate_;
    const double weight = -std::expm1(-elapsed_seconds / kTimeConstantSeconds);
    return rate_ = std::lerp(rate_, std::exchange(count_, 0) / elapsed_seconds, weight);
  }

 private:
  static constexpr double kTimeConstantSeconds = 0.5;

  double count_ = 0;
  double rate_ = 0;
};

}  // namespace fenceline
