#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "common/task.h"
#include "sql/query/table_name.h"

namespace fenceline {

struct SessionState;
struct StalePartition;
struct StatementContext;

/// The calls of `rewrite_partitions` for one purge.
struct PurgeRewrites {
  int round_count = 0;
  /// See `PurgeRequest::rewritten_lsn`. Absent if a partition of the last call had another content
  /// than in the plan. That can have moved to another table, so the purge must name the partitions
  /// again.
  std::optional<Lsn> rewritten_lsn;
};

/// Runs VACUUM FULL on `tables` or, without any, on all that the user owns. Afterwards their
/// current versions hold no deleted value and no dropped column. Each partition is one transaction,
/// so a writer waits for at most one. Errors: kActiveTransaction; those of DDL and of a commit.
Task<Status> rewrite_tables(SessionState& session, std::vector<TableName> tables);
/// The same for single partitions, which a purge has named. `context` precedes the purge's plan,
/// and is reset before the rewrites. Errors: kSerializationFailure if one of their tables was
/// renamed or dropped since, or if the contents keep changing.
Task<Result<PurgeRewrites>> rewrite_partitions(SessionState& session, StatementContext& context,
                                               std::span<const StalePartition> partitions,
                                               PurgeRewrites previous);

}  // namespace fenceline
