#pragma once

#include <map>

#include "transaction/lock_table.h"
#include "transaction/lock_validator.h"

namespace fenceline {

/// The locks that one transaction holds. A rollback to a savepoint releases none of them.
class LockSet {
 public:
  /// `begin_lsn` is the position of the catalog when `transaction` began.
  LockSet(LockTable& table, const LockValidator& validator, TransactionId transaction,
          Lsn begin_lsn, const WaitLimits& limits)
      : table_(table),
        validator_(validator),
        transaction_(transaction),
        begin_lsn_(begin_lsn),
        limits_(limits) {}
  LockSet(const LockSet&) = delete;
  LockSet& operator=(const LockSet&) = delete;
  ~LockSet() { release_all_locks(); }

  /// Errors: kDeadlockDetected; kQueryCanceled; kLockNotAvailable.
  Task<Status> acquire_lock(LockTarget target, LockMode mode);
  /// Whether the transaction holds `target` in `mode` or a stronger one.
  bool holds_lock(const LockTarget& target, LockMode mode) const;

  /// Errors: as for `LockValidator::check_locks`.
  [[nodiscard]] Status check_validity() const {
    return validator_.check_locks(transaction_.epoch, begin_lsn_);
  }

  /// Has no effect unless the transaction holds `target`.
  void release_lock(const LockTarget& target);
  void release_all_locks();

 private:
  LockTable& table_;
  const LockValidator& validator_;
  const TransactionId transaction_;
  const Lsn begin_lsn_;
  const WaitLimits& limits_;
  std::map<LockTarget, LockMode> modes_;
};

}  // namespace fenceline
