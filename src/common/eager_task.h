#pragma once

#include <absl/functional/any_invocable.h>

#include <utility>

#include "common/result.h"
#include "common/task.h"

namespace fenceline {

/// The result of a function that runs at once for as long as it need not wait: nothing if it has
/// succeeded, or else the task that completes it or returns its error. The usual case thereby has
/// no coroutine frame. See journal/eager-tasks.md.
///
/// The arguments of the function must outlive the task. Temporaries of the call do not.
class [[nodiscard]] EagerTask {
 public:
  EagerTask() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  EagerTask(Task<Status> task) : task_(std::move(task)) {}
  [[gnu::cold]] EagerTask(std::unexpected<Error>&& error);
  EagerTask(Status&& status) : task_(status ? Task<Status>() : make_task(std::move(status))) {}
  // NOLINTEND(google-explicit-constructor)

  bool is_pending() const { return task_.valid(); }
  /// Valid in either state.
  Task<Status> take_task() && { return is_pending() ? std::move(task_) : make_task({}); }

  /// Calls `next`, which returns an EagerTask, once this one has succeeded.
  template <typename Function>
  EagerTask continue_with(Function next) && {
    if (!is_pending()) return next();
    return run_in_sequence(std::move(task_), std::move(next));
  }

 private:
  [[gnu::cold]] static Task<Status> make_task(Status&& status);
  static Task<Status> run_in_sequence(Task<Status> first, absl::AnyInvocable<EagerTask()> next);

  Task<Status> task_;
};

}  // namespace fenceline

/// In a coroutine: awaits an `EagerTask` if it is pending, and propagates its error.
#define CO_COMPLETE(...)                                                            \
  do {                                                                              \
    if (::fenceline::EagerTask eager_task = (__VA_ARGS__); eager_task.is_pending()) \
      CO_RETURN_IF_ERROR(co_await std::move(eager_task).take_task());               \
  } while (false)
