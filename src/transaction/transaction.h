#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "block_storage/partition_writer.h"
#include "catalog/catalog.h"
#include "transaction/change_recorder.h"
#include "transaction/commit_dependencies.h"
#include "transaction/commit_queue.h"
#include "transaction/lock_set.h"
#include "transaction/reference_queue.h"
#include "transaction/row_locker.h"
#include "transaction/table_access.h"
#include "transaction/uploader.h"
#include "transaction/write_set.h"

namespace fenceline {

/// What the transactions of one candidate share. Thread-safe.
class TransactionManager {
 public:
  template <std::derived_from<CommitLog> Log>
    requires std::derived_from<Log, ReplicationStatus>
  TransactionManager(Catalog& catalog, ObjectCache& cache, ObjectWriter& writer, Log& log,
                     LockValidator& lock_validator, Runtime& runtime,
                     std::filesystem::path spill_directory)
      : catalog_(catalog),
        cache_(cache),
        writer_(writer),
        log_(log),
        replication_(log),
        lock_validator_(lock_validator),
        runtime_(runtime),
        spill_directory_(std::move(spill_directory)) {}

  const Catalog& get_catalog() const { return catalog_; }
  LockTable& get_lock_table() { return lock_table_; }

 private:
  friend class Transaction;

  Catalog& catalog_;
  ObjectCache& cache_;
  ObjectWriter& writer_;
  CommitLog& log_;
  ReplicationStatus& replication_;
  LockValidator& lock_validator_;
  Runtime& runtime_;
  const std::filesystem::path spill_directory_;
  LockTable lock_table_;
  std::atomic<std::uint32_t> table_counter_ = 0;
  ProposedVersions proposed_versions_{catalog_};
  CommitQueue commit_queue_;
  RecentRowChanges recent_changes_;
};

enum class ChangeKind : std::uint8_t {
  /// The same rows and definition, which is no conflict for a transaction with a pinned snapshot.
  /// It must be the transaction's only change of the table.
  kStorageLayout,
  kRows,
  /// The definition or the partitions, and possibly the rows.
  kStructure,
};

struct RelationLock {
  LockMode mode = LockMode::kAccessExclusive;
  /// See `SharedTable`. Only kAccessExclusive allows false.
  bool is_table_shared = false;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

inline constexpr RelationLock kRowChangeLock{LockMode::kRowExclusive, true};

struct CommitOptions {
  /// Can fail the commit directly before its proposal.
  ClientCheck check_client;
  /// The reply if nothing has changed.
  reply::EmptyCommit empty_commit;
};

/// The uncommitted changes of one session. It owns the parts in docs/internals/architecture.md, and
/// has the operations that involve several of them. Destroying it rolls the changes back. After an
/// error, only `roll_back_to` makes it usable again. Used from one single-threaded executor.
///
/// Invariant: a table enters the write set only under its lock, and a proposed version only with
/// its predecessor recorded.
class Transaction {
 public:
  using DeferredChange = std::function<Task<Status>(Transaction&)>;
  /// The former states of tables. Absent for one that did not exist.
  using ReplacedTables = std::map<TableId, std::optional<TableState>>;

  struct Savepoint {
    WriteSet write_set;
    Uploader::Mark mark;
    std::map<UserId, DeferredChange> deferred_change;
    std::size_t row_lock_count = 0;
    ChangeRecorder::Mark recorder_mark;
    PendingReferences references;
  };

  /// With `pinned_snapshot` (REPEATABLE READ), rows that changed since cannot be written.
  /// `user` is that of a session; see `VersionMemory`. Errors: kReadOnlyTransaction.
  static Result<std::unique_ptr<Transaction>> begin(
      TransactionManager& manager, std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
      const Interruption& interruption, std::int32_t process_id = 0, UserMemory* user = nullptr);

  LockSet& get_locks() { return locks_; }
  const WriteSet& get_write_set() const { return write_set_; }
  CommitDependencies& get_dependencies() { return dependencies_; }
  RowLocker& get_row_locker() { return row_locker_; }
  TableAccess& get_tables() { return tables_; }
  ChangeRecorder& get_recorder() { return recorder_; }
  /// They must be empty at `commit`.
  PendingReferences& get_references() { return references_; }
  WriterServices get_writer_services() {
    return {{manager_.cache_, &limits_.interruption}, *uploader_, manager_.runtime_, throttle_};
  }
  const std::filesystem::path& get_spill_directory() const { return manager_.spill_directory_; }

  /// For a transaction whose statements so far, such as LOCK TABLE, have needed no snapshot.
  void pin_snapshot(std::shared_ptr<const CatalogSnapshot> snapshot) {
    pinned_snapshot_ = std::move(snapshot);
  }
  /// See `WaitLimits`.
  void set_lock_timeout(Duration timeout) { limits_.lock_timeout = timeout; }
  /// Errors: kQueryCanceled.
  [[nodiscard]] Status check_interrupts() const { return limits_.interruption.check(); }
  /// Call it after taking a snapshot, and before combining that with the write set.
  [[nodiscard]] Status check_locks() const { return locks_.check_validity(); }

  /// Locks `name`, and opens the table that has it or has an index of that name, if there is one.
  /// Of a shared table, only the definition and the list of partitions are current.
  Task<Result<std::optional<TableState>>> lock_relation(QualifiedName name, RelationLock lock = {});
  /// Makes the only open table, which is shared, exclusive without a lock: its other writers cannot
  /// commit until this transaction is proposed or ends. Only a kStorageLayout change may follow,
  /// of no partition that another transaction can own.
  Task<Result<TableState>> open_for_commit(TableId table);
  /// Locks `name` for a new relation. Returns false if a relation has it, whose lock it then does
  /// not wait for.
  Task<Result<bool>> lock_unused_name(QualifiedName name);

  /// The caller has locked each of the table's names.
  TableId create_table(const QualifiedName& name, TableVersion version);
  /// Replaces an exclusive table. The caller has locked each name that it adds.
  void update_table(TableEntry entry, TableVersion version, ChangeKind kind);
  void drop_table(TableId table);
  /// Returns the tables that were created, dropped or changed with kStructure since the last call.
  ReplacedTables take_replaced_tables() { return std::exchange(replaced_tables_, {}); }
  /// Replaces `partitions` of `table`, which the transaction owns, with those of `version`.
  void update_partitions(TableId table, const TableVersion& version,
                         std::span<const std::uint32_t> partitions);
  /// See `WriteSet`. The transaction has locked `rows`.
  void add_pending_rows(TableId table, PendingRowList rows, bool changes_keys);
  /// For a change of rows that statements read without a wait for predecessors, as for definitions.
  void keep_locks_until_decision() { keeps_locks_ = true; }
  /// Replaces the change of `user` that `commit` applies first, and whose locks are thus never held
  /// during a wait for the client.
  void defer_change(UserId user, DeferredChange change) {
    deferred_change_[user] = std::move(change);
  }
  /// Precedes every other change of users, so that the changes take effect in their order.
  Task<Status> apply_deferred_changes();

  Savepoint create_savepoint() const;
  /// Also releases the later locks of partitions and keys.
  void roll_back_to(const Savepoint& savepoint);
  /// Keeps all locks.
  void discard_changes_after(const Savepoint& savepoint);
  /// Spares the upload of blocks that this transaction wrote and then replaced. Call it only
  /// between statements, and while no savepoint or cursor can read an earlier version of a table.
  void release_replaced_objects();
  /// Call it before taking a lock, so that the table's next writers do not wait for these uploads.
  /// `release_replaced_objects` must not have been called.
  Task<Status> wait_for_uploads() { return uploader_->wait_for_uploads(); }

  /// Orders the commit before those that begin later. No lock or change may follow. `commit` calls
  /// it.
  void enter_commit_queue();
  /// Returns a position that includes the changes, and all that the transaction has read. No lock
  /// or change may follow. Errors: kSerializationFailure; kCommitOutcomeUnknown; kQueryCanceled and
  /// kLockNotAvailable, but only until its uploads have ended.
  Task<Result<Lsn>> commit(CommitOptions options);
  Task<Result<Lsn>> commit() { return commit({}); }

 private:
  Transaction(TransactionManager& manager, std::shared_ptr<TransactionTicket> ticket,
              std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
              const Interruption& interruption, std::int32_t process_id, UserMemory* user);

  using MemberList = std::span<const std::shared_ptr<const SharedChanges>>;

  Task<Status> lock_name(const QualifiedName& name, RelationLock lock = {});
  bool holds_name(const QualifiedName& name, RelationLock lock = {}) const;
  bool holds_added_names(const OpenTable& table) const;
  Task<Status> open_exclusive_table(TableId table);
  Task<Status> open_shared_table(TableId table);
  /// Errors: kSerializationFailure if the rows or the definition differ from the pinned ones.
  Task<Status> check_pinned_version(const TableState& state) const;

  // transaction_commit.cpp
  /// Releases the locks that the proposal replaces.
  Task<Result<ProposedCommit>> wait_for_proposal(const ClientCheck& check_client);
  /// Returns null unless the transaction has only pending rows.
  std::shared_ptr<const SharedChanges> make_shared_changes(
      const std::vector<LockUse>& writes) const;
  /// Proposes the own changes and, unless that fails, those of members.
  Task<Result<ProposedCommit>> propose_changes(std::span<const LockUse> writes,
                                               const ClientCheck& check_client);
  Task<Result<PreparedCommit>> prepare_changes(std::span<const LockUse> writes, MemberList members);
  /// Makes `table` exclusive in `merged`, with the newest version as its base.
  Task<Status> merge_table(TableId table, PendingRowList member_rows, WriteSet& merged,
                           std::vector<ProposalPointer>& predecessors);

  TransactionManager& manager_;
  WaitLimits limits_;
  LockSet locks_;
  std::shared_ptr<Uploader> uploader_;
  std::shared_ptr<const CatalogSnapshot> pinned_snapshot_;
  VersionMemory version_memory_;
  WriteSet write_set_;
  CommitDependencies dependencies_;
  ChangeRecorder recorder_;
  PendingReferences references_;
  ReplacedTables replaced_tables_;
  bool keeps_locks_ = false;
  /// Set once `commit` has applied the last change.
  bool is_committing_ = false;
  std::map<UserId, DeferredChange> deferred_change_;
  RewriteThrottle throttle_;
  RowLocker row_locker_{
      manager_.catalog_, manager_.proposed_versions_, locks_, write_set_, dependencies_,
      pinned_snapshot_};
  TableAccess tables_{
      manager_.catalog_, manager_.recent_changes_, locks_, write_set_, dependencies_,
      version_memory_,   get_writer_services()};
  /// The last member, because a leader can use `locks_` until it is destroyed.
  std::optional<CommitQueue::Ticket> ticket_;
};

}  // namespace fenceline
