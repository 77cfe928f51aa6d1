#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "bench/cluster.h"
#include "common/clock.h"

namespace fenceline::bench {

struct ZoneFaultOptions {
  /// kill or freeze; empty for no fault.
  std::string kind;
  double outage_seconds = 30;
};

struct ZoneOutage {
  std::string kind;
  std::string zone;
  /// From 1, as in `ReadOptions::faulty_replicas`.
  std::vector<std::uint32_t> replica_numbers;
  TimePoint restart_time;
  /// When every server of the zone was ready again, or had failed to start.
  TimePoint ready_time;
  std::vector<std::string> errors;
};

/// Kills or freezes every server in one zone of a local cluster. After the outage, it starts new
/// processes with empty disks in their place. Not thread-safe, except for `has_returned`.
class ZoneFault {
 public:
  /// Errors: kInvalidParameterValue if the cluster cannot lose a zone.
  [[nodiscard]] static Status check_cluster(const ClusterAddresses& cluster);

  ZoneFault(const ClusterAddresses& cluster, ZoneFaultOptions options)
      : cluster_(cluster), options_(std::move(options)) {}
  ~ZoneFault() { end_outage(); }

  /// Fails the zone of the server whose SQL port is `port`. Call at most once.
  [[nodiscard]] Status start_outage(const std::string& port);
  bool has_returned() const { return has_returned_; }
  /// Starts the zone's return, if that has not begun, and blocks until it is complete. Returns
  /// nothing if there was no outage.
  std::optional<ZoneOutage> end_outage();

 private:
  void restart_servers(const std::vector<LocalServer>& servers);

  const ClusterAddresses& cluster_;
  ZoneFaultOptions options_;
  std::optional<ZoneOutage> outage_;
  /// The cluster's `fenceline`, which may be another build than the one beside this program.
  std::filesystem::path program_;
  std::atomic<bool> has_returned_ = false;
  std::jthread thread_;
};

}  // namespace fenceline::bench
