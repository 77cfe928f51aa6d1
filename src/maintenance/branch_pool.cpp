#include "maintenance/branch_pool.h"

#include "common/event.h"

namespace fenceline {

/// Counts a caller of `run_branches` and its forked branches. The last of them to end leaves its
/// capacity to the caller.
struct BranchPool::Join {
  std::size_t running_count = 1;
  Event completion;
};

Task<Status> BranchPool::run_branches(std::size_t count, StartBranch start_branch) {
  const Executor executor = co_await asio::this_coro::executor;
  Join join;
  for (std::size_t index = 0; index < count && status_; ++index) {
    if (free_count_ > 0 && index + 1 < count) {
      --free_count_;
      ++join.running_count;
      spawn_task(executor, run_forked_branch(start_branch(index), join));
    } else {
      co_await await_branch(start_branch(index));
    }
  }
  if (--join.running_count > 0) {
    ++free_count_;
    co_await join.completion.wait();
  }
  co_return status_;
}

Task<> BranchPool::await_branch(Task<Status> branch) {
  Status status = co_await std::move(branch);
  if (status_) status_ = std::move(status);
}

Task<> BranchPool::run_forked_branch(Task<Status> branch, Join& join) {
  co_await await_branch(std::move(branch));
  if (--join.running_count > 0) {
    ++free_count_;
  } else {
    join.completion.set();
  }
}

}  // namespace fenceline
