#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "common/task.h"
#include "sql/query/table_name.h"

namespace fenceline {

struct SessionState;
struct StalePartition;

/// Runs VACUUM FULL on `tables` or, without any, on all that the user owns. Afterwards their
/// current versions hold no deleted value and no dropped column. Each partition is one transaction,
/// so a writer waits for at most one. Errors: kActiveTransaction; those of DDL and of a commit.
Task<Status> rewrite_tables(SessionState& session, std::vector<TableName> tables);
/// The same for single partitions, which a purge has named. Errors: kSerializationFailure if one of
/// their tables was renamed or dropped since.
Task<Status> rewrite_partitions(SessionState& session, std::span<const StalePartition> partitions);

}  // namespace fenceline
