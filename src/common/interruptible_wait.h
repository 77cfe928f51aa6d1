#pragma once

#include <utility>

#include "common/event.h"
#include "common/exceptions.h"
#include "common/interruption.h"

/// Waits that end with kQueryCanceled when their statement is interrupted: at its deadline, or
/// within 50 ms of a cancel request. A wait that need not suspend succeeds without a check.
namespace fenceline {

/// The time at which a waiting statement must next call `interruption.check()`.
Deadline get_next_check_time(const Interruption& interruption);

Task<Status> wait_interruptibly(Event& event, const Interruption& interruption);

template <typename T>
Task<Result<T>> wait_interruptibly(AsyncValue<T> value, const Interruption& interruption) {
  while (true) {
    std::optional<T> result = co_await value.wait_until(get_next_check_time(interruption));
    if (result) co_return Result<T>(std::in_place, *std::move(result));
    CO_RETURN_IF_ERROR(interruption.check());
  }
}

namespace detail {

template <typename T>
Task<> publish_result(Task<T> task, AsyncValue<T> target) {
  T result = co_await std::move(task);
  target.set(std::move(result));
}

}  // namespace detail

/// `task` must not refer to the caller's state.
template <typename T>
AsyncValue<Result<T>> start_in_background(const Executor& executor, Task<Result<T>> task) {
  AsyncValue<Result<T>> value;
  spawn_task(executor, detail::publish_result(await_without_exceptions(std::move(task)), value));
  return value;
}

/// Returns the result of `task`. After an interruption, `task` runs to its end in the background,
/// so other tasks that share its work are unaffected. It must not refer to the caller's state.
template <typename T>
Task<Result<T>> run_interruptibly(Task<Result<T>> task, const Interruption& interruption) {
  CO_RETURN_IF_ERROR(interruption.check());
  const Executor executor = co_await asio::this_coro::executor;
  const auto value = start_in_background(executor, std::move(task));
  CO_ASSIGN_OR_RETURN(Result<T> result, co_await wait_interruptibly(value, interruption));
  co_return result;
}

}  // namespace fenceline
