#pragma once

#include <chrono>
#include <memory>

#include "common/interruption.h"
#include "common/server_time.h"

namespace fenceline {

/// The start time, the deadline and the cancellation of the statement in progress.
class StatementActivity {
 public:
  /// The statements' reads are made for `user`.
  explicit StatementActivity(UserId user) {
    interruption_->user = user;
    interruption_->account = std::make_shared<ReadAccount>();
  }

  /// A zero `timeout` is disabled. A cancel request that arrived in an idle period is discarded.
  void start(std::chrono::milliseconds timeout) {
    start_time_ = get_server_time();
    const Deadline deadline = timeout.count() == 0 ? kNoDeadline : make_deadline(timeout);
    interruption_->deadline.store(deadline, std::memory_order_relaxed);
    if (!is_active_) interruption_->is_canceled.store(false, std::memory_order_relaxed);
    is_active_ = true;
  }

  /// Begins an idle period. An open cursor that computes ahead does not time out in it.
  void finish() {
    interruption_->deadline.store(kNoDeadline, std::memory_order_relaxed);
    is_active_ = false;
  }

  bool is_active() const { return is_active_; }
  absl::Time get_start_time() const { return start_time_; }
  /// Thread-safe.
  const std::shared_ptr<Interruption>& get_interruption() const { return interruption_; }

 private:
  const std::shared_ptr<Interruption> interruption_ = std::make_shared<Interruption>();
  absl::Time start_time_;
  bool is_active_ = false;
};

}  // namespace fenceline
