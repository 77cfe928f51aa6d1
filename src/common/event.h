#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "common/task.h"

namespace fenceline {

/// A flag that is set once and that any number of tasks await. Thread-safe.
/// A waiter may destroy the event as soon as its wait has returned true.
class Event {
 public:
  void set();
  bool is_set() const;

  /// Returns false if `deadline` expires first.
  Task<bool> wait(Deadline deadline = kNoDeadline);

 private:
  struct Waiter;

  mutable std::mutex mutex_;
  bool is_set_ = false;
  std::list<std::shared_ptr<Waiter>> waiters_;
};

/// A value that is set once and that any number of tasks await. Thread-safe. Copies share state.
template <typename T>
class AsyncValue {
 public:
  /// Returns false, and discards `value`, if a value was set before.
  bool set(T value) const {
    const std::shared_ptr<State> state = state_;
    if (state->is_claimed.exchange(true)) return false;
    state->value.emplace(std::move(value));
    state->event.set();
    return true;
  }

  bool is_set() const { return state_->event.is_set(); }

  /// Returns a copy of the value.
  Task<T> wait() const {
    const std::shared_ptr<State> state = state_;
    co_await state->event.wait();
    co_return *state->value;
  }

  /// Returns nothing if `deadline` expires first.
  Task<std::optional<T>> wait_until(Deadline deadline) const {
    const std::shared_ptr<State> state = state_;
    const bool has_value = co_await state->event.wait(deadline);
    if (!has_value) co_return std::nullopt;
    co_return state->value;
  }

 private:
  struct State {
    std::atomic<bool> is_claimed = false;
    std::optional<T> value;
    Event event;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fenceline
