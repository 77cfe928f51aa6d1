#pragma once

#include <array>
#include <vector>

#include "cache/store_reads.h"
#include "common/clock.h"

/// What a larger pool would save. See journal/pool-sizing.md.
namespace fenceline {

/// Multiples of the pool's present capacity.
inline constexpr std::array kCapacityFactors = {1.0, 1.25, 1.5, 2.0, 4.0};
inline constexpr std::size_t kDoubleCapacityIndex = 3;
/// One for each of `kCapacityFactors`.
using CapacitySeries = std::array<double, kCapacityFactors.size()>;

/// Describes the plans that the planner would make.
struct CapacityForecast {
  /// The share of all reads that need columns of the table which are not resident.
  absl::flat_hash_map<TableId, CapacitySeries> missed_shares;
  /// The share of all reads whose columns have two copies.
  CapacitySeries replicated_shares{};
};

struct TableRequestRates {
  /// The default value stands for metadata.
  TableId table;
  /// For each second. The first is measured, and the others are estimated.
  CapacitySeries rates{};
};

struct PoolSizing {
  /// By descending rate.
  std::vector<TableRequestRates> tables;
  CapacitySeries total_rates{};
  CapacitySeries replicated_shares{};
};

/// Averages the store requests on demand over about a minute. Reads no clock.
class RequestRateTracker {
 public:
  /// `counts` are those of the last `elapsed` time.
  void add_counts(const TableRequestCounts& counts, Duration elapsed);
  /// Assumes that a table's requests are proportional to its reads that are not resident.
  PoolSizing estimate_sizing(const CapacityForecast& forecast) const;

 private:
  /// Both decay exponentially.
  TableRequestCounts counts_;
  double seconds_ = 0;
};

}  // namespace fenceline
