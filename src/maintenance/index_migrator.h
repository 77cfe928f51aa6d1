#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/replication_status.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Delays the next build of a partition whose last one has failed.
struct BuildBackoff {
  Duration delay{};
  TimePoint retry_time;
};
/// By partition name.
using BuildBackoffs = absl::flat_hash_map<std::string, BuildBackoff>;

/// While this server is the primary, builds the indexes that partitions of format 1 lack, and
/// releases their old index objects and summaries. It also rebuilds degraded indexes. Each step is
/// an ordinary commit, so the migration needs no state of its own. It has a thread of its own. Its
/// arguments must outlive it.
class IndexMigrator {
 public:
  /// Examines the tables that have changed, once in each `interval`.
  IndexMigrator(Catalog& catalog, ObjectCache& cache, TransactionManager& transactions,
                const ReplicationStatus& replication, Duration interval);

 private:
  /// A conflict also gives kFinished, because the next round examines the table's new version.
  /// kDeferred means that only partitions with a `BuildBackoff` remain.
  enum class StepOutcome : std::uint8_t { kFinished, kCommitted, kDeferred };

  Task<> run_rounds();
  Task<Result<StepOutcome>> migrate_table(TableId id);
  /// Migrates some partitions in one transaction. It builds without the table's lock, which it
  /// takes only to add the most recently written blocks and to commit.
  Task<Result<StepOutcome>> migrate_partitions(TableId id);

  Catalog& catalog_;
  ObjectCache& cache_;
  TransactionManager& transactions_;
  const ReplicationStatus& replication_;
  const Duration interval_;
  absl::flat_hash_map<TableId, BuildBackoffs> backoffs_;
  /// The last version of each table that was examined without an error.
  absl::flat_hash_map<TableId, ObjectId> examined_versions_;
  /// The last member, so that its thread ends first.
  EventLoop loop_{"migration"};
};

}  // namespace fenceline
