#include "sql/engine/lifo_thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/execution.hpp>

namespace fenceline {
namespace {

namespace execution = asio::execution;

thread_local const LifoThreadPool* current_pool = nullptr;

}  // namespace

/// Implements asio's executor concept. `asio::dispatch` from one of the pool's threads calls the
/// function at once.
struct LifoThreadPool::PoolExecutor {
  asio::execution_context& query(execution::context_t) const noexcept { return *pool; }
  PoolExecutor require(execution::blocking_t::never_t) const noexcept { return {pool, false}; }
  void execute(auto function) const {
    if (may_block && current_pool == pool) return function();
    pool->push_function(std::move(function));
  }
  friend bool operator==(const PoolExecutor&, const PoolExecutor&) noexcept = default;

  LifoThreadPool* pool = nullptr;
  bool may_block = true;
};

LifoThreadPool::LifoThreadPool(std::string name, std::size_t thread_count, int niceness)
    : name_(std::move(name)), niceness_(niceness) {
  for (std::size_t index = 0; index < thread_count; ++index) add_thread();
}

LifoThreadPool::~LifoThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  for (std::condition_variable& wake_up : wake_ups_) wake_up.notify_one();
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

void LifoThreadPool::add_thread() {
  threads_.emplace_back([this, &wake_up = wake_ups_.emplace_back()] {
    pthread_setname_np(pthread_self(), name_.c_str());
    // Linux applies this to the calling thread only.
    setpriority(PRIO_PROCESS, 0, niceness_);
    current_pool = this;
    run_functions(wake_up);
  });
}

void LifoThreadPool::push_function(std::move_only_function<void()> function) {
  std::unique_lock lock(mutex_);
  functions_.push_back(std::move(function));
  if (idle_threads_.empty()) return;
  std::condition_variable* wake_up = idle_threads_.back();
  idle_threads_.pop_back();
  lock.unlock();
  wake_up->notify_one();
}

void LifoThreadPool::run_functions(std::condition_variable& wake_up) {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (functions_.empty()) {
      idle_threads_.push_back(&wake_up);
      wake_up.wait(lock,
                   [&] { return is_stopped_ || !std::ranges::contains(idle_threads_, &wake_up); });
      continue;
    }
    std::move_only_function<void()> function = std::move(functions_.front());
    functions_.pop_front();
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
  }
}

}  // namespace fenceline
