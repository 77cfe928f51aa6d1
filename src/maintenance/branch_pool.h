#pragma once

#include <absl/functional/function_ref.h>

#include "common/result.h"
#include "common/task.h"

namespace fenceline {

/// Bounds the concurrency of a recursion as a whole, whatever the shape of its tree. All calls must
/// come from one thread.
class BranchPool {
 public:
  using StartBranch = absl::FunctionRef<Task<Status>(std::size_t)>;

  explicit BranchPool(int max_concurrency) : free_count_(max_concurrency - 1) {}

  /// Awaits `start_branch(index)` for each index below `count`: concurrently while the pool has
  /// capacity, and otherwise in sequence. A branch may call this function. After the first error of
  /// any branch, no further one starts, and each call returns that error.
  Task<Status> run_branches(std::size_t count, StartBranch start_branch);

 private:
  struct Join;

  Task<> await_branch(Task<Status> branch);
  Task<> run_forked_branch(Task<Status> branch, Join& join);

  int free_count_;
  Status status_;
};

}  // namespace fenceline
