#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <list>
#include <mutex>

#include "common/event.h"
#include "schema/table_definition.h"
#include "transaction/wait_limits.h"

namespace fenceline {

enum class LockMode : std::uint8_t { kShared, kExclusive };

enum class LockKind : std::uint8_t {
  /// The name of a table or an index. Always exclusive.
  kRelation,
  /// These are shared to make a table depend on the object, and exclusive to drop it.
  kSchema,
  kUser,
};

/// What a lock protects. The object need not exist.
struct LockTarget {
  LockKind kind = LockKind::kRelation;
  /// Only the name of a relation has a schema.
  QualifiedName name;

  friend auto operator<=>(const LockTarget&, const LockTarget&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LockTarget& target) {
    return Hash::combine(std::move(hash), target.kind, target.name);
  }
};

/// Counts a wait of a transaction for another one's "lock" or "commit".
void record_transaction_wait(const std::string& reason);

/// The locks of all transactions, granted in the order of the requests, except that the upgrade of
/// a shared lock comes first. Only writers take them. Thread-safe.
///
/// Invariant: the waits have no cycle, because the request that would close one fails. A waiter
/// awaits only one lock, so those ahead of it in a queue add no blocker beyond the holders.
class LockTable {
 public:
  /// `transaction` may already hold the lock. Errors: kDeadlockDetected; kQueryCanceled;
  /// kLockNotAvailable.
  Task<Status> acquire_lock(TransactionId transaction, const LockTarget& target, LockMode mode,
                            const WaitLimits& limits);
  void release_lock(TransactionId transaction, const LockTarget& target);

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
  void grant_to_waiters(const LockTarget& target);

  std::mutex mutex_;
  absl::flat_hash_map<LockTarget, Lock> locks_;
  absl::flat_hash_map<TransactionId, LockTarget> awaited_targets_;
};

}  // namespace fenceline
