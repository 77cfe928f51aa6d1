#pragma once

#include "common/clock.h"
#include "object_store/store_quota.h"

namespace fenceline {

/// The requests per second that the primary divides among the servers.
///
/// It is the configured limit, unless lookups are being refused although the store throttles
/// nothing. It then rises gradually, because a store may allow more than it guarantees. It falls
/// again while the store is congested. The first 503 returns it to the configured limit, for twice
/// as long each time. Not thread-safe.
class RequestLimit {
 public:
  explicit RequestLimit(double configured_limit)
      : configured_limit_(configured_limit), limit_(configured_limit) {}

  /// Call about ten times a second.
  double update_limit(const StoreActivity& activity, TimePoint now);

 private:
  double configured_limit_;
  double limit_;
  Duration hold_period_ = std::chrono::minutes(1);
  TimePoint hold_end_;
};

}  // namespace fenceline
