#pragma once

#include <sys/types.h>

#include <boost/asio/execution_context.hpp>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/task.h"

namespace fenceline {

/// A thread pool that wakes the thread that has been idle for the shortest time, whose allocator
/// and CPU caches are still warm. An `EventLoop` wakes its threads in rotation, which makes a small
/// statement half as expensive again. Functions start in the order of their arrival. Thread-safe.
class LifoThreadPool final : public asio::execution_context {
 public:
  /// `name` is the threads' name. `niceness` lowers their scheduling priority.
  LifoThreadPool(std::string name, std::size_t thread_count, int niceness);
  /// Joins the threads, and destroys the functions that have not started.
  ~LifoThreadPool();

  Executor get_executor();
  /// Whether functions wait for a thread. Unless they do, yielding only moves work to a colder
  /// core.
  bool has_queued_functions() const;
  /// Returns the number of functions that have run since `time`, and that sleep or have used
  /// `min_cpu_time` since an earlier call first saw them. Others only wait for a core. Not
  /// concurrently with itself or with `set_concurrency`.
  std::size_t count_long_functions(TimePoint time, Duration min_cpu_time);
  /// Limits the functions that run at once, and adds the threads that this needs. Not concurrently
  /// with itself.
  void set_concurrency(std::size_t concurrency);

 private:
  struct PoolExecutor;

  struct Worker {
    std::condition_variable wake_up;
    /// kNoDeadline unless it runs a function.
    TimePoint start_time = kNoDeadline;
    pid_t thread_id = 0;
    /// Of the function that `count_long_functions` saw last: its start time, and the thread's CPU
    /// time when it first saw it.
    TimePoint observed_start_time;
    Duration observed_cpu_time{};
  };

  void add_thread();
  void push_function(std::move_only_function<void()> function);
  void run_functions(Worker& worker);

  const std::string name_;
  const int niceness_;

  mutable std::mutex mutex_;
  std::deque<std::move_only_function<void()>> functions_;
  std::vector<std::condition_variable*> idle_threads_;
  std::size_t concurrency_ = 0;
  std::size_t running_count_ = 0;
  bool is_stopped_ = false;
  /// One for each thread.
  std::deque<Worker> workers_;

  std::vector<std::jthread> threads_;
};

}  // namespace fenceline
