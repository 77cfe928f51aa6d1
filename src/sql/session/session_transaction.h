#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "sql/query/authorization.h"
#include "sql/query/constraint_modes.h"
#include "sql/session/described_tables.h"
#include "sql/session/session.h"
#include "sql/session/session_portal.h"
#include "sql/session/settings_state.h"
#include "transaction/transaction.h"

namespace fenceline {

class AdvisoryLocks;
class SessionSequences;

/// A session's current transaction, implicit or explicit, with the portals that end with it.
/// Only a transaction that writes has a `Transaction`.
class SessionTransaction {
 public:
  /// All that a transaction has if it has only read, each time from a new snapshot.
  struct Progress {
    TransactionStatus status = TransactionStatus::kIdle;
    std::optional<absl::Time> start_time;
    bool has_taken_snapshot = false;
    bool follows_commit = false;
    Lsn last_commit_lsn;
  };

  SessionTransaction(const SessionServices& services, SettingsState& settings,
                     SessionSequences& sequences, const Interruption& interruption,
                     std::int32_t process_id);

  TransactionStatus get_status() const { return status_; }
  /// Whether a transaction block is open, or an implicit transaction has written.
  bool is_open() const { return status_ != TransactionStatus::kIdle || writer_; }
  bool has_savepoints() const { return !savepoints_.empty(); }
  /// Errors: kInFailedTransaction.
  [[nodiscard]] Status check_not_failed() const;
  /// Errors: kNoActiveTransaction, naming `command`, outside a transaction block.
  [[nodiscard]] Status check_in_block(std::string_view command) const;
  Lsn get_last_commit_lsn() const { return last_commit_lsn_; }
  /// Whether a write has committed, and no statement has taken a snapshot or failed since.
  bool follows_commit() const { return follows_commit_; }

  /// Returns nothing if the transaction or a cursor depends on this server.
  std::optional<Progress> find_movable_progress() const;
  /// Precedes the first statement.
  void restore_progress(const Progress& progress);

  /// The first statement's start is the transaction's.
  void record_statement_start(absl::Time time);
  absl::Time get_start_time() const { return start_time_.value_or(absl::Time()); }

  /// See `ReplicationStatus::fetch_latest_lsn`. Errors: kSerializationFailure; kQueryCanceled.
  Task<Result<Lsn>> fetch_latest_lsn(Deadline deadline) const;

  /// Returns the committed state for a statement that starts now, and pins it under REPEATABLE
  /// READ. The caller has met fenceline.read_consistency. `is_read` is false if the statement's
  /// result does not depend on the snapshot.
  std::shared_ptr<const CatalogSnapshot> take_snapshot(bool is_read);
  /// Lets the next statement pin a newer snapshot, unless a result depends on the pinned one.
  void release_unread_snapshot();
  /// Undoes each `take_snapshot` of this transaction.
  void forget_snapshot();
  /// Whether a statement has taken the pinned snapshot under fenceline.read_consistency = latest.
  bool is_snapshot_latest() const { return is_snapshot_latest_; }
  bool has_taken_snapshot() const { return has_taken_snapshot_; }
  /// The committed state that a REPEATABLE READ transaction reads, or null.
  const CatalogSnapshot* get_pinned_snapshot() const { return pinned_snapshot_.get(); }

  /// For a statement of REPEATABLE READ that reads system catalogs.
  /// Errors: kSerializationFailure if they no longer show what `record_read_lock` has promised.
  [[nodiscard]] Status record_catalog_read(const StatementContext& context);
  /// For LOCK TABLE in a read-only transaction. It blocks no DDL, but promises that all statements
  /// that succeed see the definitions of the snapshot.
  /// Errors: kSerializationFailure if an earlier one has seen newer ones in the system catalogs.
  [[nodiscard]] Status record_read_lock();
  /// For a read-only transaction under fenceline.keep_snapshot. Makes its further statements read
  /// the pinned snapshot, which has `system`, as a past position, also in the system catalogs.
  void hold_definitions(std::shared_ptr<const SystemDefinition> system);
  /// Null before `hold_definitions`.
  const std::shared_ptr<const SystemDefinition>& get_held_system() const { return held_system_; }
  /// Follows `hold_definitions`. Exempts `relation` from `check_definition`. Returns false if it
  /// already was.
  bool hold_relation(TableId relation) { return held_relations_.insert(relation).second; }
  /// Returns `context` without the past position of `hold_definitions`.
  StatementContext remove_held_position(StatementContext context) const;
  /// `check_definition_current` for the `relation` that a statement reads as `name`.
  Task<Status> check_definition(const StatementContext& context, TableId relation,
                                const TableName& name, std::uint8_t privileges) const;

  /// Null until the transaction writes.
  Transaction* find_writer() const { return writer_.get(); }
  /// Increases with each write, each rollback to a savepoint and each end of a transaction.
  std::uint64_t get_change_sequence() const { return change_sequence_; }
  DescribedTables& get_described_tables() { return described_tables_; }
  ConstraintModes& get_constraint_modes() { return constraint_modes_; }
  void record_ddl() { has_executed_ddl_ = true; }
  /// Errors: kReadOnlyTransaction, naming `command`.
  [[nodiscard]] Status check_writable(std::string_view command) const;
  /// Begins the `Transaction` if there is none. A statement calls this once, before it reads or
  /// writes rows, and keeps the pointer while it uses it.
  [[nodiscard]] Result<std::shared_ptr<Transaction>> get_writer(std::string_view command);

  /// Requires a writer. Returns the state to which a statement can roll back in order to start
  /// again, or nothing if that is optional and would be expensive.
  std::optional<Transaction::Savepoint> create_restart_point(bool is_required);

  /// See `TableAccess::flush_rows`. It precedes each statement that reads a table.
  Task<Status> flush_inserts();
  /// Ends each statement that has called `get_writer`. Returns its `status` once that may reach the
  /// client. `success` is the reply unless `status` is an error.
  Task<Status> finish_write(Status status, Reply success);
  Task<Status> finish_write(Status status) {
    return finish_write(std::move(status), reply::ProvisionalSuccess());
  }

  /// See `Session::set_client_check`.
  void set_client_check(std::function<Status()> check) { check_client_ = std::move(check); }
  void set_backend(Backend* backend) { backend_ = backend; }
  /// Null until the session uses one.
  AdvisoryLocks* find_advisory_locks() const;
  void begin_block() { status_ = TransactionStatus::kInBlock; }
  /// Ends the transaction, after an error too.
  Task<Status> commit();
  /// Like `commit`, for a transaction without a writer or named portals.
  void commit_read_only() { end(true); }
  void roll_back() { end(false); }
  /// Handles an error of a statement.
  void abort();

  [[nodiscard]] Status define_savepoint(std::string name);
  [[nodiscard]] Status release_savepoint(std::string_view name);
  [[nodiscard]] Status roll_back_to_savepoint(std::string_view name);

  [[nodiscard]] Status add_portal(std::string_view name, std::shared_ptr<SessionPortal> portal);
  NamedObjects<SessionPortal>& get_portals() { return portals_; }

 private:
  struct NamedSavepoint {
    std::string name;
    SettingsState::Version settings;
    std::uint64_t next_portal_sequence = 0;
    /// Absent if the transaction had not written.
    std::optional<Transaction::Savepoint> changes;
    /// The estimated memory of this savepoint and the earlier ones.
    std::size_t total_size = 0;
    std::size_t advisory_lock_count = 0;
    ConstraintModes constraint_modes;
  };

  Status check_catalog_reads() const;
  Result<std::vector<NamedSavepoint>::iterator> find_savepoint(std::string_view name);
  Task<Result<Lsn>> commit_writer();
  /// Precedes the commit, so that an error in the query of a cursor WITH HOLD prevents it.
  Task<Status> buffer_held_cursors();
  void discard_writer();
  /// Called when a statement starts, which then is the only user of the unnamed portal.
  void release_replaced_objects();
  void close_portals_from(std::uint64_t sequence);
  void release_advisory_locks_after(const NamedSavepoint& savepoint) const;
  void end(bool is_commit);

  const SessionServices& services_;
  SettingsState& settings_;
  SessionSequences& sequences_;
  const Interruption& interruption_;
  const std::int32_t process_id_;
  UserMemory& user_memory_ = MemoryAccountScope::get_current_account()->get_user();
  std::function<Status()> check_client_;
  Backend* backend_ = nullptr;
  TransactionStatus status_ = TransactionStatus::kIdle;
  std::optional<absl::Time> start_time_;
  bool has_taken_snapshot_ = false;
  bool has_read_snapshot_ = false;
  bool is_snapshot_latest_ = false;
  std::shared_ptr<const CatalogSnapshot> pinned_snapshot_;
  bool has_read_lock_ = false;
  bool has_read_newer_catalog_ = false;
  std::shared_ptr<const SystemDefinition> held_system_;
  std::set<TableId> held_relations_;
  std::shared_ptr<Transaction> writer_;
  std::uint64_t change_sequence_ = 0;
  DescribedTables described_tables_;
  ConstraintModes constraint_modes_;
  bool has_executed_ddl_ = false;
  /// The number of tables in the last restart point of `writer_`.
  std::size_t saved_table_count_ = 0;
  std::vector<NamedSavepoint> savepoints_;
  MemoryReservation savepoint_memory_{"savepoints"};
  MemoryReservation definition_memory_{"uncommitted definitions"};
  Lsn last_commit_lsn_;
  bool follows_commit_ = false;
  NamedObjects<SessionPortal> portals_;
  std::uint64_t first_portal_sequence_ = 0;
  std::uint64_t next_portal_sequence_ = 0;
};

}  // namespace fenceline
