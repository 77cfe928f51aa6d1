#include "sql/engine/scan/eager_task.h"

#include <boost/asio/execution.hpp>
#include <boost/asio/post.hpp>
#include <functional>
#include <mutex>
#include <vector>

namespace fenceline {
namespace {

namespace execution = asio::execution;

/// A strand whose first functions are run by its creator.
class SerialQueue : public std::enable_shared_from_this<SerialQueue> {
 public:
  explicit SerialQueue(Executor pool) : pool_(std::move(pool)) {}

  asio::execution_context& get_context() const { return asio::query(pool_, execution::context); }

  void push_function(std::move_only_function<void()> function) {
    {
      const std::scoped_lock lock(mutex_);
      functions_.push_back(std::move(function));
      if (std::exchange(is_running_, true)) return;
    }
    asio::post(pool_, [queue = shared_from_this()] { queue->run_functions(); });
  }

  void run_functions() {
    while (true) {
      std::vector<std::move_only_function<void()>> functions;
      {
        const std::scoped_lock lock(mutex_);
        functions.swap(functions_);
        is_running_ = !functions.empty();
      }
      if (functions.empty()) return;
      for (auto& function : functions) function();
    }
  }

 private:
  Executor pool_;
  std::mutex mutex_;
  std::vector<std::move_only_function<void()>> functions_;
  bool is_running_ = true;
};

/// Implements asio's executor concept.
struct SerialExecutor {
  asio::execution_context& query(execution::context_t) const noexcept {
    return queue->get_context();
  }
  static constexpr execution::blocking_t query(execution::blocking_t) noexcept {
    return execution::blocking.never;
  }
  void execute(auto function) const {
    // The function may own this executor, and another thread may complete it at once.
    std::shared_ptr(queue)->push_function(std::move(function));
  }
  friend bool operator==(const SerialExecutor&, const SerialExecutor&) noexcept = default;

  std::shared_ptr<SerialQueue> queue;
};

}  // namespace

void start_eagerly(const Executor& pool, Task<> task) {
  const auto queue = std::make_shared<SerialQueue>(pool);
  spawn_task(SerialExecutor{queue}, std::move(task));
  queue->run_functions();
}

}  // namespace fenceline
