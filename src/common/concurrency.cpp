#include "common/concurrency.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/event.h"

namespace fenceline {
namespace {

struct TaskGroup {
  std::size_t count = 0;
  std::function<Task<Status>(std::size_t)> start_task;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> worker_count = 0;
  std::once_flag error_flag;
  Status status;
  Event finished;
};

Task<> run_worker(TaskGroup& group) {
  for (std::size_t index = group.next_index++; index < group.count; index = group.next_index++) {
    Status status = co_await group.start_task(index);
    if (status) continue;
    group.next_index = group.count;
    std::call_once(group.error_flag, [&] { group.status = std::move(status); });
  }
  if (--group.worker_count == 0) group.finished.set();
}

}  // namespace

asio::io_context& detail::get_thread_context() {
  thread_local asio::io_context context(1);
  return context;
}

Task<Status> run_concurrently(std::size_t count, std::size_t max_concurrency,
                              std::function<Task<Status>(std::size_t)> start_task) {
  TaskGroup group{.count = count, .start_task = std::move(start_task)};
  const std::size_t worker_count = std::max<std::size_t>(1, std::min(count, max_concurrency));
  group.worker_count = worker_count;
  const Executor executor = co_await asio::this_coro::executor;
  for (std::size_t i = 1; i < worker_count; ++i) spawn_task(executor, run_worker(group));
  co_await run_worker(group);
  co_await group.finished.wait();
  co_return std::move(group.status);
}

}  // namespace fenceline
