#pragma once

#include <deque>
#include <string>

#include "server/server_options.h"

namespace fenceline {

/// Describes a running server for its HTTP endpoints. Use it on one thread only.
class StatusMonitor {
 public:
  /// `replication` and `catalog` must outlive the monitor.
  StatusMonitor(ReplicationOptions options, const ReplicationStatus& replication,
                const Catalog& catalog)
      : options_(std::move(options)), replication_(replication), catalog_(catalog) {}

  /// Records the use of the store once a second, and keeps the last five minutes. Never returns.
  Task<> sample_store_usage();

  /// Returns a JSON object with the role and the log position.
  std::string format_readiness() const;

  /// Returns the JSON object that the status page shows.
  std::string format_status() const;

  /// Returns the role and each follower's lag in the Prometheus text format.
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
  std::deque<StoreSample> store_samples_;
};

}  // namespace fenceline
