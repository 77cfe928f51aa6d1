#pragma once

#include <cstddef>
#include <thread>

#include "common/runtime.h"
#include "sql/engine/lifo_thread_pool.h"

namespace fenceline {

/// The low-priority threads of the general path. Planning and some operators occupy a thread to
/// their end, so each such function gets an additional thread. A backlog of short ones does not,
/// because further threads would only take CPU time from lookups. Thread-safe.
class QueryThreads {
 public:
  /// After this long, a statement lets any waiting statement have its thread.
  static constexpr Duration kTimeSlice = std::chrono::milliseconds(2);

  explicit QueryThreads(std::size_t core_count);

  /// Calls into DuckDB.
  Executor get_executor() const { return executor_; }
  bool has_queued_statements() const { return pool_.has_queued_functions(); }
  /// Continues scans' reads. It is separate because DuckDB busy-waits for those of a recursive
  /// query.
  Executor get_read_executor() const { return read_loop_.get_executor(); }
  /// Computes partial aggregates for other servers, in the order of their requests.
  Executor get_partial_executor() const { return partial_loop_.get_executor(); }

  /// Runs the further tasks of large statements. No statement depends on these threads.
  LifoThreadPool& get_worker_pool() { return worker_pool_; }
  std::size_t get_worker_count() const { return worker_count_; }

 private:
  void adjust_concurrency(const std::stop_token& stop_token);

  const std::size_t worker_count_;
  /// Stops after `pool_`, whose statements wait for the tasks on it.
  LifoThreadPool worker_pool_;
  const std::size_t base_concurrency_;
  LifoThreadPool pool_;
  const Executor executor_ = pool_.get_executor();
  EventLoop read_loop_;
  EventLoop partial_loop_;
  std::jthread monitor_;
};

}  // namespace fenceline
