#include "maintenance/step_locking.h"

namespace fenceline {

Task<Result<std::optional<TableState>>> open_table_for_steps(
    Transaction& transaction, const TableEntry& entry, std::vector<std::string> partition_names) {
  std::vector<LockTarget> targets{{LockKind::kRelation, entry.name}};
  for (std::string& name : partition_names)
    targets.push_back({LockKind::kPartition, entry.name, std::move(name)});
  // It holds no lock while it waits, so no client's transaction deadlocks with it.
  LockSet& locks = transaction.get_locks();
  // Several busy partitions may never be free at the same time.
  bool has_awaited_partition = false;
  for (std::size_t index = 0; index < targets.size();) {
    const LockWaitPolicy policy = index == 0 ? LockWaitPolicy::kWait : LockWaitPolicy::kFail;
    const Status status = co_await locks.acquire_lock(targets[index], kRowChangeLock.mode, policy);
    if (index == 0) CO_RETURN_IF_ERROR(status);
    const bool is_partition = targets[index].kind == LockKind::kPartition;
    if (status || (is_partition && has_awaited_partition)) {
      ++index;
      continue;
    }
    has_awaited_partition |= is_partition;
    locks.release_all_locks();
    std::swap(targets[0], targets[std::exchange(index, 0)]);
  }
  CO_ASSIGN_OR_RETURN(const auto shared,
                      co_await transaction.lock_relation(entry.name, kRowChangeLock));
  if (!shared || shared->entry.id != entry.id || shared->entry.name != entry.name)
    co_return std::nullopt;
  co_return co_await transaction.open_for_commit(entry.id);
}

bool holds_partition_lock(Transaction& transaction, const TableEntry& entry, std::string name) {
  return transaction.get_locks().holds_lock({LockKind::kPartition, entry.name, std::move(name)},
                                            kRowChangeLock.mode);
}

}  // namespace fenceline
