#pragma once

#include "history/purge_request.h"
#include "sql/ddl/ddl_execution.h"

namespace fenceline::ddl {

/// Executes `statement`. With `stops_at_stale_partitions`, it instead returns the partitions that
/// must be rewritten first, if there are any.
Task<Result<std::vector<StalePartition>>> purge_history(Environment& environment,
                                                        const PurgeHistory& statement,
                                                        bool stops_at_stale_partitions);

}  // namespace fenceline::ddl
