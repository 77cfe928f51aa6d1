#pragma once

#include <atomic>
#include <memory>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/read_account.h"
#include "common/result.h"

namespace fenceline {

/// Tells a running statement that it must end, and names the account of its waits. Thread-safe.
struct Interruption {
  /// Errors: kQueryCanceled.
  [[nodiscard]] Status check() const {
    if (is_canceled) {
      return make_error(ErrorCode::kQueryCanceled, "canceling statement due to user request");
    }
    if (const Deadline end = deadline; end != kNoDeadline && Clock::now() >= end) {
      return make_error(ErrorCode::kQueryCanceled, "canceling statement due to statement timeout");
    }
    return {};
  }

  /// Records a wait that ends now. See `ReadAccount::record_wait`.
  void record_wait(WaitReason reason, TimePoint start_time) const {
    if (account) account->record_wait(reason, start_time, Clock::now());
  }

  std::atomic<bool> is_canceled = false;
  std::atomic<Deadline> deadline = kNoDeadline;
  /// These two are set before the first statement of a session, and for no other work.
  UserId user;
  std::shared_ptr<ReadAccount> account;
};

}  // namespace fenceline
