#pragma once

#include <atomic>

#include "common/clock.h"
#include "common/result.h"

namespace fenceline {

/// Tells a running statement that it must end. Thread-safe.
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

  std::atomic<bool> is_canceled = false;
  std::atomic<Deadline> deadline = kNoDeadline;
};

}  // namespace fenceline
