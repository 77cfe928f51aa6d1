#pragma once

#include <span>
#include <vector>

#include "object_store/request_limit.h"

namespace fenceline {

/// One server's part of the store's request limit.
struct StoreQuota {
  /// Reads per second for lookups and metadata.
  double rate = 0;
  /// The reads that unused quota may accumulate to. It does not follow the demand, because a
  /// server's next reads are independent of its last ones.
  double burst_size = 0;
  /// Further reads per second that only collection may use, and as many for metadata.
  double reserve_rate = 0;
  /// In addition to `rate`.
  SecondaryRates secondary_rates;
  /// Some demand in the cluster is unmet. Otherwise `rate` includes a surplus, which requests of
  /// every class may use.
  bool is_saturated = false;

  double get_total_rate() const { return rate + secondary_rates.get_sum(); }
  bool operator==(const StoreQuota&) const = default;
};

/// Divides `request_limit` requests per second among servers with `usages`, the primary's last.
/// A share is held back for the log, the lease, uploads and the primary's reserves, and it grows
/// with the primary's `reserved_usage`. The rest goes to the following in order, each max-min
/// fairly among the servers:
///
/// 1. The fill's guaranteed share. It is small unless lookups exceed the limit by themselves, and
///    then rises only for large requests.
/// 2. Lookups, with headroom.
/// 3. Hedges, which leave a fifth of the remainder if the fill's large requests or scans need it.
///    While too little remains to hedge most reads, those large requests precede the hedges.
/// 4. The fill and scans. Scans get at most 15% of `request_limit` if the fill needs the rest.
/// 5. The surplus: half of it evenly, so that an idle server can start at once, and half by demand.
///
/// If every hedge has quota, second duplicates get what the primary leaves of the share that is
/// held back, up to 95% of `request_limit`.
std::vector<StoreQuota> divide_request_limit(double request_limit,
                                             std::span<const StoreUsage> usages);

}  // namespace fenceline
