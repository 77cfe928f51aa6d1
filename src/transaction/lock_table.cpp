#include "transaction/lock_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "common/assertion.h"
#include "common/interruptible_wait.h"
#include "common/metrics.h"

namespace fenceline {

void record_transaction_wait(const std::string& reason) {
  get_counter("fenceline_transaction_waits_total",
              "Waits for the lock or the commit of another transaction", {{"reason", reason}})
      .Increment();
}

bool LockTable::Lock::try_grant(const Waiter& waiter) {
  const bool is_holder = std::ranges::contains(holders, waiter.transaction);
  const LockMode new_mode = holders.empty() ? waiter.mode : std::max(mode, waiter.mode);
  if (new_mode == LockMode::kExclusive && holders.size() > (is_holder ? 1 : 0)) return false;
  mode = new_mode;
  if (!is_holder) holders.push_back(waiter.transaction);
  return true;
}

bool LockTable::would_deadlock(TransactionId transaction, const Lock& lock) const {
  std::vector<TransactionId> blockers(lock.holders.begin(), lock.holders.end());
  std::erase(blockers, transaction);
  absl::flat_hash_set<LockTarget> visited_targets;
  for (std::size_t index = 0; index < blockers.size(); ++index) {
    if (blockers[index] == transaction) return true;
    const auto awaited = awaited_targets_.find(blockers[index]);
    if (awaited == awaited_targets_.end() || !visited_targets.insert(awaited->second).second)
      continue;
    std::ranges::copy(locks_.at(awaited->second).holders, std::back_inserter(blockers));
  }
  return false;
}

Task<Status> LockTable::acquire_lock(TransactionId transaction, const LockTarget& target,
                                     LockMode mode, const WaitLimits& limits) {
  std::unique_lock guard(mutex_);
  Lock& lock = locks_[target];
  Waiter waiter{transaction, mode};
  const bool is_holder = std::ranges::contains(lock.holders, transaction);
  if ((is_holder || lock.waiters.empty()) && lock.try_grant(waiter)) co_return Status();
  if (would_deadlock(transaction, lock)) {
    co_return make_error(ErrorCode::kDeadlockDetected,
                         "deadlock detected while locking \"{}\"; retry the transaction",
                         target.name.name);
  }
  lock.waiters.insert(is_holder ? lock.waiters.begin() : lock.waiters.end(), &waiter);
  const bool is_only_wait = awaited_targets_.emplace(transaction, target).second;
  FENCELINE_ASSERT(is_only_wait);
  record_transaction_wait("lock");
  const Deadline deadline = limits.make_lock_deadline();
  while (true) {
    guard.unlock();
    co_await waiter.granted.wait(std::min(deadline, get_next_check_time(limits.interruption)));
    guard.lock();
    if (waiter.granted.is_set()) co_return Status();
    Status status = limits.interruption.check();
    if (status && Clock::now() >= deadline) {
      status = make_error(ErrorCode::kLockNotAvailable,
                          "canceling statement due to lock timeout on \"{}\"", target.name.name);
    }
    if (!status) {
      locks_.at(target).waiters.remove(&waiter);
      awaited_targets_.erase(transaction);
      grant_to_waiters(target);
      co_return status;
    }
  }
}

void LockTable::release_lock(TransactionId transaction, const LockTarget& target) {
  const std::scoped_lock guard(mutex_);
  auto& holders = locks_.at(target).holders;
  const auto* const holder = std::ranges::find(holders, transaction);
  FENCELINE_ASSERT(holder != holders.end());
  holders.erase(holder);
  grant_to_waiters(target);
}

void LockTable::grant_to_waiters(const LockTarget& target) {
  Lock& lock = locks_.at(target);
  while (!lock.waiters.empty() && lock.try_grant(*lock.waiters.front())) {
    Waiter& waiter = *lock.waiters.front();
    lock.waiters.pop_front();
    awaited_targets_.erase(waiter.transaction);
    waiter.granted.set();
  }
  if (lock.holders.empty()) locks_.erase(target);
}

}  // namespace fenceline
