#include "transaction/lock_table.h"

namespace fenceline {
namespace {

constexpr Duration kInterruptionCheckInterval = std::chrono::milliseconds(50);

}  // namespace

bool LockTable::is_waiting_for(TransactionId waiter, TransactionId target) const {
  while (waiter != target) {
    const auto awaited = awaited_names_.find(waiter);
    if (awaited == awaited_names_.end()) return false;
    waiter = locks_.at(awaited->second).holder;
  }
  return true;
}

Task<Status> LockTable::acquire_lock(TransactionId transaction, const QualifiedName& name,
                                     const Interruption& interruption) {
  std::unique_lock guard(mutex_);
  const auto [lock, is_free] = locks_.try_emplace(name, Lock{transaction});
  if (is_free) co_return Status();
  if (is_waiting_for(lock->second.holder, transaction)) {
    co_return make_error(ErrorCode::kDeadlockDetected,
                         "deadlock detected while locking \"{}\"; retry the transaction",
                         name.name);
  }
  Waiter waiter{transaction};
  lock->second.waiters.push_back(&waiter);
  awaited_names_.emplace(transaction, name);
  while (true) {
    guard.unlock();
    co_await waiter.granted.wait(make_deadline(kInterruptionCheckInterval));
    guard.lock();
    if (waiter.granted.is_set()) co_return Status();
    if (Status status = interruption.check(); !status) {
      locks_.at(name).waiters.remove(&waiter);
      awaited_names_.erase(transaction);
      co_return status;
    }
  }
}

void LockTable::release_lock(const QualifiedName& name) {
  const std::scoped_lock guard(mutex_);
  Lock& lock = locks_.at(name);
  if (lock.waiters.empty()) return void(locks_.erase(name));
  Waiter& waiter = *lock.waiters.front();
  lock.waiters.pop_front();
  lock.holder = waiter.transaction;
  awaited_names_.erase(waiter.transaction);
  waiter.granted.set();
}

}  // namespace fenceline
