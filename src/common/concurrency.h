#pragma once

#include <absl/functional/function_ref.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>
#include <cstddef>
#include <functional>
#include <optional>
#include <type_traits>
#include <vector>

#include "common/result.h"
#include "common/task.h"

namespace fenceline {

/// Awaits `start_task(index)` for each index below `count` on the current executor, with at most
/// `max_concurrency` in progress. After an error it starts no further task, awaits the running
/// ones, and returns the first error. It rethrows an exception likewise.
Task<Status> run_concurrently(std::size_t count, std::size_t max_concurrency,
                              std::function<Task<Status>(std::size_t)> start_task);

namespace detail {

template <typename T>
Task<Status> store_result(Task<Result<T>> task, std::optional<T>& target) {
  CO_ASSIGN_OR_RETURN(target, co_await std::move(task));
  co_return Status();
}

Task<> call_on(Executor executor, absl::FunctionRef<void()> function);

}  // namespace detail

/// Like `run_concurrently`, and returns the values in the order of `tasks`.
template <typename T>
Task<Result<std::vector<T>>> await_all(std::vector<Task<Result<T>>> tasks,
                                       std::size_t max_concurrency) {
  std::vector<std::optional<T>> slots(tasks.size());
  const auto start_task = [&](std::size_t index) {
    return detail::store_result(std::move(tasks[index]), slots[index]);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(tasks.size(), max_concurrency, start_task));
  std::vector<T> values;
  values.reserve(slots.size());
  for (std::optional<T>& slot : slots) values.push_back(*std::move(slot));
  co_return values;
}

/// Calls `function`, which computes or blocks and returns a value, on `executor`.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_on(Executor executor, Function function) {
  std::optional<std::invoke_result_t<Function&>> result;
  const auto call = [&] { result.emplace(function()); };
  co_await detail::call_on(std::move(executor), call);
  co_return *std::move(result);
}

namespace detail {

asio::io_context& get_thread_context();

template <typename T>
Task<std::optional<T>> wrap_in_optional(Task<T> task) {
  co_return co_await std::move(task);
}

}  // namespace detail

/// Runs `task` on the calling thread, which blocks until it is complete.
template <typename T>
T run_to_completion(Task<T> task) {
  asio::io_context& context = detail::get_thread_context();
  auto result =
      asio::co_spawn(context, detail::wrap_in_optional(std::move(task)), asio::use_future);
  context.restart();
  context.run();
  return *result.get();
}

/// Runs `task` on `executor` and blocks the calling thread, which must not belong to `executor`.
template <typename T>
T block_on(const Executor& executor, Task<T> task) {
  if constexpr (std::is_void_v<T>) {
    asio::co_spawn(executor, std::move(task), asio::use_future).get();
  } else {
    return *asio::co_spawn(executor, detail::wrap_in_optional(std::move(task)), asio::use_future)
                .get();
  }
}

}  // namespace fenceline
