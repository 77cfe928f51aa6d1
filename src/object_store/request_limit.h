#pragma once

#include "common/clock.h"

namespace fenceline {

/// Requests per second of the classes that yield to lookups.
struct SecondaryRates {
  double hedge = 0;
  double fill = 0;
  /// Includes collection beyond its reserve.
  double scan = 0;

  double get_sum() const { return hedge + fill + scan; }
  bool operator==(const SecondaryRates&) const = default;
};

/// What one server, or the whole cluster, has seen of the store since its last measurement.
struct StoreUsage {
  /// The reads per second that lookups asked for, refused ones included.
  double demand = 0;
  /// The mean of that without repetitions of refused reads, so that clients' retries do not count.
  double distinct_demand = 0;
  SecondaryRates secondary_demands;
  /// The requests per second that needed no quota, or used a reserve.
  double reserved_usage = 0;
  /// A lookup was refused for lack of quota.
  bool has_refusals = false;
  /// The store answered 503.
  bool is_throttled = false;
  /// The store took far longer than usual for a lookup's read, as when it queues requests.
  bool is_congested = false;
  /// The part of `secondary_demands.fill` whose requests are so small that each saves about one
  /// miss. It has no claim to the quota of lookups or hedges.
  double small_fill_demand = 0;
};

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
  double update_limit(const StoreUsage& usage, TimePoint now);

 private:
  double configured_limit_;
  double limit_;
  Duration hold_period_ = std::chrono::minutes(1);
  TimePoint hold_end_;
};

}  // namespace fenceline
