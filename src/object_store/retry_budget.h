#pragma once

#include <algorithm>
#include <mutex>

namespace fenceline {

/// Limits additional attempts to a fifth of all requests, after a burst. Thread-safe.
class RetryBudget {
 public:
  static constexpr int kBurstSize = 200;
  static constexpr int kRequestsPerRetry = 5;

  void record_request() {
    const std::scoped_lock lock(mutex_);
    credit_ = std::min(credit_ + 1, kMaxCredit);
  }

  [[nodiscard]] bool admit_retry() {
    const std::scoped_lock lock(mutex_);
    if (credit_ < kRequestsPerRetry) return false;
    credit_ -= kRequestsPerRetry;
    return true;
  }

 private:
  static constexpr int kMaxCredit = kBurstSize * kRequestsPerRetry;

  std::mutex mutex_;
  int credit_ = kMaxCredit;
};

}  // namespace fenceline
