#pragma once

#include <boost/asio/co_spawn.hpp>
#include <cstddef>
#include <memory>

#include "common/interruption.h"
#include "common/memory_account.h"
#include "common/task.h"

namespace fenceline {

/// Returns an executor that runs functions on `inner`, in a `MemoryAccountScope` of `account`.
Executor make_account_executor(Executor inner, std::shared_ptr<MemoryAccount> account);

/// Runs `task` on the current executor. It charges `account`, as do the tasks that it starts there.
template <typename T>
Task<Result<T>> run_with_account(std::shared_ptr<MemoryAccount> account, Task<Result<T>> task) {
  const Executor inner = co_await asio::this_coro::executor;
  const Executor executor = make_account_executor(inner, std::move(account));
  co_return co_await asio::co_spawn(executor, std::move(task), asio::use_awaitable);
}

/// The memory of one statement, over all its attempts. Used from its session's thread.
///
/// Nothing predicts what a statement needs, so its first attempt takes memory as it goes. If that
/// is refused before the client has seen an effect, the statement releases everything, waits for a
/// grant of twice its demand, and starts again.
class StatementMemory {
 public:
  /// For its lifetime, the statement is active: it waits for neither its client nor a lock.
  class ActiveScope {
   public:
    explicit ActiveScope(StatementMemory& memory) : memory_(memory) {
      memory_.account_->set_active_deadline(kNoDeadline);
    }
    ActiveScope(const ActiveScope&) = delete;
    ~ActiveScope() { memory_.suspend_activity(); }

   private:
    StatementMemory& memory_;
  };

  explicit StatementMemory(UserMemory& user);
  StatementMemory(const StatementMemory&) = delete;
  ~StatementMemory() { release_grant(); }

  /// That of the current attempt.
  const std::shared_ptr<MemoryAccount>& get_account() const { return account_; }

  /// Declares that the caller passes each error to `wait_for_restart`, until `forbid_restart`.
  void allow_restart() { account_->set_restartable(true); }
  /// Extends the grant so that it covers a batch of `batch_size` bytes, which the statement may
  /// have reserved already, and `encoding_size` further bytes. Errors: kOutOfMemory.
  [[nodiscard]] Status reserve_result(std::size_t batch_size, std::size_t encoding_size);
  /// Reduces the grant to what the statement needs without the rows of `reserve_result`.
  void release_result();
  /// Call this before the first row is sent. A large statement keeps what it has used so far, since
  /// a refusal would now be final.
  void forbid_restart();
  /// Call this when an attempt has failed with `error` and has begun to release its memory. On
  /// success, `get_account` is that of the next attempt.
  /// Errors: `error`, unless it is kOutOfMemory and more memory is granted; kQueryCanceled.
  Task<Status> wait_for_restart(Error error, const Interruption& interruption);

  /// For a statement that cannot restart, and whose need is known. It may be granted less than
  /// `size`; see `MemoryQueue`. Errors: kQueryCanceled.
  Task<Status> wait_for_grant(std::size_t size, const Interruption& interruption);
  /// Call this at the end of the statement.
  void release_grant();
  /// The statement now waits for its client, and is active for `MemoryQueue::kMaxClientDelay`.
  void suspend_activity();

 private:
  /// The grant that covers what the statement has used so far. 0 for a small statement.
  std::size_t estimate_grant_size() const;

  std::shared_ptr<MemoryAccount> account_;
  std::size_t grant_size_ = 0;
  /// The grant that `release_result` leaves.
  std::size_t execution_grant_size_ = 0;
  bool has_reserved_result_ = false;
  /// Whether the grant is all that waiting can obtain.
  bool is_last_attempt_ = false;
};

}  // namespace fenceline
