#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "common/task.h"
#include "sql/query/table_name.h"

namespace fenceline {

struct SessionState;
struct StalePartition;

/// The last call of `rewrite_partitions` for one purge.
struct PurgeRewrites {
  /// The tables and names of the partitions that did not exist.
  std::set<std::pair<TableId, std::string>> absent_partitions;
  /// False if one of them is absent for the first time. It can have moved to another table since
  /// the purge named it, so the purge must name the partitions again.
  bool is_complete = false;
};

/// Runs VACUUM FULL on `tables` or, without any, on all that the user owns. Afterwards their
/// current versions hold no deleted value and no dropped column. Each partition is one transaction,
/// so a writer waits for at most one. Errors: kActiveTransaction; those of DDL and of a commit.
Task<Status> rewrite_tables(SessionState& session, std::vector<TableName> tables);
/// The same for single partitions, which a purge has named. Errors: kSerializationFailure if one of
/// their tables was renamed or dropped since.
Task<Result<PurgeRewrites>> rewrite_partitions(SessionState& session,
                                               std::span<const StalePartition> partitions,
                                               const PurgeRewrites& previous);

}  // namespace fenceline
