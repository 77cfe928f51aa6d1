#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/network_address.h"
#include "pgwire/proxy_messages.pb.h"
#include "proxy/port.h"

namespace fenceline::proxy {

/// What the proxy knows about one server. It is a hint: each server checks its own role and lag.
struct ServerState {
  /// A probe that is unanswered for longer makes a server silent, unless that is usual for it.
  static constexpr Duration kMinSilence = std::chrono::milliseconds(50);

  /// Follows the answer to the probe of `probe_time`.
  void record_status(const proto::ServerStatus& status, TimePoint now);
  void record_failure(std::string message, TimePoint now);

  /// A server answers probes while its statements wait for a lock or the store, or compute.
  bool is_silent(TimePoint now) const;
  bool is_usable(Port port, TimePoint now) const;

  NetworkAddress address;
  /// Whether `--server` names it.
  bool is_seed = false;
  /// False if only a remote server has listed it, whose loopback address is not this machine's.
  bool allows_loopback = false;
  /// Whether the last directory has it.
  bool is_listed = false;
  /// Absent before the first answer, and after a failure.
  std::optional<proto::ServerStatus::Role> role;
  std::string zone;
  /// The start of the probe in progress.
  std::optional<TimePoint> probe_time;
  Duration smoothed_latency{};
  /// The first failure since the last answer.
  std::optional<TimePoint> failure_time;
  std::string failure_message;
  std::size_t connection_count = 0;
};

using ServerPointer = std::shared_ptr<ServerState>;

/// Chooses servers. Performs no I/O, and reads no clock.
class ServerTable {
 public:
  static constexpr std::size_t kMaxServerCount = 1024;
  static constexpr Duration kRemovalDelay = std::chrono::minutes(1);
  static constexpr Duration kReplacementSilence = std::chrono::seconds(1);

  /// `zone` is empty if the proxy prefers none.
  ServerTable(std::span<const NetworkAddress> seeds, std::string zone);

  const std::vector<ServerPointer>& get_servers() const { return servers_; }

  /// Returns the servers that are new. It removes none, because a directory can be outdated.
  std::vector<ServerPointer> apply_directory(const proto::ServerDirectory& directory,
                                             bool is_from_loopback);
  /// Removes `server` if it has left the cluster, and returns whether it did.
  bool remove_if_departed(const ServerPointer& server, TimePoint now);

  /// Returns the best usable server that is not `excluded`, or null. Reads prefer a replica, then
  /// one that is not slow, then the own zone, and then the one with the fewest connections.
  ServerPointer choose_server(Port port, std::span<const ServerPointer> excluded,
                              TimePoint now) const;
  /// Returns a server for reads that is enough better than `current` to justify a move, or null.
  ServerPointer find_better_server(const ServerState& current, TimePoint now) const;
  /// Whether `server` has stopped answering, and another one is the primary.
  bool is_replaced(const ServerState& server, TimePoint now) const;
  /// Whether the last probe of each server has failed.
  bool are_all_unreachable() const;

 private:
  Duration find_lowest_latency(TimePoint now) const;
  /// Lower is better.
  int compute_rank(const ServerState& server, Duration lowest_latency) const;

  std::vector<ServerPointer> servers_;
  std::string zone_;
};

}  // namespace fenceline::proxy
