#include "transaction/lock_set.h"

#include <ranges>
#include <utility>

#include "common/inactive_memory_scope.h"
#include "transaction/row_buffer.h"

namespace fenceline {
namespace {

/// An estimate for the entries of one lock in its `LockSet` and in the `LockTable`.
constexpr std::size_t kKeyLockOverhead = 352;

std::size_t measure_key_lock(const LockTarget& target) {
  if (target.kind != LockKind::kKey && target.kind != LockKind::kRowChange) return 0;
  return kKeyLockOverhead +
         2 * (target.name.schema.size() + target.name.name.size() + target.element.size());
}

}  // namespace

Task<Status> LockSet::acquire_lock(LockTarget target, LockMode mode, LockWaitPolicy policy) {
  if (holds_lock(target, mode)) co_return Status();
  if (Status status = table_.try_acquire_lock(owner_, target, mode); !status) {
    const bool is_yielding = policy == LockWaitPolicy::kYield;
    if (policy != LockWaitPolicy::kWait && !is_yielding) co_return status;
    const InactiveMemoryScope scope(MemoryAccountScope::get_current_account());
    CO_RETURN_IF_ERROR(co_await table_.acquire_lock(owner_, target, mode, limits_, is_yielding));
  }
  add_lock(std::move(target), mode);
  co_return Status();
}

Task<Status> LockSet::acquire_lock_within(LockTarget target, LockMode mode, Duration timeout) {
  if (holds_lock(target, mode)) co_return Status();
  WaitLimits limits = limits_;
  if (limits.lock_timeout == Duration::zero() || timeout < limits.lock_timeout)
    limits.lock_timeout = timeout;
  const InactiveMemoryScope scope(MemoryAccountScope::get_current_account());
  CO_RETURN_IF_ERROR(co_await table_.acquire_lock(owner_, target, mode, limits));
  add_lock(std::move(target), mode);
  co_return Status();
}

void LockSet::add_lock(LockTarget target, LockMode mode) {
  const bool is_row_lock = target.kind == LockKind::kPartition || target.kind == LockKind::kKey ||
                           target.kind == LockKind::kRowChange ||
                           target.kind == LockKind::kExclusion;
  const auto [lock, is_new] = modes_.try_emplace(std::move(target));
  if (is_new) set_key_lock_size(key_lock_size_ + measure_key_lock(lock->first));
  lock->second |= make_mode_set(mode);
  if (is_row_lock) row_locks_.emplace_back(lock, mode);
}

void LockSet::set_key_lock_size(std::size_t size) {
  key_lock_size_ = size;
  if (!key_lock_memory_ && user_ != nullptr && size >= MemoryReservation::kGranularity) {
    key_lock_memory_.emplace("row locks", MemoryPriority::kOverdraft)
        .set_account(std::make_shared<MemoryAccount>(*user_, MemoryAccount::Kind::kSession));
  }
  if (key_lock_memory_) std::ignore = key_lock_memory_->resize(size);
}

bool LockSet::has_memory_for_keys(std::size_t key_count) const {
  const std::size_t added_size = key_count * kKeyLockOverhead;
  const std::size_t size = key_lock_size_ + added_size;
  return size <= MemoryReservation::kMaxSmallSize ||
         (size <= get_write_memory_size() / 2 &&
          get_reserved_memory() + added_size <= get_memory_limit(MemoryPriority::kOptional));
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
  if (target.kind == LockKind::kKey)
    release_lock({LockKind::kRowChange, target.name, target.element});
}

void LockSet::release_all_locks() {
  row_locks_.clear();
  for (auto& lock : std::exchange(modes_, {})) release_modes(lock, lock.second);
  set_key_lock_size(0);
}

void LockSet::release_row_lock(ModeMap::iterator lock, LockMode mode) {
  release_modes(*lock, make_mode_set(mode));
  if (lock->second != 0) return;
  set_key_lock_size(key_lock_size_ - measure_key_lock(lock->first));
  modes_.erase(lock);
}

void LockSet::release_row_locks(std::size_t kept_count) {
  for (; row_locks_.size() > kept_count; row_locks_.pop_back())
    release_row_lock(row_locks_.back().first, row_locks_.back().second);
}

std::size_t LockSet::release_row_locks_if(
    std::size_t first, std::size_t end,
    absl::FunctionRef<bool(const LockTarget&, LockMode)> is_released) {
  std::size_t kept_count = first;
  for (std::size_t index = first; index < row_locks_.size(); ++index) {
    const auto [lock, mode] = row_locks_[index];
    if (index < end && is_released(lock->first, mode)) {
      release_row_lock(lock, mode);
    } else {
      row_locks_[kept_count++] = {lock, mode};
    }
  }
  const std::size_t released_count = row_locks_.size() - kept_count;
  row_locks_.resize(row_locks_.size() - released_count);
  return released_count;
}

std::vector<std::pair<LockTarget, LockMode>> LockSet::list_row_locks(
    std::size_t skipped_count) const {
  std::vector<std::pair<LockTarget, LockMode>> locks;
  for (const auto& [lock, mode] : row_locks_ | std::views::drop(skipped_count))
    locks.emplace_back(lock->first, mode);
  return locks;
}

}  // namespace fenceline
