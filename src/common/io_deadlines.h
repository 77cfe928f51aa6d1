#pragma once

#include <functional>
#include <map>
#include <utility>

#include "common/clock.h"

namespace fenceline {

/// The deadlines of the waits on one I/O thread, which uses the first one as the timeout of its
/// `epoll_wait`. A deadline is up to 1 ms late, but costs no system call, and no wake-up once it is
/// removed. An Asio timer costs both. See journal/lookup-forms.md.
class IoDeadlines {
  using Callbacks = std::map<std::pair<Deadline, std::uint64_t>, std::move_only_function<void()>>;

 public:
  /// Null unless the calling thread is an I/O thread.
  static inline constinit thread_local IoDeadlines* current = nullptr;

  /// Calls `callback` between two handlers of this thread at `deadline`, unless it is destroyed
  /// first. Requires `current`.
  class Timer {
   public:
    Timer(Deadline deadline, std::move_only_function<void()> callback)
        : key_(deadline, ++current->timer_count_) {
      current->callbacks_.emplace(key_, std::move(callback));
    }
    Timer(const Timer&) = delete;
    ~Timer() {
      // A stopped loop destroys its handlers on another thread.
      if (current != nullptr) current->callbacks_.erase(key_);
    }

   private:
    Callbacks::key_type key_;
  };

  IoDeadlines() { current = this; }
  IoDeadlines(const IoDeadlines&) = delete;
  ~IoDeadlines() { current = nullptr; }

  Deadline get_first_deadline() const {
    return callbacks_.empty() ? kNoDeadline : callbacks_.begin()->first.first;
  }

  void expire_timers(TimePoint now) {
    while (get_first_deadline() <= now) callbacks_.extract(callbacks_.begin()).mapped()();
  }

 private:
  Callbacks callbacks_;
  std::uint64_t timer_count_ = 0;
};

}  // namespace fenceline
