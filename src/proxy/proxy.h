#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/network_address.h"
#include "common/result.h"

namespace fenceline::proxy {

struct ProxyOptions {
  /// SQL addresses, from which the proxy learns the others.
  std::vector<NetworkAddress> servers;
  /// Each is HOST:PORT on loopback, or the absolute path of a Unix socket.
  std::string read_address = "127.0.0.1:6433";
  std::string write_address = "127.0.0.1:6432";
  NetworkAddress http_address{"127.0.0.1", 6480};
  std::string zone;
  /// The PEM certificates that sign those of the servers. Empty if all are on loopback.
  std::string tls_ca_file;
  std::size_t max_connection_count = 10'000;
  /// How long a login or a statement waits for a server.
  Duration failover_timeout = std::chrono::seconds(30);
};

/// Runs `fenceline proxy` on one thread, and ends the process after SIGTERM or SIGINT. Returns only
/// if it cannot start.
[[nodiscard]] Status run_proxy(const ProxyOptions& options);

}  // namespace fenceline::proxy
