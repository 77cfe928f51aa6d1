#pragma once

#include "log/log_state.h"
#include "object_store/object_store.h"

namespace fenceline {

/// Reads a database's checkpoint and its log to the end, outside a server.
Task<Result<LogState>> read_stored_log(ObjectReader& reader, IncarnationId incarnation);

/// The same for the incarnation that the object `identity` names.
Task<Result<LogState>> read_stored_log(ObjectReader& reader);

}  // namespace fenceline
