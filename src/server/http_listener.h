#pragma once

#include <functional>

#include "server/client_socket.h"
#include "server/handshake_pool.h"
#include "server/server_options.h"
#include "server/status_monitor.h"

namespace fenceline {

/// Returns null until the server answers queries.
using StatusMonitorFinder = std::function<const StatusMonitor*()>;

/// Serves the status page, /status.json, /metrics, /health and /ready for as long as `executor`
/// runs. `tls` may be null. `options`, `tls` and `handshake_pool` must outlive the listener.
[[nodiscard]] Status start_http_listener(const Executor& executor, const ServerOptions& options,
                                         const TlsIdentity* tls, HandshakePool& handshake_pool,
                                         StatusMonitorFinder find_monitor);

}  // namespace fenceline
