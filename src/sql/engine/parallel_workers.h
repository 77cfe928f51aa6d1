#pragma once

#include <duckdb/execution/executor.hpp>
#include <memory>
#include <mutex>

#include "common/memory_budget.h"
#include "sql/engine/progress_signal.h"
#include "sql/engine/query_threads.h"

namespace fenceline {

/// Runs tasks of one statement on the worker threads, beside the coroutine that drives it. DuckDB
/// has no threads of its own, because it would wake them for each task of a small statement.
/// Thread-safe.
class ParallelWorkers : public std::enable_shared_from_this<ParallelWorkers> {
 public:
  /// `executor` is running. The object stops using it when the statement ends.
  static std::shared_ptr<ParallelWorkers> attach_to_executor(
      duckdb::Executor& executor, QueryThreads& threads, std::shared_ptr<ProgressSignal> signal);

  ParallelWorkers(duckdb::ProducerToken& queue, QueryThreads& threads,
                  std::shared_ptr<ProgressSignal> signal);

  /// Starts a worker for each queued task except `reserved_count`, as far as there are threads.
  void start_workers(std::size_t reserved_count);

 private:
  class EndObserver;

  void post_worker();
  void run_worker();
  /// Returns null, and ends the calling worker, if no task is queued.
  duckdb::shared_ptr<duckdb::Task> take_task();

  LifoThreadPool& pool_;
  const std::size_t max_worker_count_;
  const std::shared_ptr<ProgressSignal> signal_;

  /// That of the creating thread.
  const std::shared_ptr<MemoryAccount> account_ = MemoryAccountScope::get_current_account();
  std::mutex mutex_;
  /// Null once the statement has ended.
  duckdb::ProducerToken* queue_;
  std::size_t worker_count_ = 0;
  /// The workers that have a task.
  std::size_t busy_count_ = 0;
};

}  // namespace fenceline
