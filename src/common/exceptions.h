#pragma once

#include <utility>

#include "common/result.h"
#include "common/task.h"

/// An exception must end only its statement. `run_on` and `run_concurrently` pass one to their
/// caller. Work that is spawned or posted has no caller, so it must use these functions.
namespace fenceline {

/// Logs the exception that is being handled, and returns kOutOfMemory for `std::bad_alloc`, or else
/// kInternal.
[[nodiscard]] std::unexpected<Error> translate_current_exception();

/// Calls `function`, which returns a `Result`, and turns its exception into an error.
template <typename Function>
auto call_without_exceptions(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (...) {
    return translate_current_exception();
  }
}

/// Awaits `task`, and turns its exception into an error.
template <typename T>
Task<Result<T>> await_without_exceptions(Task<Result<T>> task) {
  try {
    co_return co_await std::move(task);
  } catch (...) {
    co_return translate_current_exception();
  }
}

}  // namespace fenceline
