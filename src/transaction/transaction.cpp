#include "transaction/transaction.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "transaction/content_disposal.h"
#include "transaction/row_buffer.h"

namespace fenceline {

Result<std::unique_ptr<Transaction>> Transaction::begin(
    TransactionManager& manager, std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
    const Interruption& interruption, std::int32_t process_id) {
  ASSIGN_OR_RETURN(auto ticket, manager.log_.begin_transaction());
  return std::unique_ptr<Transaction>(new Transaction(
      manager, std::move(ticket), std::move(pinned_snapshot), interruption, process_id));
}

Transaction::Transaction(TransactionManager& manager, std::shared_ptr<TransactionTicket> ticket,
                         std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
                         const Interruption& interruption, std::int32_t process_id)
    : manager_(manager),
      limits_{interruption},
      locks_(manager.lock_table_, manager.lock_validator_, {ticket->id, process_id},
             manager.catalog_.get_snapshot()->get_lsn(), limits_),
      uploader_(std::make_shared<Uploader>(manager.cache_, manager.writer_, std::move(ticket),
                                           interruption)),
      pinned_snapshot_(std::move(pinned_snapshot)),
      dependencies_(manager.proposed_versions_, manager.replication_, locks_, write_set_, limits_),
      throttle_(get_write_memory_size() / 2) {}

Task<Status> Transaction::lock_name(const QualifiedName& name) {
  FENCELINE_ASSERT(!is_committing_);
  return locks_.acquire_lock({LockKind::kRelation, name}, LockMode::kAccessExclusive);
}

bool Transaction::holds_name(const QualifiedName& name) const {
  return locks_.holds_lock({LockKind::kRelation, name}, LockMode::kAccessExclusive);
}

bool Transaction::holds_added_names(const OpenTable& table) const {
  if (!table.current) return true;
  std::set<QualifiedName> base_names;
  if (table.base) base_names = std::ranges::to<std::set>(list_relation_names(table.base->entry));
  return std::ranges::all_of(list_relation_names(table.current->entry), [&](const auto& name) {
    return base_names.contains(name) || holds_name(name);
  });
}

Task<Result<std::optional<TableState>>> Transaction::lock_relation(QualifiedName name) {
  CO_RETURN_IF_ERROR(co_await lock_name(name));
  while (true) {
    const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
    const TableEntry* entry = write_set_.find_relation(*snapshot, name);
    if (entry == nullptr) co_return std::nullopt;
    if (write_set_.is_open(entry->id)) co_return write_set_.get_tables().at(entry->id).current;
    // `name` may be that of an index, whose table can change until its own name is locked.
    if (holds_name(entry->name)) {
      CO_RETURN_IF_ERROR(co_await open_table(entry->id));
    } else {
      CO_RETURN_IF_ERROR(co_await lock_name(entry->name));
    }
  }
}

Task<Result<bool>> Transaction::lock_unused_name(QualifiedName name) {
  const auto is_unused = [&] {
    return write_set_.find_relation(*manager_.catalog_.get_snapshot(), name) == nullptr;
  };
  if (!is_unused()) co_return false;
  CO_RETURN_IF_ERROR(co_await lock_name(name));
  co_return is_unused();
}

Task<Status> Transaction::open_table(TableId table) {
  std::optional<TableState> state = dependencies_.add_predecessor(table);
  if (!state) {
    // A proposal may have been committed since the caller's snapshot.
    const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
    const TableEntry* entry = snapshot->find_table(table);
    if (entry == nullptr) co_return Status();
    state = TableState{*entry};
    CO_ASSIGN_OR_RETURN(state->version,
                        co_await manager_.catalog_.load_table(*entry, &limits_.interruption));
  }
  if (pinned_snapshot_) CO_RETURN_IF_ERROR(co_await check_pinned_version(*state));
  write_set_.open_table(*std::move(state));
  co_return Status();
}

Task<Status> Transaction::check_pinned_version(const TableState& state) const {
  const TableEntry* pinned = pinned_snapshot_->find_table(state.entry.id);
  if (pinned != nullptr && pinned->definition_version == state.entry.definition_version) {
    if (pinned->version == state.entry.version) co_return Status();
    if (state.version->origin) {
      CO_ASSIGN_OR_RETURN(const auto version,
                          co_await manager_.catalog_.load_table(*pinned, &limits_.interruption));
      if (version->origin.value_or(pinned->version) == state.version->origin) co_return Status();
    }
  }
  co_return make_error(ErrorCode::kSerializationFailure,
                       "could not serialize access due to concurrent update of table \"{}\"",
                       state.entry.name.name);
}

void Transaction::create_table(const QualifiedName& name, TableVersion version) {
  // An epoch belongs to one process, so the pair is never reused.
  const TableId id{std::uint64_t{uploader_->get_transaction_id().epoch.value} << 32 |
                   ++manager_.table_counter_};
  update_table({id, name}, std::move(version), ChangeKind::kStructure);
}

void Transaction::update_table(TableEntry entry, TableVersion version, ChangeKind kind) {
  const TableId id = entry.id;
  FENCELINE_ASSERT(!is_committing_);
  FENCELINE_ASSERT(kind == ChangeKind::kStructure || write_set_.find_version(id) != nullptr);
  version.table_id = id;
  if (kind == ChangeKind::kStorageLayout) {
    FENCELINE_ASSERT(!write_set_.get_tables().at(id).is_changed());
    version.origin = version.origin.value_or(entry.version);
  } else {
    version.origin.reset();
  }
  if (kind == ChangeKind::kStructure)
    entry.definition_version = entry.definition_version.get_next();
  write_set_.set_state(
      id, TableState{std::move(entry), std::make_shared<TableVersion>(std::move(version))});
}

void Transaction::drop_table(TableId table) {
  const std::shared_ptr<const TableVersion> version = write_set_.find_version(table);
  FENCELINE_ASSERT(!is_committing_ && version != nullptr);
  for (std::size_t index = 0; index < version->partitions.size(); ++index)
    discard_content(*uploader_, version->partitions.get_view(index).content);
  write_set_.set_state(table, std::nullopt);
}

Transaction::Savepoint Transaction::create_savepoint() const {
  FENCELINE_ASSERT(insert_buffer_.is_empty());
  return {write_set_, uploader_->get_mark(), deferred_change_};
}

void Transaction::roll_back_to(const Savepoint& savepoint) {
  FENCELINE_ASSERT(!is_committing_);
  insert_buffer_.discard_rows();
  write_set_ = savepoint.write_set;
  deferred_change_ = savepoint.deferred_change;
  uploader_->roll_back(savepoint.mark);
}

void Transaction::release_replaced_objects() {
  // The buffer checks keys in the version that preceded its own writes.
  if (insert_buffer_.is_empty()) uploader_->release_replaced_objects();
}

Task<Result<Lsn>> Transaction::commit(CommitOptions options) {
  FENCELINE_ASSERT(!is_committing_);
  CO_RETURN_IF_ERROR(locks_.check_validity());
  if (deferred_change_) CO_RETURN_IF_ERROR(co_await deferred_change_(*this));
  CO_RETURN_IF_ERROR(co_await insert_buffer_.flush_rows());
  is_committing_ = true;
  // Also if no table changed: a cursor WITH HOLD can read a table that was created and dropped.
  const Executor executor = co_await asio::this_coro::executor;
  uploader_->start_deferred_uploads(executor, 0);

  const auto tables = write_set_.get_tables() | std::views::values;
  for (const OpenTable& table : tables) FENCELINE_ASSERT(holds_added_names(table));
  if (std::ranges::none_of(tables, &OpenTable::is_changed)) {
    CO_RETURN_IF_ERROR(co_await dependencies_.wait_before_reply(options.empty_commit));
    co_return manager_.catalog_.get_snapshot()->get_lsn();
  }
  CO_RETURN_IF_ERROR(co_await dependencies_.wait_before_reply(reply::Commit()));
  CO_ASSIGN_OR_RETURN(PreparedCommit prepared,
                      co_await prepare_commit(write_set_, *uploader_, manager_.cache_));
  prepared.changes_definitions |= keeps_locks_;
  CO_RETURN_IF_ERROR(check_interrupts());
  if (options.check_client) CO_RETURN_IF_ERROR(options.check_client());
  CO_ASSIGN_OR_RETURN(ProposedCommit proposed,
                      ProposedCommit::propose_changes(std::move(prepared), manager_.log_,
                                                      manager_.proposed_versions_,
                                                      manager_.lock_validator_, uploader_, locks_));
  co_return co_await std::move(proposed).wait_for_decision(dependencies_.list_upload_reports(),
                                                           limits_, options.check_client);
}

}  // namespace fenceline
