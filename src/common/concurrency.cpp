#include "common/concurrency.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <exception>
#include <mutex>

#include "common/event.h"
#include "common/io_mailbox.h"
#include "common/time_slice.h"

namespace fenceline {
namespace {

/// On an I/O thread, the tasks of a larger group start only in yielded time slices. That limits the
/// rate at which their completions compete with other work.
constexpr std::size_t kMaxUnpacedTaskCount = 64;

struct TaskGroup {
  std::size_t count = 0;
  std::function<Task<Status>(std::size_t)> start_task;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> worker_count = 0;
  std::once_flag error_flag;
  Status status;
  std::exception_ptr exception;
  Event finished;
};

Task<> run_worker(TaskGroup& group) {
  for (std::size_t index = group.next_index++; index < group.count; index = group.next_index++) {
    const bool must_yield =
        group.count > kMaxUnpacedTaskCount ? lacks_yielded_time_slice() : is_time_slice_over();
    if (must_yield) co_await yield_time_slice();
    Status status;
    std::exception_ptr exception;
    try {
      status = co_await group.start_task(index);
    } catch (...) {
      exception = std::current_exception();
    }
    if (status && !exception) continue;
    group.next_index = group.count;
    std::call_once(group.error_flag, [&] {
      group.status = std::move(status);
      group.exception = std::move(exception);
    });
  }
  if (--group.worker_count == 0) group.finished.set();
}

}  // namespace

Task<> detail::call_on(Executor executor, absl::FunctionRef<void()> function) {
  const Executor own_executor = co_await asio::this_coro::executor;
  if (executor == own_executor) co_return function();
  std::exception_ptr exception;
  const auto suspend = [&](IoMailbox::Handler handler) {
    // The task can end, on another thread, before `post` returns.
    asio::post(Executor(executor),
               [&exception, function, own_executor, mailbox = IoMailbox::find_current(),
                handler = std::move(handler)]() mutable {
                 try {
                   function();
                 } catch (...) {
                   exception = std::current_exception();
                 }
                 IoMailbox::post_handler(mailbox.get(), own_executor, std::move(handler));
               });
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>, void()>(suspend,
                                                                       asio::use_awaitable);
  if (exception) std::rethrow_exception(exception);
}

asio::io_context& detail::get_thread_context() {
  thread_local asio::io_context context(1);
  return context;
}

Task<Status> run_concurrently(std::size_t count, std::size_t max_concurrency,
                              std::function<Task<Status>(std::size_t)> start_task) {
  if (count == 1) co_return co_await start_task(0);
  TaskGroup group{.count = count, .start_task = std::move(start_task), .worker_count = 1};
  const Executor executor = co_await asio::this_coro::executor;
  // A worker starts on this thread, and takes further tasks for as long as none suspends.
  for (std::size_t i = 1; i < std::min(count, max_concurrency) && group.next_index + 1 < count;
       ++i) {
    ++group.worker_count;
    spawn_task(executor, run_worker(group));
  }
  co_await run_worker(group);
  co_await group.finished.wait();
  if (group.exception) std::rethrow_exception(group.exception);
  co_return std::move(group.status);
}

}  // namespace fenceline
