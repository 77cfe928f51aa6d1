#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <list>
#include <mutex>

#include "common/event.h"
#include "common/interruption.h"
#include "schema/table_definition.h"

namespace fenceline {

enum class LockMode : std::uint8_t { kShared, kExclusive };

/// Counts a wait of a transaction for another one's "lock" or "commit".
void record_transaction_wait(const std::string& reason);

/// Locks on names, granted in the order of the requests, except that the upgrade of a shared lock
/// comes first. Only writers take them. Thread-safe.
class LockTable {
 public:
  /// `transaction` may already hold the lock. Errors: kDeadlockDetected; kQueryCanceled;
  /// kLockNotAvailable if `deadline` expires.
  Task<Status> acquire_lock(TransactionId transaction, const QualifiedName& name, LockMode mode,
                            const Interruption& interruption, Deadline deadline);
  void release_lock(TransactionId transaction, const QualifiedName& name);

 private:
  struct Waiter {
    TransactionId transaction;
    LockMode mode;
    Event granted;
  };

  struct Lock {
    /// Makes `waiter` a holder unless it conflicts with another one.
    bool try_grant(const Waiter& waiter);

    LockMode mode = LockMode::kShared;
    absl::InlinedVector<TransactionId, 1> holders;
    std::list<Waiter*> waiters;
  };

  /// Whether another holder of `lock` waits, directly or indirectly, for `transaction`.
  bool would_deadlock(TransactionId transaction, const Lock& lock) const;
  void grant_to_waiters(const QualifiedName& name);

  std::mutex mutex_;
  absl::flat_hash_map<QualifiedName, Lock> locks_;
  absl::flat_hash_map<TransactionId, QualifiedName> awaited_names_;
};

}  // namespace fenceline
