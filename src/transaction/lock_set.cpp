#include "transaction/lock_set.h"

#include <utility>

namespace fenceline {

Task<Status> LockSet::acquire_lock(LockTarget target, LockMode mode, LockWaitPolicy policy) {
  if (holds_lock(target, mode)) co_return Status();
  if (policy == LockWaitPolicy::kWait) {
    CO_RETURN_IF_ERROR(co_await table_.acquire_lock(owner_, target, mode, limits_));
  } else {
    CO_RETURN_IF_ERROR(table_.try_acquire_lock(owner_, target, mode));
  }
  const bool is_row_lock = target.kind == LockKind::kPartition || target.kind == LockKind::kKey;
  const auto lock = modes_.try_emplace(std::move(target)).first;
  lock->second |= make_mode_set(mode);
  if (is_row_lock) row_locks_.emplace_back(lock, mode);
  co_return Status();
}

bool LockSet::holds_lock(const LockTarget& target, LockMode mode) const {
  const auto held = modes_.find(target);
  return held != modes_.end() && (held->second & make_mode_set(mode)) != 0;
}

void LockSet::release_modes(ModeMap::value_type& lock, LockModeSet modes) {
  if (modes == 0) return;
  table_.release_lock(owner_, lock.first, modes);
  lock.second ^= modes;
}

void LockSet::release_lock(const LockTarget& target) {
  // The entry stays, because `row_locks_` may refer to it.
  if (const auto lock = modes_.find(target); lock != modes_.end())
    release_modes(*lock, lock->second);
}

void LockSet::release_all_locks() {
  row_locks_.clear();
  for (auto& lock : std::exchange(modes_, {})) release_modes(lock, lock.second);
}

void LockSet::release_row_locks(std::size_t kept_count) {
  for (; row_locks_.size() > kept_count; row_locks_.pop_back()) {
    const auto [lock, mode] = row_locks_.back();
    release_modes(*lock, make_mode_set(mode));
    if (lock->second == 0) modes_.erase(lock);
  }
}

}  // namespace fenceline
