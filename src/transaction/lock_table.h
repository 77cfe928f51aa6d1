#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>

#include "common/event.h"
#include "common/interruption.h"
#include "schema/table_definition.h"

namespace fenceline {

/// Exclusive locks on the names of tables and indexes, granted in the order of the requests. Only
/// writers take them. Thread-safe.
class LockTable {
 public:
  /// Errors: kDeadlockDetected; kQueryCanceled.
  Task<Status> acquire_lock(TransactionId transaction, const QualifiedName& name,
                            const Interruption& interruption);
  void release_lock(const QualifiedName& name);

 private:
  struct Waiter {
    TransactionId transaction;
    Event granted;
  };

  struct Lock {
    TransactionId holder;
    std::list<Waiter*> waiters;
  };

  bool is_waiting_for(TransactionId waiter, TransactionId target) const;

  std::mutex mutex_;
  absl::flat_hash_map<QualifiedName, Lock> locks_;
  absl::flat_hash_map<TransactionId, QualifiedName> awaited_names_;
};

}  // namespace fenceline
