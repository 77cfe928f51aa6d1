#include "transaction/transaction.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/partition_names.h"
#include "transaction/row_buffer.h"

namespace fenceline {

Result<std::unique_ptr<Transaction>> Transaction::begin(
    TransactionManager& manager, std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
    const Interruption& interruption, std::int32_t process_id, UserMemory* user) {
  ASSIGN_OR_RETURN(auto ticket, manager.log_.begin_transaction());
  return std::unique_ptr<Transaction>(new Transaction(
      manager, std::move(ticket), std::move(pinned_snapshot), interruption, process_id, user));
}

Transaction::Transaction(TransactionManager& manager, std::shared_ptr<TransactionTicket> ticket,
                         std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
                         const Interruption& interruption, std::int32_t process_id,
                         UserMemory* user)
    : manager_(manager),
      limits_{interruption},
      locks_(manager.lock_table_, manager.lock_validator_, {ticket->id, process_id},
             manager.catalog_.get_snapshot()->get_lsn(), limits_, user),
      uploader_(std::make_shared<Uploader>(manager.cache_, manager.writer_, std::move(ticket),
                                           interruption)),
      pinned_snapshot_(std::move(pinned_snapshot)),
      version_memory_(user, interruption),
      dependencies_(manager.proposed_versions_, manager.replication_, locks_, write_set_, limits_),
      throttle_(get_write_memory_size() / 2) {}

Task<Status> Transaction::lock_name(const QualifiedName& name, RelationLock lock) {
  FENCELINE_ASSERT(!is_committing_ && !ticket_);
  return locks_.acquire_lock({LockKind::kRelation, name}, lock.mode, lock.wait_policy);
}

bool Transaction::holds_name(const QualifiedName& name, RelationLock lock) const {
  return locks_.holds_lock({LockKind::kRelation, name}, lock.mode);
}

bool Transaction::holds_added_names(const OpenTable& table) const {
  if (!table.current) return true;
  std::set<QualifiedName> base_names;
  if (table.base) base_names = std::ranges::to<std::set>(list_relation_names(table.base->entry));
  return std::ranges::all_of(list_relation_names(table.current->entry), [&](const auto& name) {
    return base_names.contains(name) || holds_name(name);
  });
}

Task<Result<std::optional<TableState>>> Transaction::lock_relation(QualifiedName name,
                                                                   RelationLock lock) {
  CO_RETURN_IF_ERROR(co_await lock_name(name, lock));
  while (true) {
    const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
    const TableEntry* entry = write_set_.find_relation(*snapshot, name);
    if (entry == nullptr) co_return std::nullopt;
    const TableId id = entry->id;
    if (lock.is_table_shared ? write_set_.is_open(id) : write_set_.is_exclusive(id)) {
      if (!lock.is_table_shared) CO_RETURN_IF_ERROR(co_await tables_.flush_rows());
      co_return write_set_.get_table(id).current;
    }
    // `name` may be that of an index, whose table can change until its own name is locked.
    Task<Status> step = !holds_name(entry->name, lock) ? lock_name(entry->name, lock)
                        : lock.is_table_shared         ? open_shared_table(id)
                                                       : open_exclusive_table(id);
    CO_RETURN_IF_ERROR(co_await std::move(step));
  }
}

Task<Result<bool>> Transaction::lock_unused_name(QualifiedName name) {
  const auto is_unused = [&] {
    return write_set_.find_relation(*manager_.catalog_.get_snapshot(), name) == nullptr;
  };
  if (!is_unused()) co_return false;
  CO_RETURN_IF_ERROR(co_await lock_name(name));
  if (!is_unused()) co_return false;
  const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
  // No snapshot lists a partition table whose name begins with that of its parent.
  for (QualifiedName prefix = name; prefix.name.size() > 1;) {
    prefix.name.pop_back();
    const TableEntry* parent = write_set_.find_relation(*snapshot, prefix);
    if (parent == nullptr || parent->name != prefix) continue;
    std::shared_ptr<const TableVersion> version = write_set_.find_version(parent->id);
    if (!version) {
      CO_ASSIGN_OR_RETURN(version,
                          co_await manager_.catalog_.load_table(*parent, &limits_.interruption));
    }
    if (has_partition_table(prefix.name, *version->definition, version->partitions, name.name))
      co_return false;
  }
  co_return true;
}

Task<Status> Transaction::open_exclusive_table(TableId table) {
  CO_ASSIGN_OR_RETURN(NewestVersion newest, dependencies_.add_predecessor(table));
  CO_ASSIGN_OR_RETURN(TableState base, co_await tables_.load_state(table, std::move(newest.state)));
  if (pinned_snapshot_) CO_RETURN_IF_ERROR(co_await check_pinned_version(base));
  CO_ASSIGN_OR_RETURN(base.version, co_await version_memory_.keep_version(base.version));
  TableState current = base;
  if (write_set_.is_open(table) && write_set_.get_table(table).is_changed()) {
    CO_ASSIGN_OR_RETURN(current, co_await tables_.merge_changes(&write_set_.get_table(table), base,
                                                                PendingRowList()));
  }
  write_set_.open_table(std::move(base));
  write_set_.set_state(table, std::move(current));
  co_return Status();
}

Task<Status> Transaction::open_shared_table(TableId table) {
  CO_ASSIGN_OR_RETURN(TableState base, co_await tables_.load_state(table, std::nullopt));
  if (pinned_snapshot_) {
    const TableEntry* pinned = pinned_snapshot_->find_table(table);
    if (pinned == nullptr || pinned->definition_version != base.entry.definition_version)
      co_return make_concurrent_update_error(base.entry.name);
  }
  CO_ASSIGN_OR_RETURN(base.version, co_await version_memory_.keep_version(base.version));
  write_set_.open_shared_table(std::move(base));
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
  co_return make_concurrent_update_error(state.entry.name);
}

TableId Transaction::create_table(const QualifiedName& name, TableVersion version) {
  // An epoch belongs to one process, so the pair is never reused.
  const TableId id{std::uint64_t{uploader_->get_transaction_id().epoch.value} << 32 |
                   ++manager_.table_counter_};
  update_table({id, name}, std::move(version), ChangeKind::kStructure);
  return id;
}

void Transaction::update_table(TableEntry entry, TableVersion version, ChangeKind kind) {
  const TableId id = entry.id;
  FENCELINE_ASSERT(!is_committing_);
  FENCELINE_ASSERT(!write_set_.get_pending_tables().contains(id));
  FENCELINE_ASSERT(kind == ChangeKind::kStructure || write_set_.find_version(id) != nullptr);
  version.table_id = id;
  if (kind == ChangeKind::kStorageLayout) {
    FENCELINE_ASSERT(!write_set_.get_tables().at(id).is_changed());
    version.origin = version.origin.value_or(entry.version);
  } else {
    version.origin.reset();
  }
  if (kind == ChangeKind::kStructure) {
    entry.definition_version = entry.definition_version.get_next();
    replaced_tables_.try_emplace(
        id, write_set_.is_open(id) ? write_set_.get_table(id).current : std::nullopt);
  }
  write_set_.set_state(
      id, TableState{std::move(entry), std::make_shared<TableVersion>(std::move(version))});
}

void Transaction::drop_table(TableId table) {
  const std::shared_ptr<const TableVersion> version = write_set_.find_version(table);
  FENCELINE_ASSERT(!is_committing_ && version != nullptr);
  replaced_tables_.try_emplace(table, write_set_.get_table(table).current);
  discard_table(write_set_.get_tables().at(table), *uploader_);
  write_set_.set_state(table, std::nullopt);
}

void Transaction::update_partitions(TableId table, const TableVersion& version,
                                    std::span<const std::uint32_t> partitions) {
  FENCELINE_ASSERT(!is_committing_);
  const OpenTable& open = write_set_.get_table(table);
  if (!open.shared) return update_table(open.current->entry, version, ChangeKind::kRows);
  for (const std::uint32_t index : partitions) {
    FENCELINE_ASSERT(open.owns_partition(index));
    write_set_.set_partition(table, index, version.partitions[index].content);
  }
}

void Transaction::add_pending_rows(TableId table, PendingRowList rows, bool changes_keys) {
  FENCELINE_ASSERT(!is_committing_);
  write_set_.add_pending_rows(table, count_rows(std::move(rows), tables_.get_live_row_size()),
                              changes_keys);
}

Transaction::Savepoint Transaction::create_savepoint() const {
  return {write_set_,           uploader_->get_mark(),
          deferred_change_,     locks_.get_row_lock_count(),
          recorder_.get_mark(), references_};
}

void Transaction::roll_back_to(const Savepoint& savepoint) {
  discard_changes_after(savepoint);
  locks_.release_row_locks(savepoint.row_lock_count);
}

void Transaction::discard_changes_after(const Savepoint& savepoint) {
  FENCELINE_ASSERT(!is_committing_);
  write_set_ = savepoint.write_set;
  deferred_change_ = savepoint.deferred_change;
  references_ = savepoint.references;
  uploader_->roll_back(savepoint.mark);
  recorder_.roll_back(savepoint.recorder_mark);
}

void Transaction::release_replaced_objects() { uploader_->release_replaced_objects(); }

}  // namespace fenceline
