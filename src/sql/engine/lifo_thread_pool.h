#pragma once

#include <pthread.h>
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
  /// While it exists, the calling thread sleeps until an event that needs no thread of its pool,
  /// and another thread runs in its stead. Has no effect on a thread that belongs to no pool.
  class BlockingScope {
   public:
    BlockingScope();
    BlockingScope(const BlockingScope&) = delete;
    ~BlockingScope();
  };

  /// `name` is the threads' name. `niceness` lowers their scheduling priority.
  LifoThreadPool(std::string name, std::size_t thread_count, int niceness);
  /// Joins the threads, and destroys the functions that have not started.
  ~LifoThreadPool();

  Executor get_executor();
  /// Whether functions wait for a thread. Unless they do, yielding only moves work to a colder
  /// core.
  bool has_queued_functions() const;
  /// Returns the number of functions that have run since `time`, and that sleep or have used
  /// `min_cpu_time` since an earlier call first saw them. Others only wait for a core, or are in a
  /// `BlockingScope`. Not concurrently with itself.
  std::size_t count_long_functions(TimePoint time, Duration min_cpu_time);
  /// Limits the functions that run at once, and adds the threads that this needs.
  void set_concurrency(std::size_t concurrency);

 private:
  struct PoolExecutor;

  struct Worker {
    std::condition_variable wake_up;
    /// kNoDeadline unless it runs a function.
    TimePoint start_time = kNoDeadline;
    pid_t thread_id = 0;
    pthread_t handle{};
    /// Of the function that `count_long_functions` saw last: its start time, and the thread's CPU
    /// time when it first saw it.
    TimePoint observed_start_time;
    Duration observed_cpu_time{};
  };

  /// These two require `mutex_`.
  void add_thread();
  /// Lets `count` more functions start, if the concurrency allows that.
  void wake_threads(std::size_t count);
  void push_function(std::move_only_function<void()> function);
  void run_functions(Worker& worker);

  /// The pool of the calling thread, or null.
  static thread_local LifoThreadPool* current_pool_;
  static thread_local Worker* current_worker_;

  const std::string name_;
  const int niceness_;

  mutable std::mutex mutex_;
  std::deque<std::move_only_function<void()>> functions_;
  std::vector<std::condition_variable*> idle_threads_;
  std::size_t concurrency_ = 0;
  /// The functions that have started, outside and inside a `BlockingScope`.
  std::size_t running_count_ = 0;
  std::size_t blocked_count_ = 0;
  bool is_stopped_ = false;
  /// One for each thread.
  std::deque<Worker> workers_;

  std::vector<std::jthread> threads_;
};

}  // namespace fenceline
