#pragma once

#include <map>

#include "transaction/lock_table.h"
#include "transaction/lock_validator.h"

namespace fenceline {

/// The locks that one transaction holds.
class LockSet {
 public:
  /// `begin_lsn` is the position of the catalog when the transaction of `owner` began.
  LockSet(LockTable& table, const LockValidator& validator, LockOwner owner, Lsn begin_lsn,
          const WaitLimits& limits)
      : table_(table),
        validator_(validator),
        owner_(owner),
        begin_lsn_(begin_lsn),
        limits_(limits) {}
  LockSet(const LockSet&) = delete;
  LockSet& operator=(const LockSet&) = delete;
  ~LockSet() { release_all_locks(); }

  /// Errors: kDeadlockDetected; kQueryCanceled; kLockNotAvailable.
  Task<Status> acquire_lock(LockTarget target, LockMode mode,
                            LockWaitPolicy policy = LockWaitPolicy::kWait);
  bool holds_lock(const LockTarget& target, LockMode mode) const;

  LockOwner get_owner() const { return owner_; }
  /// See `LockValidator`.
  Lsn get_unordered_lsn() const { return validator_.get_unordered_lsn(); }
  /// Thread-safe. Errors: as for `LockValidator::check_locks`.
  [[nodiscard]] Status check_validity() const {
    return validator_.check_locks(owner_.transaction.epoch, begin_lsn_);
  }

  /// Has no effect unless the transaction holds `target`.
  void release_lock(const LockTarget& target);
  void release_all_locks();

  std::size_t get_row_lock_count() const { return row_locks_.size(); }
  /// Releases the locks of partitions and keys that followed the first `kept_count`.
  void release_row_locks(std::size_t kept_count);

 private:
  using ModeMap = std::map<LockTarget, LockModeSet>;

  void release_modes(ModeMap::value_type& lock, LockModeSet modes);

  LockTable& table_;
  const LockValidator& validator_;
  const LockOwner owner_;
  const Lsn begin_lsn_;
  const WaitLimits& limits_;
  ModeMap modes_;
  /// Of partitions and keys, in the order of their acquisition.
  std::vector<std::pair<ModeMap::iterator, LockMode>> row_locks_;
};

}  // namespace fenceline
