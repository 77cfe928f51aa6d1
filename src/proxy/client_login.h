#pragma once

#include "proxy/connection.h"
#include "proxy/proxy_state.h"

namespace fenceline::proxy {

/// Serves a cancel request, or passes a login to a server and then runs its `ClientSession`.
Task<> serve_client(ProxyState& state, Port port, StreamSocket socket);

}  // namespace fenceline::proxy
