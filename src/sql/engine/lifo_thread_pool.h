#pragma once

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
  /// Not concurrently with itself.
  void add_thread();

 private:
  struct PoolExecutor;

  void push_function(std::move_only_function<void()> function);
  void run_functions(std::condition_variable& wake_up);

  const std::string name_;
  const int niceness_;

  mutable std::mutex mutex_;
  std::deque<std::move_only_function<void()>> functions_;
  std::vector<std::condition_variable*> idle_threads_;
  bool is_stopped_ = false;

  /// One for each thread.
  std::deque<std::condition_variable> wake_ups_;
  std::vector<std::jthread> threads_;
};

}  // namespace fenceline
