#pragma once

#include <optional>

#include "common/clock.h"
#include "object_store/rate_meter.h"
#include "object_store/store_quota.h"

namespace fenceline {

/// Estimates from the store's 503s how far its real limit is below the configured one.
///
/// After a second of 503s, the estimate falls below the rate that the store accepts. It then rises
/// slowly, and falls again at the first 503s. A store can also throttle a share of the requests at
/// any rate. If the 503s continue, the estimate therefore returns to the configured limit.
///
/// Deterministic; performs no I/O and reads no clock.
class StoreCapacity {
 public:
  explicit StoreCapacity(double configured_limit) : configured_limit_(configured_limit) {}

  /// Returns the configured limit minus the estimate. Call it about ten times a second.
  double update_shortfall(const StoreActivity& activity, TimePoint now);

 private:
  double configured_limit_;
  double shortfall_ = 0;
  RateMeter sent_rate_;
  RateMeter throttled_rate_;
  TimePoint update_time_;
  /// The first and the last of the recent 503s.
  std::optional<std::pair<TimePoint, TimePoint>> throttling_interval_;
};

}  // namespace fenceline
