#pragma once

#include <absl/time/time.h>

#include <deque>
#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "common/interruption.h"
#include "common/task.h"
#include "history/purge_request.h"

namespace fenceline {

class Catalog;
class CatalogSnapshot;
class HistoryKeeper;
class HistoryReader;
class MemoryAccount;
class ReplicationStatus;
struct CommitScan;

/// A time stands for the last commit at or before it.
using HistoryPosition = std::variant<Lsn, absl::Time>;

/// What statements use of one server's history. Thread-safe: it works on `executor`, which is
/// single-threaded, so that no I/O thread decodes a catalog.
class HistoryService {
 public:
  /// `keeper` is null on a replica, and is otherwise run on `executor` from now on. The log of a
  /// backup can lack commits of any time after its last one.
  HistoryService(Catalog& catalog, ReplicationStatus& replication, HistoryKeeper* keeper,
                 Executor executor, bool is_backup);

  /// Returns the tables at `position`, after this server has replayed it. No entry belongs to a
  /// snapshot of `Catalog`, but the result defers collection like one. Errors:
  /// kInvalidParameterValue, which names the available range; kSerializationFailure;
  /// kQueryCanceled; kOutOfMemory. It charges `account`, unless another statement already uses the
  /// snapshot.
  Task<Result<std::shared_ptr<const CatalogSnapshot>>> load_snapshot(
      HistoryPosition position, Duration replay_timeout, const Interruption& interruption,
      std::shared_ptr<MemoryAccount> account);

  /// See `HistoryReader::scan_commits`. The functions of `scan` run while the caller is suspended.
  Task<Status> scan_commits(const CommitScan& scan, const Interruption& interruption);

  /// See `HistoryKeeper::purge_history`. Ignores `interruption` once the purge is being logged.
  Task<Result<PurgeReport>> purge_history(PurgeRequest request, const Interruption& interruption);

 private:
  struct CachedSnapshot {
    std::shared_ptr<const CatalogSnapshot> snapshot;
    std::size_t memory_size = 0;
  };
  struct UsedSnapshot;

  Task<Result<std::shared_ptr<const CatalogSnapshot>>> resolve_position(
      HistoryPosition position, Deadline replay_deadline, std::shared_ptr<MemoryAccount> account);
  Task<Result<std::shared_ptr<const UsedSnapshot>>> acquire_snapshot(
      const HistoryReader& reader, Lsn lsn, std::shared_ptr<MemoryAccount> account);
  Task<Status> wait_for_replay(HistoryPosition position, Deadline deadline);
  /// A commit gets its time before its slot is stored, so a pending one can still precede `time`.
  Task<Status> wait_for_pending_commits(absl::Time time, Deadline deadline);
  /// Whether this server has each commit up to `time`, because later ones have later times.
  bool has_replayed(absl::Time time) const;

  Catalog& catalog_;
  ReplicationStatus& replication_;
  HistoryKeeper* const keeper_;
  const Executor executor_;
  const bool is_backup_;
  const absl::Time start_time_;
  /// The most recently used first.
  std::deque<CachedSnapshot> snapshots_;
  std::map<Lsn, std::weak_ptr<const UsedSnapshot>> used_snapshots_;
};

}  // namespace fenceline
