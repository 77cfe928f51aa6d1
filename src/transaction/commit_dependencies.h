#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "replication/replication_status.h"
#include "transaction/lock_set.h"
#include "transaction/proposed_versions.h"

/// Invariant: no reply that depends on an undecided commit reaches a client.
///
/// The race: a commit that changes only rows releases the locks of its changes when it is proposed.
/// The next holder of such a lock can build on the proposed version, whose commit is its
/// *predecessor*. A predecessor can still fail, and its changes of other tables are in no snapshot
/// yet. Definitions are never undecided: a commit that changes one keeps its locks.
namespace fenceline {

/// What a transaction is about to tell its client.
namespace reply {

/// Rows, or anything computed from them. Await it before taking the snapshot that is read.
struct Rows {
  /// The tables that are read. Absent if that can be any table, as for a system view.
  std::optional<std::vector<TableId>> tables;
};

inline const Rows kRowsOfAnyTable{};

/// The success of a write, with a row count that depends on the rows of open tables.
struct RowCount {};

/// The success of a write that only the transaction's commit makes definite.
struct ProvisionalSuccess {};

/// The failure of a write.
struct Failure {
  ErrorCode code;
};

/// That the transaction has the locks that it has asked for.
struct HeldLocks {
  /// Limits the read of the log on a server that has lost the lease.
  Duration log_read_timeout{};
};

/// The acknowledgment of a commit with changes. Await it before the proposal.
struct Commit {};

/// The acknowledgment of a commit that writes no log slot.
struct EmptyCommit {
  bool has_executed_ddl = false;
  /// Limits the read of the log on a server that has lost the lease.
  Duration log_read_timeout{};
};

}  // namespace reply

using Reply = std::variant<reply::Rows, reply::RowCount, reply::ProvisionalSuccess, reply::Failure,
                           reply::HeldLocks, reply::Commit, reply::EmptyCommit>;

/// The undecided commits on which one transaction depends.
class CommitDependencies {
 public:
  CommitDependencies(const ProposedVersions& proposed_versions, ReplicationStatus& replication,
                     const LockSet& locks, const WriteSet& write_set, const WaitLimits& limits)
      : proposed_versions_(proposed_versions),
        replication_(replication),
        locks_(locks),
        write_set_(write_set),
        limits_(limits) {}

  /// Makes the newest proposal of a locked table its predecessor, if there is one.
  /// Errors: kSerializationFailure if that omits the previous predecessor of an open table.
  [[nodiscard]] Result<NewestVersion> add_predecessor(TableId table);
  /// Unless `table` has a predecessor, makes that an undecided commit that snapshots already have.
  void add_visible_predecessor(TableId table);
  bool has_predecessor(TableId table) const { return predecessors_.contains(table); }

  /// Returns once `reply` depends only on successful commits. Otherwise the client must receive the
  /// error in its place. Errors: kSerializationFailure; kQueryCanceled; kLockNotAvailable.
  Task<Status> wait_before_reply(Reply reply);

  /// Returns whether another commit has succeeded. Errors: kQueryCanceled; kLockNotAvailable.
  Task<Result<bool>> wait_for_decision(CommitDecision decision) const {
    return wait_for_decision(std::move(decision), limits_.make_lock_deadline());
  }
  /// Returns once each proposal of `table` so far has succeeded, or its changes are discarded.
  Task<Status> wait_for_proposals(const TableEntry& table, LockWaitPolicy policy) const;

  /// Returns a thread-safe function that fails once the locks are invalid, or a predecessor of an
  /// open table is discarded. It must not be called after the transaction's end.
  std::function<Status()> make_validity_check() const;

 private:
  struct Predecessor {
    ProposalPointer proposal;
    /// Whether a statement has succeeded while the table was open. The client then knows that it
    /// has the lock, so its commit must follow this one, also after a rollback to a savepoint.
    bool is_lock_acknowledged = false;
  };

  enum class Scope : std::uint8_t { kNoTables, kOpenTables, kLockedTables };

  /// What a reply awaits, in this order.
  struct Requirements {
    /// The tables whose predecessors must have committed.
    Scope scope = Scope::kNoTables;
    /// Changes of definitions that are in the catalog, but not yet decided.
    bool awaits_visible_definitions = false;
    /// If set, a server without the lease reads the log to its end, which detects a takeover.
    std::optional<Duration> log_read_timeout;
    /// Visible commits that have no decision, because their outcome was reported as unknown.
    bool awaits_unknown_outcomes = false;
  };

  Requirements get_requirements(const reply::Rows& rows) const;
  static Requirements get_requirements(reply::RowCount);
  static Requirements get_requirements(reply::ProvisionalSuccess);
  static Requirements get_requirements(reply::Failure failure);
  static Requirements get_requirements(reply::HeldLocks locks);
  Requirements get_requirements(reply::Commit) const;
  Requirements get_requirements(reply::EmptyCommit commit) const;
  Task<Result<bool>> wait_for_decision(CommitDecision decision, Deadline deadline) const;
  Task<Status> wait_for_success(CommitDecision decision, Deadline deadline) const;

  const ProposedVersions& proposed_versions_;
  ReplicationStatus& replication_;
  const LockSet& locks_;
  const WriteSet& write_set_;
  const WaitLimits& limits_;
  /// An entry outlasts a rollback that closes its table, as the lock does.
  std::map<TableId, Predecessor> predecessors_;
};

/// See `ReplicationStatus::fetch_latest_lsn`. Errors: kSerializationFailure; kQueryCanceled.
Task<Result<Lsn>> fetch_latest_lsn(ReplicationStatus& replication, Deadline deadline,
                                   const Interruption& interruption);

std::unexpected<Error> make_concurrent_update_error(const QualifiedName& table);
std::unexpected<Error> make_failed_predecessor_error();
std::unexpected<Error> make_predecessor_timeout_error();

}  // namespace fenceline
