#pragma once

#include "common/interruption.h"

namespace fenceline {

/// What ends a transaction's wait for the lock or the commit of another one.
struct WaitLimits {
  /// The deadline of a wait that starts now, which then fails with kLockNotAvailable.
  Deadline make_lock_deadline() const {
    return lock_timeout == Duration::zero() ? kNoDeadline : make_deadline(lock_timeout);
  }

  const Interruption& interruption;
  /// Zero disables it.
  Duration lock_timeout{};
};

}  // namespace fenceline
