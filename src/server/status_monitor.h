#pragma once

#include <deque>
#include <string>

#include "residency/pool_state.h"
#include "server/server_options.h"

namespace fenceline {

/// Describes a running server for its HTTP endpoints. Use it on one thread only.
class StatusMonitor {
 public:
  /// `replication` and `catalog` must outlive the monitor.
  StatusMonitor(ReplicationOptions options, const ReplicationStatus& replication,
                const Catalog& catalog, PoolStateSource get_pool_state)
      : options_(std::move(options)),
        replication_(replication),
        catalog_(catalog),
        get_pool_state_(std::move(get_pool_state)) {}

  /// Records the use of the store once a second, and keeps the last five minutes. Never returns.
  Task<> sample_store_usage();

  /// Whether the staleness is within its limit.
  bool is_ready() const { return replication_.check_staleness().has_value(); }

  /// Returns a JSON object with the role and the log position.
  std::string format_readiness() const;

  /// Returns the JSON object that the status page shows.
  std::string format_status() const;

  /// Returns the role, the staleness and each follower's lag in the Prometheus text format.
  std::string format_replication_metrics() const;

 private:
  /// In requests per second: of the whole cluster on the primary, and of this server elsewhere.
  struct StoreSample {
    double request_rate;
    double budget;
  };

  const ReplicationOptions options_;
  const ReplicationStatus& replication_;
  const Catalog& catalog_;
  const PoolStateSource get_pool_state_;
  std::deque<StoreSample> store_samples_;
};

}  // namespace fenceline
