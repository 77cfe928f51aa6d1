#include "transaction/row_locker.h"

#include <algorithm>

#include "common/memory_account.h"

namespace fenceline {
namespace {

/// While it exists, no statement waits for the memory of the current one, which would be a deadlock
/// that `LockTable` cannot detect.
class InactiveMemoryScope {
 public:
  InactiveMemoryScope() {
    if (account_) account_->set_active_deadline(Deadline::min());
  }
  InactiveMemoryScope(const InactiveMemoryScope&) = delete;
  ~InactiveMemoryScope() {
    if (account_) account_->set_active_deadline(deadline_);
  }

 private:
  const std::shared_ptr<MemoryAccount> account_ = MemoryAccountScope::get_current_account();
  const Deadline deadline_ = account_ ? account_->get_active_deadline() : Deadline();
};

Task<Status> acquire_lock(LockSet& locks, const LockUse& lock, LockWaitPolicy policy) {
  const Status status = co_await locks.acquire_lock(lock.target, lock.mode, LockWaitPolicy::kFail);
  if (status || policy != LockWaitPolicy::kWait) co_return status;
  const InactiveMemoryScope scope;
  co_return co_await locks.acquire_lock(lock.target, lock.mode);
}

LockTarget make_table_target(const OpenTable& table) {
  return {LockKind::kRelation, table.current->entry.name};
}

LockTarget make_partition_target(const OpenTable& table, std::size_t index) {
  return {LockKind::kPartition, table.current->entry.name,
          std::string(table.current->version->partitions.get_view(index).name)};
}

LockTarget make_key_target(const OpenTable& table, EncodedKey key) {
  return {LockKind::kKey, table.current->entry.name, std::move(key)};
}

/// The write that is recorded for an UPDATE of a key. No row has the empty key.
LockUse make_key_change_marker(const OpenTable& table) {
  return {make_key_target(table, ""), LockMode::kAccessExclusive};
}

bool has_primary_key(const OpenTable& table) {
  return !table.current->version->definition->primary_key.empty();
}

std::vector<LockUse> list_partition_locks(const OpenTable& table,
                                          std::span<const std::uint32_t> partitions,
                                          LockMode mode) {
  std::vector<LockUse> locks;
  for (const std::uint32_t index : partitions) {
    if (!table.owns_partition(index)) locks.push_back({make_partition_target(table, index), mode});
  }
  return locks;
}

}  // namespace

std::optional<LockTarget> make_unique_target(const TableState& table, const IndexDefinition& index,
                                             std::span<const Value> row) {
  LockTarget target{LockKind::kKey, {table.entry.name.schema, index.name}};
  for (const ColumnId id : index.columns) {
    const Value& value = row[table.version->definition->get_column_index(id)];
    if (is_null(value)) return std::nullopt;
    append_key_value(target.element, value);
  }
  return target;
}

bool RowLocker::holds_keys(TableId table, std::uint32_t partition) const {
  const LockTarget target = make_partition_target(write_set_.get_table(table), partition);
  return locks_.holds_lock(target, LockMode::kRowExclusive) ||
         locks_.holds_lock(target, LockMode::kRowShare);
}

bool RowLocker::has_unread_change(const OpenTable& table, std::span<const LockUse> locks) const {
  const TableId id = table.base->entry.id;
  const ReadPosition position =
      pinned_snapshot_ ? ReadPosition{pinned_snapshot_->get_lsn()} : table.shared->position;
  const ConflictingWrites writes = proposed_versions_.find_writes(locks, position);
  if (writes.has_unread_change) return true;
  if (position.lsn >= std::max(writes.forgotten_lsn, locks_.get_unordered_lsn())) return false;
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* read = pinned_snapshot_ ? pinned_snapshot_->find_table(id) : &table.base->entry;
  const TableEntry* newest = snapshot->find_table(id);
  return read == nullptr || newest == nullptr || read->version != newest->version;
}

Task<Status> RowLocker::wait_for_writers(const OpenTable& table, std::span<const LockUse> locks,
                                         LockWaitPolicy policy) {
  // The last element is the table, which the transaction has locked before.
  for (const LockUse& lock : locks.first(locks.size() - 1))
    CO_RETURN_IF_ERROR(co_await acquire_lock(locks_, lock, policy));
  const ConflictingWrites writes = proposed_versions_.find_writes(locks, {});
  if (writes.undecided.empty()) co_return Status();
  if (policy != LockWaitPolicy::kWait) {
    co_return make_error(ErrorCode::kLockNotAvailable,
                         "could not obtain lock on row in relation \"{}\"",
                         table.current->entry.name.name);
  }
  if (statement_.may_read_proposals && !pinned_snapshot_ && !writes.has_discarded_proposal) {
    CO_RETURN_IF_ERROR(dependencies_.add_predecessor(table.base->entry.id));
    co_return Status();
  }
  for (const CommitDecision& decision : writes.undecided)
    CO_RETURN_IF_ERROR(co_await dependencies_.wait_for_decision(decision));
  co_return Status();
}

Task<Result<bool>> RowLocker::acquire_locks(const OpenTable& table, std::vector<LockUse> locks,
                                            LockMode table_mode, LockWaitPolicy policy) {
  if (locks.empty()) co_return false;
  locks.push_back({make_table_target(table), table_mode});
  const std::size_t held_count = locks_.get_row_lock_count();
  const Status status = co_await wait_for_writers(table, locks, policy);
  if (!status) locks_.release_row_locks(held_count);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(locks_.check_validity());
  co_return has_unread_change(table, locks);
}

std::unexpected<Error> RowLocker::report_conflict(const OpenTable& table) {
  statement_.needs_restart = statement_.has_restarted = !pinned_snapshot_;
  return make_concurrent_update_error(table.current->entry.name);
}

Task<Status> RowLocker::lock_keys(TableId table_id, std::span<const KeyLock> keys, bool were_read,
                                  LockWaitPolicy policy,
                                  std::span<const LockTarget> unique_values) {
  const OpenTable& table = write_set_.get_table(table_id);
  // All statements lock in one order, partitions first, so that no two of them deadlock.
  std::vector<LockUse> partition_locks;
  std::vector<LockUse> locks;
  for (const KeyLock& key : keys) {
    if (table.owns_partition(key.partition)) continue;
    if (table.pending_rows.find_row(key) != nullptr) {
      const LockUse lock{make_key_target(table, key.key), key.mode};
      CO_RETURN_IF_ERROR(co_await acquire_lock(locks_, lock, policy));
      continue;
    }
    LockTarget partition = make_partition_target(table, key.partition);
    if (partition_locks.empty() || partition_locks.back().target != partition) {
      const bool is_shared = key.mode <= LockMode::kRowShare;
      partition_locks.push_back(
          {std::move(partition), is_shared ? LockMode::kRowShare : LockMode::kRowExclusive});
    }
    if (has_primary_key(table)) locks.push_back({make_key_target(table, key.key), key.mode});
  }
  locks.insert(locks.begin(), partition_locks.begin(), partition_locks.end());
  for (const LockTarget& value : unique_values)
    locks.push_back({value, LockMode::kAccessExclusive});
  CO_ASSIGN_OR_RETURN(const bool has_changed,
                      co_await acquire_locks(table, std::move(locks), LockMode::kRowShare, policy));
  if (!has_changed || !were_read) co_return Status();

  partition_locks.push_back({make_table_target(table), LockMode::kRowShare});
  partition_locks.push_back(make_key_change_marker(table));
  if (!statement_.has_restarted && !has_unread_change(table, partition_locks))
    statement_.first_keys.emplace(keys.begin(), keys.end());
  co_return report_conflict(table);
}

Task<Status> RowLocker::lock_partitions(TableId table_id, std::span<const std::uint32_t> partitions,
                                        LockMode mode, bool were_read, LockWaitPolicy policy) {
  const OpenTable& table = write_set_.get_table(table_id);
  std::vector<LockUse> locks = list_partition_locks(table, partitions, mode);
  CO_ASSIGN_OR_RETURN(const bool has_changed,
                      co_await acquire_locks(table, std::move(locks), kLayoutChangeMode, policy));
  // The later statements of a REPEATABLE READ transaction would read the partition's new rows.
  if (has_changed && (were_read || pinned_snapshot_)) co_return report_conflict(table);
  co_return Status();
}

Task<Result<bool>> RowLocker::try_lock_partitions(TableId table_id,
                                                  std::span<const std::uint32_t> partitions) {
  const OpenTable& table = write_set_.get_table(table_id);
  const std::size_t held_count = locks_.get_row_lock_count();
  std::vector<LockUse> locks = list_partition_locks(table, partitions, LockMode::kExclusive);
  const Result<bool> has_changed =
      co_await acquire_locks(table, std::move(locks), kLayoutChangeMode, LockWaitPolicy::kFail);
  if (has_changed && !(*has_changed && pinned_snapshot_)) co_return true;
  locks_.release_row_locks(held_count);
  if (has_changed || has_changed.error().code == ErrorCode::kLockNotAvailable) co_return false;
  co_return has_changed;
}

std::vector<LockUse> RowLocker::list_writes(const OpenTable& table) const {
  if (!table.current) return {};
  if (!table.shared) {
    const bool keeps_rows = table.current->version->origin.has_value();
    return {
        {make_table_target(table), keeps_rows ? kLayoutChangeMode : LockMode::kAccessExclusive}};
  }
  std::vector<LockUse> writes;
  for (const auto& [index, content] : table.shared->partitions)
    writes.push_back({make_partition_target(table, index), LockMode::kExclusive});
  const PendingRowList rows = table.pending_rows.list_rows();
  for (const PendingRowSpan part : divide_by_partition(rows))
    writes.push_back({make_partition_target(table, part[0]->partition), LockMode::kRowExclusive});
  // The lock of a removed value is not listed, so it is held until the commit is decided.
  for (const IndexDefinition& index : table.current->version->definition->indexes) {
    if (!index.is_unique()) continue;
    for (const auto& row : rows) {
      if (row->is_deletion()) continue;
      std::optional<LockTarget> value = make_unique_target(*table.current, index, row->values);
      if (value && locks_.holds_lock(*value, LockMode::kAccessExclusive))
        writes.push_back({*std::move(value), LockMode::kAccessExclusive});
    }
  }
  if (!has_primary_key(table)) return writes;
  for (const auto& row : rows) {
    LockUse& write = writes.emplace_back(make_key_target(table, row->key), LockMode::kExclusive);
    if (locks_.holds_lock(write.target, LockMode::kAccessExclusive))
      write.mode = LockMode::kAccessExclusive;
  }
  if (table.shared->has_changed_keys) writes.push_back(make_key_change_marker(table));
  return writes;
}

}  // namespace fenceline
