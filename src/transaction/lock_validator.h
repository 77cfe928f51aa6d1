#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "log/log_state.h"

namespace fenceline {

/// Detects the commits that `LockTable` cannot order: those of a later epoch, and one that appears
/// after its transaction has reported an unknown outcome and released its locks. Thread-safe.
class LockValidator {
 public:
  /// Must be called for each slot before its commits are visible in the `Catalog`.
  void observe_slot(const LogState& state, std::span<const Commit> commits);
  /// Marks the commits of the slot in flight, which is the next one if it is written, as late.
  void record_unknown_outcome() { is_next_slot_late_ = true; }

  /// The epoch of the last observed slot.
  Epoch get_log_epoch() const { return log_epoch_; }

  /// For a transaction of `epoch` that began at `begin_lsn`. After a success, its locks have
  /// ordered it with every commit of the snapshots that were taken before the call.
  /// Errors: kSerializationFailure.
  [[nodiscard]] Status check_locks(Epoch epoch, Lsn begin_lsn) const;

  /// The last position whose commit this server's locks may not have ordered.
  Lsn get_unordered_lsn() const { return std::max<Lsn>(takeover_lsn_, late_commit_lsn_); }

 private:
  std::atomic<Epoch> log_epoch_;
  std::atomic<Lsn> takeover_lsn_;
  std::atomic<Lsn> late_commit_lsn_;
  std::atomic<bool> is_next_slot_late_ = false;
};

}  // namespace fenceline
