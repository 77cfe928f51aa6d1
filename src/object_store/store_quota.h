#pragma once

#include <array>
#include <cstddef>

/// What each server tells the primary about its store requests, and what it is granted in return.
/// See `QuotaDivider`.
namespace fenceline {

/// The requests that wait for their quota, and so yield to lookups. Indexes `PacedRates`.
enum PacedClass : std::size_t {
  kPacedLogRead,  ///< Passes over the log for statements, as with `read_consistency = 'latest'`
  kPacedScan,
  kPacedFill,
  kPacedCollection,
  kPacedClassCount,
};

/// Requests per second.
using PacedRates = std::array<double, kPacedClassCount>;

/// What has happened on one server, or on all, since the previous report.
struct StoreActivity {
  /// The requests that never wait: the log, the lease and uploads.
  double essential_count = 0;
  double lookup_count = 0;
  /// Hedges and paced requests.
  double other_count = 0;
  /// A lookup was refused for lack of quota, or on the primary, waited as long.
  bool has_refusals = false;
  /// The store answered 503.
  bool is_throttled = false;
  /// The store took far longer than usual for a lookup's read, as when it queues requests.
  bool is_congested = false;

  StoreActivity& operator+=(const StoreActivity& other) {
    essential_count += other.essential_count;
    lookup_count += other.lookup_count;
    other_count += other.other_count;
    has_refusals |= other.has_refusals;
    is_throttled |= other.is_throttled;
    is_congested |= other.is_congested;
    return *this;
  }
  bool operator==(const StoreActivity&) const = default;
};

/// Moving averages of the requests per second that one server asked for, refused ones included.
struct StoreDemand {
  double lookups = 0;
  /// Omits the repetitions of refused reads, so that clients' retries do not count.
  double distinct_lookups = 0;
  /// First duplicates.
  double hedges = 0;
  PacedRates paced{};
  /// The part of the fill whose requests each save many misses.
  double large_fills = 0;

  bool operator==(const StoreDemand&) const = default;
};

struct StoreUsage {
  StoreDemand demand;
  StoreActivity activity;

  bool operator==(const StoreUsage&) const = default;
};

/// One server's part of the store's request limit.
struct StoreQuota {
  /// Of the whole cluster, in requests per second.
  double request_limit = 0;
  std::size_t server_count = 1;
  /// Lookups and their hedges per second. Lookups may exceed it unless `is_overloaded`.
  double read_rate = 0;
  PacedRates paced_rates{};
  /// The cluster's lookups need more than the limit.
  bool is_overloaded = false;
  /// Reads wait instead of being refused, because a change may depend on them.
  bool is_primary = false;

  bool operator==(const StoreQuota&) const = default;
};

}  // namespace fenceline
