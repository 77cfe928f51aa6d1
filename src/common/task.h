#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "common/clock.h"

namespace fenceline {

namespace asio = boost::asio;

using Executor = asio::any_io_executor;

/// A lazy coroutine. It always resumes on the executor that it was started on.
///
/// A reference or view parameter must outlive the task. That holds when the caller awaits the
/// task in the same expression; pass values to a task that is stored or spawned.
template <typename T = void>
using Task = asio::awaitable<T>;

/// Runs `task` on `executor` without awaiting it. An escaping exception ends the process.
void spawn_task(const Executor& executor, Task<> task);

template <typename T>
Task<T> make_ready_task(T value) {
  co_return value;
}

Task<> sleep_for(Duration duration);

/// Lets the other tasks of the current executor run.
Task<> yield_executor();

}  // namespace fenceline
