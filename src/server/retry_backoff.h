#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <string_view>

#include "common/clock.h"

namespace fenceline {

/// Delays the retryable errors of a connection that keeps failing. A refusal is immediate, so
/// clients that retry without a pause would otherwise occupy the threads that serve cached queries.
class RetryBackoff {
 public:
  /// Returns how long to delay the error.
  Duration record_retryable_error(TimePoint now) {
    error_count_ = now < last_error_time_ + kMaxRetryInterval ? error_count_ + 1 : 1;
    last_error_time_ = now;
    if (error_count_ <= kImmediateErrorCount) return {};
    const Duration min_delay =
        kMinDelay * (1 << std::min(error_count_ - kImmediateErrorCount - 1, kMaxDoublingCount));
    // Without jitter, the retries of many connections arrive in bursts.
    return min_delay + min_delay * (absl::HashOf(now.time_since_epoch().count()) % 256) / 256;
  }

  /// `tag` is the command tag of a statement that has succeeded.
  void record_completion(std::string_view tag) {
    if (error_count_ > 0 && tag != "BEGIN" && tag != "ROLLBACK" && tag != "SET") error_count_ = 0;
  }

 private:
  static constexpr int kImmediateErrorCount = 2;
  static constexpr Duration kMinDelay = std::chrono::milliseconds(3);
  static constexpr int kMaxDoublingCount = 4;
  static constexpr Duration kMaxRetryInterval = std::chrono::milliseconds(500);

  int error_count_ = 0;
  TimePoint last_error_time_;
};

}  // namespace fenceline
