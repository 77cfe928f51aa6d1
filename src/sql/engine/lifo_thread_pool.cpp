#include "sql/engine/lifo_thread_pool.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/execution.hpp>
#include <fstream>

namespace fenceline {
namespace {

namespace execution = asio::execution;

Duration read_cpu_time(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread, &clock) == 0) clock_gettime(clock, &time);
  return absl::ToChronoNanoseconds(absl::DurationFromTimespec(time));
}

bool is_runnable(pid_t thread_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), status);
  return status.contains(") R ");
}

}  // namespace

thread_local LifoThreadPool* LifoThreadPool::current_pool_ = nullptr;
thread_local LifoThreadPool::Worker* LifoThreadPool::current_worker_ = nullptr;

LifoThreadPool::BlockingScope::BlockingScope() {
  if (current_pool_ == nullptr) return;
  const std::scoped_lock lock(current_pool_->mutex_);
  --current_pool_->running_count_;
  ++current_pool_->blocked_count_;
  current_worker_->start_time = kNoDeadline;
  current_pool_->wake_threads(1);
}

LifoThreadPool::BlockingScope::~BlockingScope() {
  if (current_pool_ == nullptr) return;
  const std::scoped_lock lock(current_pool_->mutex_);
  ++current_pool_->running_count_;
  --current_pool_->blocked_count_;
  current_worker_->start_time = Clock::now();
}

/// Implements asio's executor concept. `asio::dispatch` from one of the pool's threads calls the
/// function at once.
struct LifoThreadPool::PoolExecutor {
  asio::execution_context& query(execution::context_t) const noexcept { return *pool; }
  PoolExecutor require(execution::blocking_t::never_t) const noexcept { return {pool, false}; }
  void execute(auto function) const {
    if (may_block && current_pool_ == pool) return function();
    pool->push_function(std::move(function));
  }
  friend bool operator==(const PoolExecutor&, const PoolExecutor&) noexcept = default;

  LifoThreadPool* pool = nullptr;
  bool may_block = true;
};

LifoThreadPool::LifoThreadPool(std::string name, std::size_t thread_count, int niceness)
    : name_(std::move(name)), niceness_(niceness) {
  set_concurrency(thread_count);
}

LifoThreadPool::~LifoThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  for (Worker& worker : workers_) worker.wake_up.notify_one();
  threads_.clear();
  // Destroying a function can push another.
  while (true) {
    std::unique_lock lock(mutex_);
    const auto functions = std::exchange(functions_, {});
    lock.unlock();
    if (functions.empty()) break;
  }
}

Executor LifoThreadPool::get_executor() { return PoolExecutor{this}; }

bool LifoThreadPool::has_queued_functions() const {
  const std::scoped_lock lock(mutex_);
  return !functions_.empty();
}

std::size_t LifoThreadPool::count_long_functions(TimePoint time, Duration min_cpu_time) {
  std::size_t count = 0;
  for (std::size_t index = 0;; ++index) {
    std::unique_lock lock(mutex_);
    if (index == workers_.size()) break;
    Worker& worker = workers_[index];
    const TimePoint start_time = worker.start_time;
    lock.unlock();
    if (start_time == kNoDeadline) continue;
    const Duration cpu_time = read_cpu_time(worker.handle);
    if (std::exchange(worker.observed_start_time, start_time) != start_time) {
      worker.observed_cpu_time = cpu_time;
    } else if (start_time < time && (cpu_time - worker.observed_cpu_time >= min_cpu_time ||
                                     !is_runnable(worker.thread_id))) {
      ++count;
    }
  }
  return count;
}

void LifoThreadPool::set_concurrency(std::size_t concurrency) {
  const std::scoped_lock lock(mutex_);
  const std::size_t previous_concurrency = std::exchange(concurrency_, concurrency);
  if (concurrency > previous_concurrency) wake_threads(concurrency - previous_concurrency);
}

void LifoThreadPool::wake_threads(std::size_t count) {
  while (!is_stopped_ && threads_.size() < concurrency_ + blocked_count_) add_thread();
  for (; count > 0 && !idle_threads_.empty(); --count) {
    idle_threads_.back()->notify_one();
    idle_threads_.pop_back();
  }
}

void LifoThreadPool::add_thread() {
  threads_.emplace_back([this, &worker = workers_.emplace_back()] {
    pthread_setname_np(pthread_self(), name_.c_str());
    // Linux applies this to the calling thread only.
    setpriority(PRIO_PROCESS, 0, niceness_);
    current_pool_ = this;
    current_worker_ = &worker;
    worker.handle = pthread_self();
    worker.thread_id = static_cast<pid_t>(syscall(SYS_gettid));
    run_functions(worker);
  });
}

void LifoThreadPool::push_function(std::move_only_function<void()> function) {
  std::unique_lock lock(mutex_);
  functions_.push_back(std::move(function));
  if (idle_threads_.empty() || running_count_ >= concurrency_) return;
  std::condition_variable* wake_up = idle_threads_.back();
  idle_threads_.pop_back();
  lock.unlock();
  wake_up->notify_one();
}

void LifoThreadPool::run_functions(Worker& worker) {
  std::condition_variable& wake_up = worker.wake_up;
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (functions_.empty() || running_count_ >= concurrency_) {
      idle_threads_.push_back(&wake_up);
      wake_up.wait(lock,
                   [&] { return is_stopped_ || !std::ranges::contains(idle_threads_, &wake_up); });
      continue;
    }
    std::move_only_function<void()> function = std::move(functions_.front());
    functions_.pop_front();
    ++running_count_;
    worker.start_time = Clock::now();
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
    --running_count_;
    worker.start_time = kNoDeadline;
  }
}

}  // namespace fenceline
