#include "sql/session/session_transaction.h"

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"
#include "sql/activity/advisory_locks.h"
#include "sql/activity/backend.h"
#include "sql/query/discarded_counters.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxSavepointCount = 10'000;
/// An estimate of what a savepoint keeps of each changed table.
constexpr std::size_t kSavedTableSize = 1024;
/// The same for each constraint that SET CONSTRAINTS has named.
constexpr std::size_t kSavedModeSize = 128;
constexpr std::string_view kKeepSnapshotHint =
    ", or set fenceline.keep_snapshot=on before it so that LOCK TABLE keeps former definitions";
constexpr NamedObjectKind kPortalKind{
    "cursor", "cursors and portals", ErrorCode::kDuplicateCursor, ErrorCode::kInvalidCursorName,
    1000,     std::size_t{256} << 20};

}  // namespace

SessionTransaction::SessionTransaction(const SessionServices& services, SettingsState& settings,
                                       SessionSequences& sequences,
                                       const Interruption& interruption, std::int32_t process_id)
    : services_(services),
      settings_(settings),
      sequences_(sequences),
      interruption_(interruption),
      process_id_(process_id),
      portals_(kPortalKind) {}

Status SessionTransaction::check_not_failed() const {
  if (status_ != TransactionStatus::kFailed) return {};
  return make_error(
      ErrorCode::kInFailedTransaction,
      "current transaction is aborted, commands ignored until end of transaction block");
}

Status SessionTransaction::check_in_block(std::string_view command) const {
  if (status_ != TransactionStatus::kIdle) return {};
  return make_error(ErrorCode::kNoActiveTransaction, "{} can only be used in transaction blocks",
                    command);
}

std::optional<SessionTransaction::Progress> SessionTransaction::find_movable_progress() const {
  const bool has_timeout = status_ != TransactionStatus::kIdle &&
                           settings_.get_current()->transaction_timeout.count() != 0;
  if (writer_ || pinned_snapshot_ || has_savepoints() || portals_.has_named_objects() ||
      constraint_modes_.default_mode || !constraint_modes_.named_modes.empty() || has_timeout) {
    return std::nullopt;
  }
  return Progress{status_, start_time_, has_taken_snapshot_, follows_commit_, last_commit_lsn_};
}

void SessionTransaction::restore_progress(const Progress& progress) {
  status_ = progress.status;
  start_time_ = progress.start_time;
  has_taken_snapshot_ = progress.has_taken_snapshot;
  follows_commit_ = progress.follows_commit;
  last_commit_lsn_ = progress.last_commit_lsn;
}

void SessionTransaction::record_statement_start(absl::Time time) {
  if (!start_time_) start_time_ = time;
  if (backend_) backend_->begin_statement(time);
}

AdvisoryLocks* SessionTransaction::find_advisory_locks() const {
  return backend_ ? backend_->find_advisory_locks() : nullptr;
}

void SessionTransaction::release_advisory_locks_after(const NamedSavepoint& savepoint) const {
  if (AdvisoryLocks* locks = find_advisory_locks())
    locks->release_transaction_locks(savepoint.advisory_lock_count);
}

std::shared_ptr<const CatalogSnapshot> SessionTransaction::take_snapshot(bool is_read) {
  has_taken_snapshot_ = true;
  follows_commit_ = false;
  has_read_snapshot_ |= is_read;
  is_snapshot_latest_ |= settings_.get_current()->read_consistency == ReadConsistency::kLatest;
  if (pinned_snapshot_) return pinned_snapshot_;
  std::shared_ptr<const CatalogSnapshot> snapshot = services_.catalog.get_snapshot();
  if (settings_.get_current()->get_isolation_level() == IsolationLevel::kRepeatableRead) {
    pinned_snapshot_ = snapshot;
    if (writer_) writer_->pin_snapshot(snapshot);
  }
  return snapshot;
}

void SessionTransaction::release_unread_snapshot() {
  if (has_read_snapshot_) return;
  pinned_snapshot_.reset();
  held_system_.reset();
  is_snapshot_latest_ = false;
}

void SessionTransaction::forget_snapshot() {
  pinned_snapshot_.reset();
  has_taken_snapshot_ = has_read_snapshot_ = is_snapshot_latest_ = false;
  has_read_lock_ = has_read_newer_catalog_ = false;
  held_system_.reset();
  held_relations_.clear();
}

Status SessionTransaction::check_catalog_reads() const {
  if (!has_read_lock_ || !has_read_newer_catalog_) return {};
  return make_error(
      ErrorCode::kSerializationFailure,
      "the system catalogs changed after the transaction's snapshot; retry the transaction{}",
      kKeepSnapshotHint);
}

Status SessionTransaction::record_catalog_read(const StatementContext& context) {
  if (held_system_) return {};
  has_read_newer_catalog_ |=
      context.snapshot->get_structure_lsn() != context.latest_snapshot->get_structure_lsn();
  return check_catalog_reads();
}

Status SessionTransaction::record_read_lock() {
  has_read_lock_ = true;
  return check_catalog_reads();
}

void SessionTransaction::hold_definitions(std::shared_ptr<const SystemDefinition> system) {
  FENCELINE_ASSERT(pinned_snapshot_ && !writer_);
  held_system_ = std::move(system);
}

StatementContext SessionTransaction::remove_held_position(StatementContext context) const {
  if (held_system_ && !context.settings->as_of) context.past_tables = nullptr;
  return context;
}

Task<Status> SessionTransaction::check_definition(const StatementContext& context, TableId relation,
                                                  const TableName& name,
                                                  std::uint8_t privileges) const {
  if (held_relations_.contains(relation)) co_return Status();
  const StatementContext current_context = remove_held_position(context);
  Status status = co_await check_definition_current(current_context, name, privileges);
  if (!status && status.error().code == ErrorCode::kSerializationFailure && has_read_lock_ &&
      !held_system_) {
    status.error().message += kKeepSnapshotHint;
  }
  co_return status;
}

Status SessionTransaction::check_writable(std::string_view command) const {
  const SessionSettings& settings = *settings_.get_current();
  if (!services_.transactions || settings.is_hot_standby) {
    return make_error(
        ErrorCode::kReadOnlyTransaction,
        "cannot execute {} in a read-only transaction: this server is not the primary", command);
  }
  if (settings.as_of) {
    return make_error(ErrorCode::kReadOnlyTransaction,
                      "cannot execute {} in a read-only transaction: fenceline.as_of is set",
                      command);
  }
  if (!settings.is_transaction_read_only() && !held_system_) return {};
  return make_error(ErrorCode::kReadOnlyTransaction, "cannot execute {} in a read-only transaction",
                    command);
}

Result<std::shared_ptr<Transaction>> SessionTransaction::get_writer(std::string_view command) {
  RETURN_IF_ERROR(check_writable(command));
  if (!writer_) {
    ASSIGN_OR_RETURN(writer_, Transaction::begin(*services_.transactions, pinned_snapshot_,
                                                 interruption_, process_id_, &user_memory_));
  }
  writer_->set_lock_timeout(settings_.get_current()->lock_timeout);
  writer_->get_row_locker().begin_statement(true);
  release_replaced_objects();
  ++change_sequence_;
  return writer_;
}

void SessionTransaction::discard_writer() {
  // A portal that is older than a savepoint survives a rollback to it, and can share the writer.
  if (writer_) {
    writer_->get_locks().release_all_locks();
    sequences_.reset_replaced_counters();
  }
  writer_.reset();
  definition_memory_.shrink(0);
  ++change_sequence_;
  saved_table_count_ = 0;
}

std::optional<Transaction::Savepoint> SessionTransaction::create_restart_point(bool is_required) {
  constexpr std::size_t kMaxSavedTableCount = 256;
  if (!is_required && saved_table_count_ > kMaxSavedTableCount) return std::nullopt;
  Transaction::Savepoint savepoint = writer_->create_savepoint();
  saved_table_count_ = savepoint.write_set.get_tables().size();
  return savepoint;
}

void SessionTransaction::release_replaced_objects() {
  if (writer_ && savepoints_.empty() && !portals_.has_named_objects())
    writer_->release_replaced_objects();
}

Task<Status> SessionTransaction::flush_inserts() {
  if (!writer_) co_return Status();
  co_return co_await writer_->get_tables().flush_rows();
}

Task<Status> SessionTransaction::finish_write(Status status, Reply success) {
  if (status && writer_)
    status = definition_memory_.resize(writer_->get_write_set().get_changed_size());
  Reply reply = status ? std::move(success) : reply::Failure{status.error().code};
  if (writer_)
    CO_RETURN_IF_ERROR(co_await writer_->get_dependencies().wait_before_reply(std::move(reply)));
  // A retry takes a duplicate key as the commit of its earlier attempt.
  if (!status && status.error().code == ErrorCode::kUniqueViolation)
    last_commit_lsn_ = services_.catalog.get_snapshot()->get_lsn();
  co_return status;
}

Task<Result<Lsn>> SessionTransaction::commit_writer() {
  release_replaced_objects();
  return writer_->commit(
      {check_client_, {has_executed_ddl_, settings_.get_current()->replay_timeout}});
}

Task<Result<Lsn>> SessionTransaction::fetch_latest_lsn(Deadline deadline) const {
  return fenceline::fetch_latest_lsn(services_.replication, deadline, interruption_);
}

Task<Status> SessionTransaction::buffer_held_cursors() {
  std::vector<std::shared_ptr<SessionPortal>> portals = portals_.list_named_objects();
  std::ranges::sort(portals, {}, &SessionPortal::sequence);
  for (const auto& portal : portals) {
    // A cursor that failed before a rollback to a savepoint has reported its error.
    if (!portal->is_holdable || portal->sequence < first_portal_sequence_ || !portal->begin_run())
      continue;
    CO_RETURN_IF_ERROR(co_await portal->buffer_rows());
    portal->allow_next_run();
  }
  co_return Status();
}

Task<Status> SessionTransaction::commit() {
  // A cursor can run for long and await locks, so it precedes the entry into the commit queue.
  Status status = co_await buffer_held_cursors();
  // They can end after the start of the statement that begins `writer_`, which detects later ends.
  if (const AdvisoryLocks* locks = find_advisory_locks(); writer_ && locks && locks->are_lost()) {
    status = make_error(ErrorCode::kSerializationFailure,
                        "the session lost its advisory locks; retry the transaction");
  }
  const auto counters = writer_ ? sequences_.get_replaced_counters() : nullptr;
  if (status && writer_)
    status =
        counters->restored_counters.limit_former_counters(*writer_, *sequences_.find_allocator());
  if (status && writer_) {
    record_discarded_counters(*writer_, *counters, *sequences_.find_allocator());
    if (backend_) backend_->begin_commit();
    const Result<Lsn> lsn = co_await commit_writer();
    follows_commit_ = lsn.has_value();
    if (lsn) last_commit_lsn_ = *lsn;
    if (!lsn) status = std::unexpected(lsn.error());
  }
  if (!status && counters) counters->restored_counters.remove_limits(*sequences_.find_allocator());
  end(status.has_value());
  co_return status;
}

void SessionTransaction::abort() {
  follows_commit_ = false;
  if (status_ == TransactionStatus::kIdle) return roll_back();
  status_ = TransactionStatus::kFailed;
  // Nothing can keep the changes after the last savepoint, so their locks are released early.
  close_portals_from(savepoints_.empty() ? first_portal_sequence_
                                         : savepoints_.back().next_portal_sequence);
  if (savepoints_.empty() || !savepoints_.back().changes) {
    discard_writer();
  } else {
    writer_->roll_back_to(*savepoints_.back().changes);
  }
  if (!savepoints_.empty()) return release_advisory_locks_after(savepoints_.back());
  if (backend_) backend_->end_transaction(false);
}

Status SessionTransaction::define_savepoint(std::string name) {
  RETURN_IF_ERROR(check_in_block("SAVEPOINT"));
  if (savepoints_.size() >= kMaxSavepointCount) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "a transaction cannot have more than {} unreleased savepoints",
                      kMaxSavepointCount);
  }
  release_replaced_objects();
  NamedSavepoint savepoint{std::move(name), settings_.get_version(), next_portal_sequence_};
  savepoint.total_size = sizeof(savepoint);
  savepoint.constraint_modes = constraint_modes_;
  savepoint.total_size += constraint_modes_.named_modes.size() * kSavedModeSize;
  if (writer_) {
    savepoint.changes = writer_->create_savepoint();
    const WriteSet& tables = savepoint.changes->write_set;
    savepoint.total_size += tables.get_tables().size() * kSavedTableSize;
    // A later statement can replace the definitions, which the savepoint then keeps.
    const auto* earlier = savepoints_.empty() ? nullptr : &savepoints_.back().changes;
    savepoint.total_size += earlier != nullptr && earlier->has_value()
                                ? tables.measure_changes_since(earlier->value().write_set)
                                : tables.get_changed_size();
  }
  if (!savepoints_.empty()) {
    const NamedSavepoint& previous = savepoints_.back();
    savepoint.total_size += previous.total_size;
    if (previous.settings.current != savepoint.settings.current)
      savepoint.total_size += 2 * SettingsState::kMaxTextSize;
  }
  if (const AdvisoryLocks* locks = find_advisory_locks())
    savepoint.advisory_lock_count = locks->get_transaction_lock_count();
  RETURN_IF_ERROR(savepoint_memory_.resize(savepoint.total_size));
  savepoints_.push_back(std::move(savepoint));
  return {};
}

Status SessionTransaction::release_savepoint(std::string_view name) {
  RETURN_IF_ERROR(check_in_block("RELEASE SAVEPOINT"));
  ASSIGN_OR_RETURN(const auto savepoint, find_savepoint(name));
  savepoints_.erase(savepoint, savepoints_.end());
  return {};
}

Status SessionTransaction::roll_back_to_savepoint(std::string_view name) {
  RETURN_IF_ERROR(check_in_block("ROLLBACK TO SAVEPOINT"));
  ASSIGN_OR_RETURN(const auto savepoint, find_savepoint(name));
  close_portals_from(savepoint->next_portal_sequence);
  if (savepoint->changes) {
    writer_->roll_back_to(*savepoint->changes);
    definition_memory_.shrink(writer_->get_write_set().get_changed_size());
    sequences_.get_replaced_counters()->roll_back(*writer_);
    ++change_sequence_;
  } else {
    discard_writer();
  }
  settings_.restore(savepoint->settings);
  constraint_modes_ = savepoint->constraint_modes;
  release_advisory_locks_after(*savepoint);
  savepoints_.erase(savepoint + 1, savepoints_.end());
  status_ = TransactionStatus::kInBlock;
  return {};
}

Status SessionTransaction::add_portal(std::string_view name,
                                      std::shared_ptr<SessionPortal> portal) {
  portal->sequence = next_portal_sequence_++;
  // A named portal can be the last owner of a version of the settings.
  const std::size_t size = portal->memory_size + (name.empty() ? 0 : SettingsState::kMaxTextSize);
  return portals_.add(name, std::move(portal), size);
}

Result<std::vector<SessionTransaction::NamedSavepoint>::iterator>
SessionTransaction::find_savepoint(std::string_view name) {
  const auto savepoint = std::ranges::find_last(savepoints_, name, &NamedSavepoint::name).begin();
  if (savepoint != savepoints_.end()) return savepoint;
  return make_error(ErrorCode::kInvalidSavepoint, "savepoint \"{}\" does not exist", name);
}

void SessionTransaction::close_portals_from(std::uint64_t sequence) {
  portals_.remove("");
  portals_.remove_named_if(
      [&](const SessionPortal& portal) { return portal.sequence >= sequence; });
}

void SessionTransaction::end(bool is_commit) {
  close_portals_from(is_commit ? next_portal_sequence_ : first_portal_sequence_);
  portals_.remove_named_if([](const SessionPortal& portal) { return !portal.is_holdable; });
  first_portal_sequence_ = next_portal_sequence_;
  settings_.end_transaction(is_commit);
  constraint_modes_ = {};
  savepoints_ = std::vector<NamedSavepoint>();
  savepoint_memory_.shrink(0);
  discard_writer();
  forget_snapshot();
  start_time_.reset();
  described_tables_.end_transaction(std::exchange(has_executed_ddl_, false) && is_commit);
  status_ = TransactionStatus::kIdle;
  if (backend_) backend_->end_transaction(is_commit);
}

}  // namespace fenceline
