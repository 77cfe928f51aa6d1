#pragma once

#include "replication/commit_pipeline.h"
#include "simulator/environment.h"

namespace fenceline::simulator {

struct RandomChange {
  CommitProposal proposal;
  /// The objects to upload.
  std::vector<const ModelObject*> new_objects;
  /// The result for each table that it changes, by name. No value for a dropped table.
  std::map<std::string, std::optional<TableEntry>> results;
};

/// Builds a transaction that creates or drops tables, or adds, drops, replaces or exchanges
/// partitions. `tables` has the state of each name that it may use; no value means that it is free.
RandomChange build_random_change(Environment& environment, TransactionId transaction,
                                 const std::map<std::string, std::optional<TableEntry>>& tables);

}  // namespace fenceline::simulator
