#pragma once

#include "server/server_options.h"

namespace fenceline {

/// Runs a server on the calling thread until SIGTERM or SIGINT, and then ends the process. SIGUSR1
/// makes a primary step down. Returns only if the server cannot start.
[[nodiscard]] Status run_server(const ServerOptions& options);

}  // namespace fenceline
