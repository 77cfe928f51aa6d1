#pragma once

#include <memory>
#include <mutex>

#include "common/event.h"

namespace fenceline {

/// Tells the coroutine that drives a statement that the statement's state has changed. Thread-safe.
class ProgressSignal {
 public:
  /// Returns an event that the next `notify_driver` sets.
  std::shared_ptr<Event> get_next_event() {
    const std::scoped_lock lock(mutex_);
    if (!event_) event_ = std::make_shared<Event>();
    return event_;
  }

  void notify_driver() {
    const std::scoped_lock lock(mutex_);
    if (event_) std::exchange(event_, nullptr)->set();
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<Event> event_;
};

}  // namespace fenceline
