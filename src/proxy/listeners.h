#pragma once

#include <string>

#include "proxy/proxy_state.h"

/// Errors: kInvalidParameterValue for an address that is not on loopback; kIoError.
namespace fenceline::proxy {

/// `address` is HOST:PORT, or the absolute path of a Unix socket.
[[nodiscard]] Status listen_for_clients(ProxyState& state, Port port, const std::string& address);

/// Serves /health, /ready and /metrics.
[[nodiscard]] Status listen_for_http(ProxyState& state);

}  // namespace fenceline::proxy
