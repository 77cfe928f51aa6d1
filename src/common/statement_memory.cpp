#include "common/statement_memory.h"

#include <algorithm>
#include <boost/asio/execution.hpp>

#include "common/memory_queue.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

namespace execution = asio::execution;

/// Implements asio's executor concept.
struct AccountExecutor {
  asio::execution_context& query(execution::context_t) const noexcept {
    return asio::query(inner, execution::context);
  }
  AccountExecutor require(execution::blocking_t::never_t never) const {
    return {asio::require(inner, never), account};
  }
  AccountExecutor require(execution::outstanding_work_t::tracked_t tracked) const {
    return {asio::prefer(inner, tracked), account};
  }
  void execute(auto function) const {
    // The function may own this executor.
    const Executor executor = inner;
    executor.execute([account = account, function = std::move(function)]() mutable {
      const MemoryAccountScope scope(std::move(account));
      function();
    });
  }
  friend bool operator==(const AccountExecutor&, const AccountExecutor&) noexcept = default;

  Executor inner;
  std::shared_ptr<MemoryAccount> account;
};

}  // namespace

Executor make_account_executor(Executor inner, std::shared_ptr<MemoryAccount> account) {
  return AccountExecutor{std::move(inner), std::move(account)};
}

StatementMemory::StatementMemory(UserMemory& user)
    : account_(std::make_shared<MemoryAccount>(user, MemoryAccount::Kind::kStatement)) {}

Status StatementMemory::reserve_result(std::size_t batch_size, std::size_t encoding_size) {
  const std::size_t required_size = account_->get_required_size();
  // The grant of a restart can already include the result.
  execution_grant_size_ =
      grant_size_ > 0 ? std::min(grant_size_, 2 * required_size) : estimate_grant_size();
  const std::size_t size = std::max(required_size, batch_size) + encoding_size;
  // The sizes are estimates, which must not refuse a statement that fits alone.
  const std::size_t max_size = get_user_memory_limit(MemoryPriority::kNormal) / 8 * 7;
  has_reserved_result_ = true;
  return account_->extend_grant(std::min(size, max_size), "result rows");
}

void StatementMemory::release_result() {
  if (!has_reserved_result_ || !account_->set_grant(execution_grant_size_)) return;
  grant_size_ = execution_grant_size_;
  has_reserved_result_ = false;
}

std::size_t StatementMemory::estimate_grant_size() const {
  const std::size_t demand = account_->get_peak_demand();
  return demand < get_large_statement_size() ? 0 : std::min(demand, 2 * account_->get_size());
}

void StatementMemory::forbid_restart() {
  account_->set_restartable(false);
  if (grant_size_ > 0) return;
  const std::size_t size = estimate_grant_size();
  if (size > 0 && account_->set_grant(size)) grant_size_ = size;
}

Task<Status> StatementMemory::wait_for_restart(Error error, const Interruption& interruption) {
  // A refused reservation of no account leaves the demand below the grant.
  const std::size_t demand = std::max({account_->get_peak_demand(), grant_size_, std::size_t{1}});
  if (error.code != ErrorCode::kOutOfMemory || is_last_attempt_ ||
      demand >= get_user_memory_limit(MemoryPriority::kNormal)) {
    co_return std::unexpected(std::move(error));
  }
  release_grant();
  suspend_activity();
  account_ = std::make_shared<MemoryAccount>(account_->get_user(), MemoryAccount::Kind::kStatement);
  CO_RETURN_IF_ERROR(
      co_await wait_for_grant(std::max(2 * demand, get_large_statement_size()), interruption));
  if (grant_size_ < demand) {
    release_grant();
    co_return std::unexpected(std::move(error));
  }
  static auto& restart_count = get_counter("fenceline_query_memory_restarts_total",
                                           "Statements that started again with more memory");
  restart_count.Increment();
  co_return Status();
}

Task<Status> StatementMemory::wait_for_grant(std::size_t size, const Interruption& interruption) {
  CO_ASSIGN_OR_RETURN(grant_size_, co_await MemoryQueue::get_instance().wait_for_grant(
                                       *account_, size, interruption));
  is_last_attempt_ = grant_size_ < size;
  co_return Status();
}

void StatementMemory::release_grant() {
  if (grant_size_ > 0 || has_reserved_result_) account_->set_grant(0);
  grant_size_ = 0;
  has_reserved_result_ = false;
}

void StatementMemory::suspend_activity() {
  // Most statements reserve nothing, and need not read the clock.
  account_->set_active_deadline(
      account_->get_size() == 0 ? Deadline::min() : make_deadline(MemoryQueue::kMaxClientDelay));
}

}  // namespace fenceline
