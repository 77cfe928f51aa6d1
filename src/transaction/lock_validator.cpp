#include "transaction/lock_validator.h"

namespace fenceline {

void LockValidator::observe_slot(const LogState& state, std::span<const Commit> commits) {
  if (log_epoch_.exchange(state.get_epoch()) != state.get_epoch()) takeover_lsn_ = state.lsn;
  if (is_next_slot_late_.exchange(false) && !commits.empty()) late_commit_lsn_ = state.lsn;
}

Status LockValidator::check_locks(Epoch epoch, Lsn begin_lsn) const {
  if (const Epoch log_epoch = log_epoch_; epoch < log_epoch) {
    return make_error(ErrorCode::kSerializationFailure,
                      "the transaction lost its locks when the primary of epoch={} took over; "
                      "retry it",
                      log_epoch);
  }
  if (const Lsn late_commit_lsn = late_commit_lsn_; begin_lsn < late_commit_lsn) {
    return make_error(ErrorCode::kSerializationFailure,
                      "a concurrent commit with an unknown outcome appeared at lsn={}; retry the "
                      "transaction",
                      late_commit_lsn);
  }
  return {};
}

}  // namespace fenceline
