#pragma once

#include <functional>
#include <string>

#include "server/client_socket.h"
#include "server/server_options.h"

namespace fenceline {

struct ServerStatus {
  bool is_ready = false;
  /// A JSON object.
  std::string description;
};

/// Serves /health, /ready and /metrics for as long as `executor` runs. `tls` may be null.
/// `options` and `tls` must outlive the listener.
[[nodiscard]] Status start_http_listener(const Executor& executor, const ServerOptions& options,
                                         const TlsIdentity* tls,
                                         std::function<ServerStatus()> get_status);

}  // namespace fenceline
