#include "sql/engine/parallel_workers.h"

#include <boost/asio/post.hpp>
#include <duckdb/parallel/event.hpp>
#include <duckdb/parallel/task_scheduler.hpp>

namespace fenceline {

/// An event that never occurs. When a statement ends, its executor destroys its events, then waits
/// for the tasks that other threads hold, and only then destroys the task queue.
class ParallelWorkers::EndObserver final : public duckdb::Event {
 public:
  EndObserver(duckdb::Executor& owner, std::shared_ptr<ParallelWorkers> workers)
      : duckdb::Event(owner), workers_(std::move(workers)) {}

  ~EndObserver() override {
    const std::scoped_lock lock(workers_->mutex_);
    workers_->queue_ = nullptr;
  }

  void Schedule() override {}

 private:
  std::shared_ptr<ParallelWorkers> workers_;
};

std::shared_ptr<ParallelWorkers> ParallelWorkers::attach_to_executor(
    duckdb::Executor& executor, QueryThreads& threads, std::shared_ptr<ProgressSignal> signal) {
  auto workers = std::make_shared<ParallelWorkers>(executor.GetToken(), threads, std::move(signal));
  executor.AddEvent(duckdb::make_shared_ptr<EndObserver>(executor, workers));
  return workers;
}

ParallelWorkers::ParallelWorkers(duckdb::ProducerToken& queue, QueryThreads& threads,
                                 std::shared_ptr<ProgressSignal> signal)
    : pool_(threads.get_worker_pool()),
      max_worker_count_(threads.get_worker_count()),
      signal_(std::move(signal)),
      queue_(&queue) {}

void ParallelWorkers::start_workers(std::size_t reserved_count) {
  std::size_t added_count = 0;
  {
    const std::scoped_lock lock(mutex_);
    if (queue_ == nullptr) return;
    const std::size_t task_count = busy_count_ + queue_->scheduler.GetTaskCountForProducer(*queue_);
    for (; worker_count_ < max_worker_count_ && worker_count_ + reserved_count < task_count;
         ++worker_count_) {
      ++added_count;
    }
  }
  for (; added_count > 0; --added_count) post_worker();
}

void ParallelWorkers::post_worker() {
  asio::post(pool_.get_executor(), [workers = shared_from_this()] { workers->run_worker(); });
}

void ParallelWorkers::run_worker() {
  const MemoryAccountScope scope(account_);
  const TimePoint slice_end = Clock::now() + QueryThreads::kTimeSlice;
  while (duckdb::shared_ptr<duckdb::Task> task = take_task()) {
    start_workers(0);
    const auto result = task->Execute(duckdb::TaskExecutionMode::PROCESS_PARTIAL);
    if (result == duckdb::TaskExecutionResult::TASK_NOT_FINISHED)
      task->token->scheduler.ScheduleTask(*task->token, task);
    if (result == duckdb::TaskExecutionResult::TASK_BLOCKED) task->Deschedule();
    task.reset();
    {
      const std::scoped_lock lock(mutex_);
      --busy_count_;
    }
    signal_->notify_driver();
    if (Clock::now() >= slice_end && pool_.has_queued_functions()) return post_worker();
  }
}

duckdb::shared_ptr<duckdb::Task> ParallelWorkers::take_task() {
  const std::scoped_lock lock(mutex_);
  duckdb::shared_ptr<duckdb::Task> task;
  if (queue_ != nullptr && queue_->scheduler.GetTaskFromProducer(*queue_, task)) {
    ++busy_count_;
  } else {
    --worker_count_;
  }
  return task;
}

}  // namespace fenceline
