#pragma once

#include <vector>

#include "common/clock.h"
#include "object_store/store_quota.h"

/// Runs the AdmissionController of each server and the primary's QuotaDivider in virtual time,
/// against a store that allows `kSimulatedLimit` requests/s with a burst of 1 s. A report or a
/// grant is sent every 100 ms, and a grant takes 50 ms to arrive. One seed gives one run.
namespace fenceline {

inline constexpr double kSimulatedLimit = 3500;

/// Connections that each read one uncached row group after another. They retry a refusal at once,
/// which the server delays as `RetryBackoff` does.
struct BulkClient {
  UserId user;
  int connection_count = 250;
  /// Statements per second that need no store.
  double cached_statement_rate = 0;

  bool operator==(const BulkClient&) const = default;
};

/// The load and the faults of one interval. Rates are per second, with Poisson arrivals.
struct QuotaPhase {
  Duration duration = std::chrono::seconds(5);
  /// Lookups of one read, each of which asks for two hedges. Clients repeat a refused one every
  /// 100 ms, for 2 s.
  double lookup_rate = 0;
  /// The share of the replicas that get those lookups.
  double busy_share = 1;
  /// Lookups that read `wide_read_count` partitions at once, on one replica.
  double wide_lookup_rate = 0;
  int wide_read_count = 12;
  /// The replicas that always have requests of each paced class.
  std::array<std::size_t, kPacedClassCount> paced_replica_counts{};
  std::uint64_t fill_size = 4 << 20;
  /// The primary scans, reads 20 table versions/s, and uploads 200 objects/s.
  bool has_changes = false;
  /// A primary that returns has a new QuotaDivider.
  bool has_primary = true;
  /// The user of `lookup_rate` and `wide_lookup_rate`, and all its statements per second.
  UserId user;
  double statement_rate = 0;
  std::vector<BulkClient> bulk_readers;
  /// The uploads that the primary always has in progress.
  int upload_count = 0;
  /// The last replicas, which exchange no messages with the primary. They get `cut_lookup_rate`
  /// instead of `lookup_rate`, and each sees a renewal of the lease after 1.9 to 3.3 s.
  std::size_t cut_replica_count = 0;
  double cut_lookup_rate = 0;
  /// What the store really allows.
  double store_limit = kSimulatedLimit;
  /// The share of the requests that the store throttles at any rate.
  double random_throttled_share = 0;
};

/// The requests per second of one phase.
struct QuotaOutcome {
  /// Reads that the store answered.
  double lookups = 0;
  double delayed_lookups = 0;
  double refused_lookups = 0;
  double first_hedges = 0;
  double second_hedges = 0;
  PacedRates paced{};
  double primary_scans = 0;
  double primary_refusals = 0;
  /// Of all classes, by the store's response.
  double answered = 0;
  double throttled = 0;
  /// The answered reads of each of `bulk_readers`, and of the replicas that are cut off. The other
  /// fields for lookups and hedges omit them.
  std::vector<double> bulk_reads;
  double cut_lookups = 0;
  double uploads = 0;
};

std::vector<QuotaOutcome> simulate_quota(std::size_t replica_count,
                                         const std::vector<QuotaPhase>& phases,
                                         std::uint64_t seed = 1);

}  // namespace fenceline
