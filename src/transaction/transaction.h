#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "block_storage/partition_writer.h"
#include "catalog/catalog.h"
#include "transaction/insert_buffer.h"
#include "transaction/lock_table.h"
#include "transaction/lock_validator.h"
#include "transaction/proposed_versions.h"
#include "transaction/uploader.h"

namespace fenceline {

/// What the transactions of one candidate share. Thread-safe.
class TransactionManager {
 public:
  TransactionManager(Catalog& catalog, ObjectCache& cache, ObjectWriter& writer, CommitLog& log,
                     LockValidator& lock_validator, Runtime& runtime,
                     std::filesystem::path spill_directory)
      : catalog_(catalog),
        cache_(cache),
        writer_(writer),
        log_(log),
        lock_validator_(lock_validator),
        runtime_(runtime),
        spill_directory_(std::move(spill_directory)) {}

 private:
  friend class Transaction;

  Catalog& catalog_;
  ObjectCache& cache_;
  ObjectWriter& writer_;
  CommitLog& log_;
  LockValidator& lock_validator_;
  Runtime& runtime_;
  const std::filesystem::path spill_directory_;
  LockTable locks_;
  std::atomic<std::uint32_t> table_counter_ = 0;
  ProposedVersions proposed_versions_{catalog_};
};

/// The uncommitted changes of one session. Destroying it rolls them back. After an error, only
/// `roll_back_to` may be called. Used from one single-threaded executor.
class Transaction {
  struct TableWork {
    /// Absent for a table that this transaction created.
    std::optional<TableState> base;
    /// Absent for a table that it dropped.
    std::optional<TableState> current;
  };

 public:
  using DeferredChange = std::function<Task<Status>(Transaction&)>;

  struct Savepoint {
    std::map<TableId, TableWork> tables;
    std::map<QualifiedName, TableId> names;
    Uploader::Mark mark;
    DeferredChange deferred_change;
  };

  /// With `pinned_snapshot` (REPEATABLE READ), a table that changed since cannot be written.
  /// Errors: kReadOnlyTransaction.
  static Result<std::unique_ptr<Transaction>> begin(
      TransactionManager& manager, std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
      const Interruption& interruption);
  ~Transaction();

  /// Limits each later wait for a lock or a predecessor, which then fails with kLockNotAvailable.
  /// Zero disables it.
  void set_lock_timeout(Duration timeout) { lock_timeout_ = timeout; }

  /// Call this after a statement has succeeded. The commit then follows the previous writers of the
  /// locked tables, also after a rollback of their changes.
  void confirm_locks();
  /// For a change of rows that statements read without a wait for predecessors, as for definitions.
  void keep_locks_until_decision() { keeps_locks_ = true; }

  /// Lets other transactions proceed before this one is destroyed. No other call may follow.
  void release_all_locks();

  /// Call it after taking a snapshot, and before combining that with the locked tables.
  /// Errors: as for `LockValidator::check_locks`.
  [[nodiscard]] Status check_locks() const;

  /// Like `CatalogSnapshot::find_relation`, with this transaction's changes applied.
  const TableEntry* find_relation(const CatalogSnapshot& snapshot, const QualifiedName& name) const;
  /// Returns null unless this transaction has locked the table.
  std::shared_ptr<const TableVersion> find_version(TableId table) const;
  /// Whether this transaction has created, altered or dropped the table.
  bool has_changed_definition(TableId table) const;
  /// The same, except for changes that keep its name and columns.
  bool has_changed_name_or_columns(TableId table) const;
  /// Like `CatalogSnapshot::list_tables`, with this transaction's changes applied.
  std::vector<const TableEntry*> list_tables(const CatalogSnapshot& snapshot) const;

  /// Locks `name`, and returns the table that has it or has an index of that name, if there is one.
  Task<Result<std::optional<TableState>>> lock_relation(QualifiedName name);

  /// Locks `name` for a new relation. Returns false if a relation has it, whose lock it then does
  /// not wait for.
  Task<Result<bool>> lock_unused_name(QualifiedName name);

  /// Locks a schema or a user: shared to make a table depend on it, exclusive to drop it. Unlike
  /// the lock of a relation, this is never released before the commit is decided.
  Task<Status> lock_dependency(QualifiedName name, LockMode mode);

  /// The caller has locked each of the table's names.
  void create_table(const QualifiedName& name, TableVersion version);
  /// Replaces a locked table. The caller has locked each name that it adds.
  void update_table(TableEntry entry, TableVersion version, bool changes_structure);
  /// Replaces a locked table, which this transaction has not changed, by a version with the same
  /// rows and definition. That is no conflict for a transaction with a pinned snapshot.
  void update_indexes(TableVersion version, const TableEntry& entry);
  void drop_table(TableId table);
  /// Replaces the change that `commit` applies first, and whose locks are thus never held during a
  /// wait for the client. `change` may be empty.
  void set_deferred_change(DeferredChange change) { deferred_change_ = std::move(change); }

  InsertBuffer& get_insert_buffer() { return insert_buffer_; }
  WriterServices get_writer_services() {
    return {{manager_.cache_, &interruption_}, *uploader_, manager_.runtime_, throttle_};
  }
  const std::filesystem::path& get_spill_directory() const { return manager_.spill_directory_; }
  /// Errors: kQueryCanceled.
  [[nodiscard]] Status check_interrupts() const { return interruption_.check(); }
  /// Makes the rows of a partition garbage.
  void discard_content(const ContentView& content);

  /// A locked table can include rows, but no definition, that are not yet committed. Await this
  /// before telling the client anything that depends on a table's rows.
  /// Errors: kSerializationFailure; kQueryCanceled; kLockNotAvailable.
  Task<Status> wait_for_predecessors();
  /// Omits rolled-back tables, unless `read_tables` has one that the transaction does not use.
  Task<Status> wait_for_used_predecessors(std::vector<TableId> read_tables = {});

  /// The insert buffer must be empty.
  Savepoint create_savepoint() const;
  void roll_back_to(const Savepoint& savepoint);
  /// Spares the upload of blocks that this transaction wrote and then replaced. Call it only
  /// between statements, and while no savepoint or cursor can read an earlier version of a table.
  void release_replaced_objects();

  /// Returns nothing if nothing changed. `check_client`, unless empty, can fail the commit directly
  /// before its proposal. Errors: kSerializationFailure; kCommitOutcomeUnknown; kQueryCanceled and
  /// kLockNotAvailable, but only until its uploads have ended.
  Task<Result<std::optional<Lsn>>> commit(std::function<Status()> check_client);
  Task<Result<std::optional<Lsn>>> commit() { return commit(nullptr); }
  /// Follows a `commit` that changed nothing. Waits, without the lock timeout, until each visible
  /// change of definitions is decided. Errors: kSerializationFailure; kQueryCanceled.
  Task<Status> wait_for_visible_definitions();

 private:
  Transaction(TransactionManager& manager, std::shared_ptr<TransactionTicket> ticket,
              std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
              const Interruption& interruption);

  Deadline make_lock_deadline() const;
  Task<Status> acquire_lock(const QualifiedName& name, LockMode mode);
  Task<Status> lock_name(const QualifiedName& name);
  void release_locks(std::set<QualifiedName>& names);
  Task<Status> open_table(const TableEntry& committed_entry);
  /// Errors: kSerializationFailure if the rows or the definition differ from the pinned ones.
  Task<Status> check_pinned_version(const TableState& state) const;
  void replace_state(TableId table, std::optional<TableState> state);
  Task<Result<TableChange>> store_table(TableId table, TableWork& work);
  Result<AsyncValue<Result<Lsn>>> propose_changes(std::vector<TableChange> changes);
  Task<Result<Lsn>> wait_for_decision(std::span<const TableChange> changes,
                                      AsyncValue<Result<Lsn>> decision,
                                      const std::function<Status()>& check_client);

  TransactionManager& manager_;
  const Lsn begin_lsn_;
  std::shared_ptr<Uploader> uploader_;
  std::shared_ptr<const CatalogSnapshot> pinned_snapshot_;
  const Interruption& interruption_;
  Duration lock_timeout_{};
  std::set<QualifiedName> locked_names_;
  std::set<QualifiedName> locked_dependencies_;
  std::map<TableId, TableWork> tables_;
  /// The names of the tables in `tables_`, and of their indexes.
  std::map<QualifiedName, TableId> names_;
  std::map<TableId, AsyncValue<Result<Lsn>>> predecessors_;
  /// The keys of `predecessors_` that `confirm_locks` has covered.
  std::set<TableId> confirmed_tables_;
  bool keeps_locks_ = false;
  /// See `ProposedVersion::upload_report`.
  const AsyncValue<Status> upload_report_;
  std::map<TableId, AsyncValue<Status>> predecessor_reports_;
  DeferredChange deferred_change_;
  RewriteThrottle throttle_;
  InsertBuffer insert_buffer_{*this};
};

}  // namespace fenceline
