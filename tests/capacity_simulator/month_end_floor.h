#pragma once

#include <cstdint>

namespace fenceline::capacity_simulator {

/// An ideal pool for the profile `month-end`. It holds two copies of all metadata, of the staged
/// data, of the two newest months, and of the columns of the last 12 monthly totals. It knows which
/// partitions have rows of an account, and sends a lookup's requests in one round.
struct FloorConfiguration {
  /// The fraction of the profile's data, pool and query counts.
  double size = 1;
  /// Consecutive accounts of one month that a miss loads and caches.
  std::uint32_t accounts_per_unit = 1;
  /// The months after the second have one copy.
  std::uint32_t resident_month_count = 2;
};

struct FloorFigures {
  double requests_per_query = 0;
  /// Of the wait for the store alone, if hedges take the unused quota.
  int p99_milliseconds = 0;
};

struct Floor {
  /// In the base phase.
  FloorFigures healthy;
  /// In the 10 s after the loss of the largest zone at the end of that phase, without a refill.
  FloorFigures without_zone;
};

/// Runs the base queries of `fenceline-bench` against the pool, after the profile's warm-up.
Floor simulate_month_end_floor(const FloorConfiguration& configuration);

}  // namespace fenceline::capacity_simulator
