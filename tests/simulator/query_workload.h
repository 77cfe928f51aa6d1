#pragma once

#include "simulator/server.h"

namespace fenceline::simulator {

/// Starts a query on `server`, from within one of its events. The query pins a snapshot, reads one
/// path from a table's version to a block, and checks each object against the log.
void start_query(Environment& environment, const ServerBehavior& behavior, Server& server);

}  // namespace fenceline::simulator
