#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "common/event.h"

namespace fenceline {

/// Tells the task that drives a statement that a suspended part of it can continue. Thread-safe.
class ProgressSignal {
 public:
  /// Returns an event that is set when the next suspension ends.
  std::shared_ptr<Event> get_next_event() {
    const std::scoped_lock lock(mutex_);
    if (!event_) event_ = std::make_shared<Event>();
    return event_;
  }

  bool has_suspension() const { return suspension_count_ > 0; }

  void begin_suspension() { ++suspension_count_; }

  void end_suspension() {
    --suspension_count_;
    const std::scoped_lock lock(mutex_);
    if (event_) std::exchange(event_, nullptr)->set();
  }

 private:
  std::atomic<int> suspension_count_ = 0;
  std::mutex mutex_;
  std::shared_ptr<Event> event_;
};

}  // namespace fenceline
