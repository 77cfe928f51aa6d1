#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "common/identifiers.h"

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

/// A server that is cut off from a live primary reads at most this fraction of an equal share.
inline constexpr double kCutOffReadShare = 0.8;
/// The share of the limit that uploads have whatever the readers do.
inline constexpr double kMinUploadShare = 0.2;

/// What has happened on one server, or on all, since the previous report.
struct StoreActivity {
  /// The requests that never wait: the log and the lease.
  double essential_count = 0;
  double lookup_count = 0;
  /// Hedges, uploads and paced requests.
  double other_count = 0;
  /// A lookup was refused for lack of quota, or on the primary, waited as long.
  bool has_refusals = false;
  /// The store answered 503.
  bool is_throttled = false;
  /// The store took far longer than usual for a lookup's read, as when it queues requests.
  bool is_congested = false;
  /// The requests that got a 503, hedges included.
  double throttled_count = 0;

  StoreActivity& operator+=(const StoreActivity& other) {
    essential_count += other.essential_count;
    lookup_count += other.lookup_count;
    other_count += other.other_count;
    has_refusals |= other.has_refusals;
    is_throttled |= other.is_throttled;
    is_congested |= other.is_congested;
    throttled_count += other.throttled_count;
    return *this;
  }
  bool operator==(const StoreActivity&) const = default;
};

/// One user's part of `StoreDemand`.
struct UserDemand {
  UserId user;
  double lookups = 0;
  double distinct_lookups = 0;
  /// The statements per second that the server has answered. Their reads are mostly on others.
  double statements = 0;
  /// The server's last grant had a rate for this user.
  bool is_limited = false;
  /// Positive. Multiplies the user's weight, and the reads for each statement up to which it is an
  /// ordinary user. No message carries it, because no role has a priority.
  double priority_weight = 1;

  bool operator==(const UserDemand&) const = default;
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
  /// Omits user 0.
  std::vector<UserDemand> users;
  /// Includes the rate that would soon empty the queue. Only the primary's counts.
  double uploads = 0;
  /// Set by the primary for a server that may be running, but sends no reports.
  bool is_unreachable = false;

  bool operator==(const StoreDemand&) const = default;
};

struct StoreUsage {
  StoreDemand demand;
  StoreActivity activity;

  bool operator==(const StoreUsage&) const = default;
};

struct UserRate {
  UserId user;
  /// Lookups per second.
  double rate = 0;

  bool operator==(const UserRate&) const = default;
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
  /// The limited users. Their lookups use these rates instead of `read_rate`, and get no hedges.
  std::vector<UserRate> user_rates;
  /// 0 stands for `kMinUploadShare` of the configured limit. Only the primary gets another value.
  double upload_rate = 0;

  bool operator==(const StoreQuota&) const = default;
};

}  // namespace fenceline
