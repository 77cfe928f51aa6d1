#pragma once

#include <absl/container/flat_hash_map.h>

#include "catalog/index_summary.h"
#include "replication/replication_status.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Creates, renews and removes the index summaries of all tables while this server is the primary.
/// It has a thread of its own. Its arguments must outlive it.
class SummaryMaintainer {
 public:
  /// Examines the tables that have changed, once in each `interval`.
  SummaryMaintainer(Catalog& catalog, ObjectCache& cache, TransactionManager& transactions,
                    const ReplicationStatus& replication, Duration interval);

 private:
  Task<> run_rounds(Duration interval);
  Task<Status> maintain_table(TableId id);
  /// Commits a new summary of `column`, or the removal of its summary if `previous` is null.
  Task<Status> replace_summary(const TableEntry& entry, const TableVersion& table, ColumnId column,
                               const IndexSummary* previous);

  Catalog& catalog_;
  ObjectCache& cache_;
  TransactionManager& transactions_;
  const ReplicationStatus& replication_;
  /// The last version of each table that was maintained without an error.
  absl::flat_hash_map<TableId, ObjectId> maintained_versions_;
  /// The last member, so that its thread ends first.
  EventLoop loop_{"summary"};
};

}  // namespace fenceline
