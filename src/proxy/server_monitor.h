#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "proxy/connection.h"
#include "proxy/server_table.h"

namespace fenceline::proxy {

/// Keeps a `ServerTable` current, with one connection to each server that needs no login.
class ServerMonitor {
 public:
  /// A waiting statement requests probes at most this often.
  static constexpr Duration kMinProbeInterval = std::chrono::milliseconds(25);

  /// Calls `on_change` when a server changes its role, fails, or ends a silence.
  ServerMonitor(Executor executor, ServerTable& table, std::function<void()> on_change);

  void apply_directory(const proto::ServerDirectory& directory, bool is_from_loopback);
  /// Advances the next probe of `server`.
  void request_probe(const ServerState& server);

 private:
  struct Prober {
    std::shared_ptr<Waiter> waiter;
    bool is_requested = false;
  };

  void start_probes(const ServerPointer& server);
  Task<> follow_server(ServerPointer server, std::shared_ptr<Prober> prober);
  /// Succeeds when it is time for a new connection.
  Task<Status> probe_on_connection(ServerState& server, Prober& prober);

  Executor executor_;
  ServerTable& table_;
  std::function<void()> on_change_;
  absl::flat_hash_map<const ServerState*, std::shared_ptr<Prober>> probers_;
};

}  // namespace fenceline::proxy
