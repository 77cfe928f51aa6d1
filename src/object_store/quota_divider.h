#pragma once

#include <span>
#include <vector>

#include "object_store/rate_meter.h"
#include "object_store/request_limit.h"
#include "object_store/store_capacity.h"
#include "object_store/user_divider.h"

namespace fenceline {

/// The primary's account of the store's request limit.
///
/// Invariant: no lookup is refused until the cluster's lookups, together with the guaranteed
/// requests, have exceeded the limit by a quarter of a second's requests. `UserDivider` then limits
/// the users that cause the excess. If no user does, the cluster is overloaded, which limits all.
///
/// The race: a server learns of the others' requests only about 200 ms later. A share for each
/// server would therefore refuse bursts that the store could take. So lookups borrow instead: they
/// are sent at once, and the next division takes the excess from hedges and paced requests.
///
/// The limit goes to the following in order, each max-min fairly by class and then by server:
///
/// 1. Guaranteed: the log and the lease; up to 20% for uploads; up to 20% for the primary's other
///    requests; and up to 5% for the followers' paced requests.
/// 2. While new lookups exceed the limit by themselves, up to 80% of their part for large fills.
/// 3. Lookups, and the rates of limited users.
/// 4. A reserve that nobody gets: the shares of unreachable servers, or what the store's 503s show
///    it to lack. If most servers are unreachable, their shares precede all of the above.
/// 5. First duplicates. They leave a quarter to uploads, and a quarter of the rest to paced
///    requests other than small fills.
/// 6. Uploads and paced requests.
/// 7. The surplus is added to `StoreQuota::read_rate`, where any read may use it.
///
/// See journal/request-quota.md and journal/fair-quota.md. Deterministic; performs no I/O and reads
/// no clock.
class QuotaDivider {
 public:
  explicit QuotaDivider(double configured_limit)
      : request_limit_(configured_limit), store_capacity_(configured_limit) {}

  /// Returns one quota for each of `demands`, of which the last is the primary's. `activity` is the
  /// sum of all servers' reports since the previous call. Call it about ten times a second.
  std::vector<StoreQuota> divide_limit(std::span<const StoreDemand> demands,
                                       const StoreActivity& activity, TimePoint now);

 private:
  /// `demands` are those of the reachable servers.
  std::vector<StoreQuota> divide_rates(std::span<const StoreDemand> demands,
                                       const StoreActivity& activity, double limit,
                                       double reserved_rate, TimePoint now);

  RequestLimit request_limit_;
  StoreCapacity store_capacity_;
  UserDivider users_;
  TimePoint division_time_;
  RateMeter essential_rate_;
  /// The requests by which the cluster is ahead of the limit.
  double debt_ = 0;
  /// The same if only lookups and guaranteed requests had been sent.
  double lookup_debt_ = 0;
  bool is_overloaded_ = false;
  /// Some users are limited for the benefit of others that have a substantial demand.
  bool protects_users_ = false;
};

}  // namespace fenceline
