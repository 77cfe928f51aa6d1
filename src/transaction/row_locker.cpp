#include "transaction/row_locker.h"

#include <algorithm>
#include <map>

namespace fenceline {
namespace {

/// After this many restarts, a statement stops relying on chance.
constexpr std::size_t kMaxPlainRestartCount = 3;
/// The mode in which `exclude_writers` locks an exclusion target. No other row lock has it.
constexpr LockMode kExclusionMode = LockMode::kShareRowExclusive;

std::unexpected<Error> make_busy_row_error(const OpenTable& table) {
  return make_error(ErrorCode::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                    table.current->entry.name.name);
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

LockTarget make_row_change_target(const OpenTable& table, EncodedKey key) {
  return {LockKind::kRowChange, table.current->entry.name, std::move(key)};
}

/// Stands for all rows of a partition. If it equals that of a key, a statement waits needlessly.
LockTarget make_partition_change_target(const OpenTable& table, std::size_t index) {
  return make_row_change_target(table, "partition " + make_partition_target(table, index).element);
}

/// Each transaction awaits this lock before its first lock in `partition`.
LockTarget make_exclusion_target(const LockTarget& partition) {
  return {LockKind::kExclusion, partition.name, partition.element};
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

void RowLocker::begin_statement(bool may_read_proposals, std::function<void()> discard_effects) {
  const std::size_t lock_count = locks_.get_row_lock_count();
  statement_ = {may_read_proposals, std::move(discard_effects), lock_count, lock_count};
}

bool RowLocker::take_restart() {
  if (!std::exchange(statement_.needs_restart, false)) return false;
  ++statement_.restart_count;
  statement_.has_changed_awaited_row = false;
  statement_.inherited_lock_count = locks_.get_row_lock_count();
  statement_.requested_locks.clear();
  return true;
}

void RowLocker::release_inherited_locks(
    absl::FunctionRef<bool(const LockTarget&, LockMode)> is_released) {
  statement_.inherited_lock_count -= locks_.release_row_locks_if(
      statement_.initial_lock_count, statement_.inherited_lock_count, is_released);
}

void RowLocker::release_unrequested_locks() {
  release_inherited_locks([&](const LockTarget& target, LockMode mode) {
    return !statement_.requested_locks.contains({target, mode});
  });
}

Task<Status> RowLocker::exclude_writers() {
  if (statement_.restart_count < kMaxPlainRestartCount) co_return Status();
  for (const LockTarget& exclusion : statement_.exclusion_targets) {
    Status status = co_await locks_.acquire_lock(exclusion, kExclusionMode, LockWaitPolicy::kFail);
    if (!status) {
      release_inherited_locks([&](const LockTarget& target, LockMode mode) {
        return mode != kExclusionMode || target > exclusion;
      });
      statement_.found_rows.reset();
      status = co_await locks_.acquire_lock(exclusion, kExclusionMode);
    }
    statement_.inherited_lock_count = locks_.get_row_lock_count();
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

bool RowLocker::is_excluding_writers() const {
  return std::ranges::any_of(statement_.exclusion_targets, [&](const LockTarget& exclusion) {
    return locks_.holds_lock(exclusion, kExclusionMode);
  });
}

Task<Status> RowLocker::wait_for_admission(const LockUse& lock) {
  if (lock.target.kind != LockKind::kPartition) co_return Status();
  constexpr std::array kPartitionModes{LockMode::kRowShare, LockMode::kRowExclusive,
                                       LockMode::kShared, LockMode::kExclusive};
  const auto is_held = [&](LockMode mode) { return locks_.holds_lock(lock.target, mode); };
  if (std::ranges::any_of(kPartitionModes, is_held)) co_return Status();
  LockUse admission{make_exclusion_target(lock.target), LockMode::kRowExclusive};
  if (locks_.holds_lock(admission.target, kExclusionMode)) co_return Status();
  co_return co_await wait_for_holders(std::move(admission));
}

Task<Result<bool>> RowLocker::acquire_lock_during_exclusion(const LockUse& lock) {
  release_inherited_locks([&](const LockTarget& target, LockMode mode) {
    return mode != kExclusionMode && !statement_.requested_locks.contains({target, mode});
  });
  const Status status =
      co_await locks_.acquire_lock_within(lock.target, lock.mode, statement_.exclusion_timeout);
  if (status) co_return true;
  if (status.error().code == ErrorCode::kQueryCanceled) co_return std::unexpected(status.error());
  statement_.exclusion_timeout *= 2;
  co_return false;
}

void RowLocker::admit_writers() {
  if (statement_.restart_count < kMaxPlainRestartCount) return;
  release_inherited_locks([](const LockTarget&, LockMode mode) { return mode == kExclusionMode; });
}

ReadPosition RowLocker::get_read_position(const OpenTable& table) const {
  return pinned_snapshot_ ? ReadPosition{pinned_snapshot_->get_lsn()} : table.shared->position;
}

auto RowLocker::find_unread_change(const OpenTable& table, std::span<const LockUse> locks) const
    -> UnreadChange {
  const TableId id = table.base->entry.id;
  const ReadPosition position = get_read_position(table);
  const ConflictingWrites writes = proposed_versions_.find_writes(locks, position);
  if (writes.has_unread_change) return UnreadChange::kCertain;
  if (position.lsn >= std::max(writes.forgotten_lsn, locks_.get_unordered_lsn()))
    return UnreadChange::kNone;
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* read = pinned_snapshot_ ? pinned_snapshot_->find_table(id) : &table.base->entry;
  const TableEntry* newest = snapshot->find_table(id);
  const bool is_same = read != nullptr && newest != nullptr && read->version == newest->version;
  return is_same ? UnreadChange::kNone : UnreadChange::kPossible;
}

std::vector<LockUse> RowLocker::select_new_locks(std::span<const LockUse> locks) const {
  auto acquired = locks_.list_row_locks(statement_.inherited_lock_count);
  std::ranges::sort(acquired);
  std::vector<LockUse> new_locks;
  for (const LockUse& lock : locks) {
    if (std::ranges::binary_search(acquired, std::pair(lock.target, lock.mode)))
      new_locks.push_back(lock);
  }
  return new_locks;
}

Task<Status> RowLocker::acquire_lock(const LockUse& lock, LockWaitPolicy policy) {
  CO_RETURN_IF_ERROR(co_await wait_for_admission(lock));
  if (statement_.inherited_lock_count > statement_.initial_lock_count) {
    statement_.requested_locks.emplace(lock.target, lock.mode);
    const Status status =
        co_await locks_.acquire_lock(lock.target, lock.mode, LockWaitPolicy::kFail);
    if (status || policy != LockWaitPolicy::kWait) co_return status;
    if (is_excluding_writers()) {
      CO_ASSIGN_OR_RETURN(const bool is_acquired, co_await acquire_lock_during_exclusion(lock));
      if (is_acquired) co_return Status();
    }
    release_unrequested_locks();
  }
  co_return co_await locks_.acquire_lock(lock.target, lock.mode, policy);
}

Task<Status> RowLocker::wait_for_holders(LockUse lock) {
  if (locks_.is_available(lock.target, lock.mode)) co_return Status();
  release_unrequested_locks();
  const std::size_t held_count = locks_.get_row_lock_count();
  const Status status = co_await locks_.acquire_lock(std::move(lock.target), lock.mode);
  locks_.release_row_locks(held_count);
  co_return status;
}

Task<Status> RowLocker::wait_for_proposals(const OpenTable& table, std::span<const LockUse> locks,
                                           LockWaitPolicy policy) {
  const ConflictingWrites writes = proposed_versions_.find_writes(locks, get_read_position(table));
  if (writes.undecided.empty()) co_return Status();
  if (policy != LockWaitPolicy::kWait) co_return make_busy_row_error(table);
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
  // A wait can release inherited locks.
  const std::size_t own_count = locks_.get_row_lock_count() - statement_.inherited_lock_count;
  Status status;
  for (auto lock = locks.begin(); status && lock != locks.end(); ++lock)
    status = co_await acquire_lock(*lock, policy);
  // The transaction has locked the table before.
  locks.push_back({make_table_target(table), table_mode});
  if (status) status = co_await wait_for_proposals(table, locks, policy);
  if (status) {
    CO_RETURN_IF_ERROR(locks_.check_validity());
    UnreadChange change = find_unread_change(table, locks);
    // Nobody has written under a lock that is older than the position of this run.
    if (change == UnreadChange::kPossible && !pinned_snapshot_)
      change = find_unread_change(table, select_new_locks(locks));
    const bool skips_changes = policy == LockWaitPolicy::kSkip && statement_.restart_count > 0;
    if (change != UnreadChange::kCertain || !skips_changes) co_return change != UnreadChange::kNone;
    status = make_busy_row_error(table);
  }
  locks_.release_row_locks(statement_.inherited_lock_count + own_count);
  co_return std::unexpected(std::move(status).error());
}

std::unexpected<Error> RowLocker::report_conflict(const OpenTable& table,
                                                  std::span<const LockUse> partition_locks) {
  for (const LockUse& lock : partition_locks)
    statement_.exclusion_targets.insert(make_exclusion_target(lock.target));
  statement_.needs_restart = !pinned_snapshot_;
  statement_.found_rows.reset();
  return make_concurrent_update_error(table.current->entry.name);
}

Task<Status> RowLocker::lock_keys(TableId table_id, std::span<const KeyLock> keys, bool were_read,
                                  LockWaitPolicy policy,
                                  std::span<const LockTarget> unique_values) {
  const OpenTable& table = write_set_.get_table(table_id);
  std::map<std::uint32_t, LockMode> partition_modes;
  std::vector<LockUse> locks;
  for (const KeyLock& key : keys) {
    if (table.owns_partition(key.partition)) continue;
    if (table.pending_rows.find_row(key) != nullptr) {
      const LockUse lock{make_key_target(table, key.key), key.mode};
      CO_RETURN_IF_ERROR(co_await acquire_lock(lock, policy));
      continue;
    }
    LockMode& mode = partition_modes.try_emplace(key.partition, LockMode::kRowShare).first->second;
    if (key.mode > LockMode::kRowShare) mode = LockMode::kRowExclusive;
    if (has_primary_key(table)) locks.push_back({make_key_target(table, key.key), key.mode});
  }
  // All statements lock partitions first and in one order, so that no two of them deadlock there.
  std::vector<LockUse> partition_locks;
  for (const auto& [index, mode] : partition_modes)
    partition_locks.push_back({make_partition_target(table, index), mode});
  locks.insert(locks.begin(), partition_locks.begin(), partition_locks.end());
  for (const LockTarget& value : unique_values)
    locks.push_back({value, LockMode::kAccessExclusive});
  CO_ASSIGN_OR_RETURN(const bool has_changed,
                      co_await acquire_locks(table, std::move(locks), LockMode::kRowShare, policy));
  if (!has_changed || !were_read) {
    for (const KeyLock& key : keys) {
      if (key.use != KeyUse::kChangedRow) continue;
      const LockUse lock{make_row_change_target(table, key.key), LockMode::kRowExclusive};
      CO_RETURN_IF_ERROR(co_await acquire_lock(lock, policy));
    }
    co_return Status();
  }

  const std::unexpected<Error> conflict = report_conflict(table, partition_locks);
  // A write of a whole partition or table does not record whether it has changed keys.
  partition_locks.push_back({make_table_target(table), LockMode::kRowShare});
  partition_locks.push_back(make_key_change_marker(table));
  if (find_unread_change(table, partition_locks) != UnreadChange::kNone) co_return conflict;
  std::vector<RowKey>& found_rows = statement_.found_rows.emplace();
  for (const KeyLock& key : keys) {
    if (key.use != KeyUse::kNewRow) found_rows.push_back(key);
  }
  co_return conflict;
}

Task<Status> RowLocker::mark_changed_partition(TableId table_id, std::uint32_t partition) {
  const OpenTable& table = write_set_.get_table(table_id);
  if (!table.shared) co_return Status();
  const LockUse lock{make_partition_change_target(table, partition), LockMode::kRowExclusive};
  co_return co_await acquire_lock(lock, LockWaitPolicy::kWait);
}

bool RowLocker::may_have_row_writers(TableId table_id, std::uint32_t partition) const {
  const OpenTable& table = write_set_.get_table(table_id);
  if (statement_.restart_count >= kMaxPlainRestartCount || table.owns_partition(partition))
    return false;
  const std::array<LockUse, 2> locks{{{make_partition_target(table, partition), LockMode::kShared},
                                      {make_table_target(table), LockMode::kRowShare}}};
  // A writer is in the history before it releases its lock.
  return !locks_.is_available(locks[0].target, locks[0].mode) ||
         find_unread_change(table, locks) != UnreadChange::kNone;
}

Task<Status> RowLocker::wait_for_row_writers(TableId table_id, std::span<const RowKey> keys) {
  if (statement_.restart_count >= kMaxPlainRestartCount) co_return Status();
  const OpenTable& table = write_set_.get_table(table_id);
  std::set<std::uint32_t> partitions;
  // The writes that conflict with these locks count as changes.
  std::vector<LockUse> locks;
  const LockMode key_mode = pinned_snapshot_ ? LockMode::kRowShare : LockMode::kAccessShare;
  for (const RowKey& key : keys) {
    if (table.owns_partition(key.partition) || table.pending_rows.find_row(key) != nullptr)
      continue;
    if (partitions.insert(key.partition).second) {
      locks.push_back({make_partition_target(table, key.partition), LockMode::kRowShare});
      const LockUse lock{make_partition_change_target(table, key.partition), LockMode::kShared};
      CO_RETURN_IF_ERROR(co_await wait_for_holders(lock));
    }
    if (!has_primary_key(table)) continue;
    const LockUse change_lock{make_row_change_target(table, key.key), LockMode::kShared};
    CO_RETURN_IF_ERROR(co_await wait_for_holders(change_lock));
    locks.push_back({make_key_target(table, key.key), key_mode});
  }
  if (locks.empty()) co_return Status();
  locks.push_back({make_table_target(table), LockMode::kRowShare});
  CO_RETURN_IF_ERROR(co_await wait_for_proposals(table, locks, LockWaitPolicy::kWait));
  CO_RETURN_IF_ERROR(locks_.check_validity());
  statement_.has_changed_awaited_row |= find_unread_change(table, locks) != UnreadChange::kNone;
  co_return Status();
}

Status RowLocker::check_awaited_rows(TableId table) {
  if (!statement_.has_changed_awaited_row) return {};
  return report_conflict(write_set_.get_table(table), {});
}

Task<Status> RowLocker::lock_partitions(TableId table_id, std::span<const std::uint32_t> partitions,
                                        LockMode mode, bool were_read, LockWaitPolicy policy) {
  const OpenTable& table = write_set_.get_table(table_id);
  const std::vector<LockUse> locks = list_partition_locks(table, partitions, mode);
  CO_ASSIGN_OR_RETURN(const bool has_changed,
                      co_await acquire_locks(table, locks, kLayoutChangeMode, policy));
  // The later statements of a REPEATABLE READ transaction would read the partition's new rows.
  if (has_changed && (were_read || pinned_snapshot_)) co_return report_conflict(table, locks);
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
