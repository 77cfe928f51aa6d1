#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "common/memory_account.h"
#include "transaction/lock_table.h"
#include "transaction/lock_validator.h"

namespace fenceline {

/// The locks that one transaction holds.
class LockSet {
 public:
  /// `begin_lsn` is the position of the catalog when the transaction of `owner` began. The key
  /// locks count towards the budget of `user`, which may be null.
  LockSet(LockTable& table, const LockValidator& validator, LockOwner owner, Lsn begin_lsn,
          const WaitLimits& limits, UserMemory* user = nullptr)
      : table_(table),
        validator_(validator),
        lifetime_(validator, owner.transaction.epoch, begin_lsn),
        owner_{owner.transaction, owner.process_id, &lifetime_},
        limits_(limits),
        user_(user) {}
  LockSet(const LockSet&) = delete;
  LockSet& operator=(const LockSet&) = delete;
  ~LockSet() { release_all_locks(); }

  /// No other statement waits for the memory of the current one during a wait.
  /// Errors: those of `LockTable::acquire_lock`.
  Task<Status> acquire_lock(LockTarget target, LockMode mode,
                            LockWaitPolicy policy = LockWaitPolicy::kWait);
  /// Like `acquire_lock` for a row lock, with `timeout` in place of a longer lock_timeout.
  Task<Status> acquire_lock_within(LockTarget target, LockMode mode, Duration timeout);
  bool holds_lock(const LockTarget& target, LockMode mode) const;
  /// Whether `acquire_lock` would not wait.
  bool is_available(const LockTarget& target, LockMode mode) const {
    return table_.is_available(owner_, target, mode);
  }

  LockOwner get_owner() const { return owner_; }
  /// See `LockValidator`.
  Lsn get_unordered_lsn() const { return validator_.get_unordered_lsn(); }
  /// Thread-safe. Errors: as for `LockValidator::check_locks`.
  [[nodiscard]] Status check_validity() const { return lifetime_.check_validity(); }
  /// See `LockLifetime`.
  void begin_commit() { lifetime_.begin_commit(); }

  /// Has no effect unless the transaction holds `target`. A kKey takes its kRowChange along.
  void release_lock(const LockTarget& target);
  void release_all_locks();

  /// The memory of the locks of keys. `acquire_lock` counts it, but never refuses it.
  std::size_t get_key_lock_size() const { return key_lock_size_; }
  /// If this is false, a statement must lock partitions instead of `key_count` further keys.
  bool has_memory_for_keys(std::size_t key_count) const;

  std::size_t get_row_lock_count() const { return row_locks_.size(); }
  /// Releases the locks of partitions and keys that followed the first `kept_count`.
  void release_row_locks(std::size_t kept_count);
  /// Releases those with indexes from `first` to before `end` that satisfy `is_released`, and
  /// returns their number. No savepoint may follow `first`.
  std::size_t release_row_locks_if(
      std::size_t first, std::size_t end,
      absl::FunctionRef<bool(const LockTarget&, LockMode)> is_released);
  /// Returns those that followed the first `skipped_count`.
  std::vector<std::pair<LockTarget, LockMode>> list_row_locks(std::size_t skipped_count) const;

 private:
  using ModeMap = std::map<LockTarget, LockModeSet>;

  void add_lock(LockTarget target, LockMode mode);
  void set_key_lock_size(std::size_t size);
  void release_modes(ModeMap::value_type& lock, LockModeSet modes);
  void release_row_lock(ModeMap::iterator lock, LockMode mode);

  LockTable& table_;
  const LockValidator& validator_;
  LockLifetime lifetime_;
  const LockOwner owner_;
  const WaitLimits& limits_;
  UserMemory* const user_;
  ModeMap modes_;
  /// Of partitions and keys, in the order of their acquisition.
  std::vector<std::pair<ModeMap::iterator, LockMode>> row_locks_;
  std::size_t key_lock_size_ = 0;
  /// Absent until `key_lock_size_` reaches its granularity.
  std::optional<MemoryReservation> key_lock_memory_;
};

}  // namespace fenceline
