#pragma once

#include "history/purge_request.h"
#include "sql/ddl/ddl_execution.h"

namespace fenceline::ddl {

/// Executes `statement`, or instead returns the partitions that must be rewritten first, if there
/// are any. See `PurgeRequest::visited_partitions`.
Task<Result<std::vector<StalePartition>>> purge_history(Environment& environment,
                                                        const PurgeHistory& statement,
                                                        PartitionSet visited_partitions);

}  // namespace fenceline::ddl
