#pragma once

#include "history/purge_request.h"
#include "sql/ddl/ddl_execution.h"

namespace fenceline::ddl {

/// Executes `statement`, or else returns the partitions that must be rewritten first. See
/// `PurgeRequest::rewritten_lsn`.
Task<Result<std::vector<StalePartition>>> purge_history(Environment& environment,
                                                        const PurgeHistory& statement,
                                                        std::optional<Lsn> rewritten_lsn);

}  // namespace fenceline::ddl
