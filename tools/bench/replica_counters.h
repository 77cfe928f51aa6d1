#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "bench/cluster.h"

namespace fenceline::bench {

/// The total of one Prometheus counter of one server, across the server's restarts.
class CounterTotal {
 public:
  explicit CounterTotal(std::string_view name) : name_(name) {}

  /// `metrics` is in Prometheus's text format. An absent counter is 0.
  void record_metrics(std::string_view metrics);
  std::int64_t get_total() const { return total_; }

 private:
  std::string_view name_;
  std::int64_t last_value_ = 0;
  std::int64_t total_ = 0;
};

/// Counts the replicas' store requests for hedges and for fill, from their metrics. Not
/// thread-safe.
class ReplicaCounters {
 public:
  explicit ReplicaCounters(const ClusterAddresses& cluster);

  /// Reads all replicas concurrently. Blocks for a second at most. A replica that fails keeps its
  /// previous counts. Errors: kUnavailable, with the first such failure.
  [[nodiscard]] Status refresh_counts();
  /// Adds the counts of the last refresh to `counters`.
  void add_counts(StoreCounters& counters) const;

 private:
  struct Replica {
    CounterTotal hedges{"fenceline_store_hedges_total"};
    CounterTotal fills{"fenceline_store_fill_requests_total"};
  };

  const ClusterAddresses& cluster_;
  std::vector<Replica> replicas_;
};

}  // namespace fenceline::bench
