#include "sql/activity/advisory_locks.h"

#include <ranges>

#include "sql/activity/activity_registry.h"

namespace fenceline {
namespace {

/// An estimate of the memory of one lock, here and in the `LockTable`.
constexpr std::size_t kLockSize = 512;

LockTarget make_target(const AdvisoryLock& lock) { return {LockKind::kAdvisory, {}, lock.key}; }

std::unexpected<Error> make_not_primary_error() {
  return make_error(ErrorCode::kReadOnlyTransaction,
                    "cannot acquire an advisory lock: this server is not the primary; connect with "
                    "target_session_attrs=read-write");
}

}  // namespace

AdvisoryLocks::AdvisoryLocks(const ActivityRegistry& registry, std::int32_t process_id,
                             const std::shared_ptr<MemoryAccount>& account)
    : registry_(registry), owner_{{}, process_id} {
  memory_.set_account(account);
}

bool AdvisoryLocks::are_lost() const {
  return !uses_.empty() && registry_.get_unordered_lsn() != unordered_lsn_;
}

Result<AdvisoryLocks::Entry> AdvisoryLocks::begin_request(const AdvisoryLock& lock) {
  const std::optional<Lsn> lsn = registry_.get_unordered_lsn();
  if (!lsn || (!uses_.empty() && lsn != unordered_lsn_)) return make_not_primary_error();
  RETURN_IF_ERROR(memory_.resize((uses_.size() + 1) * kLockSize));
  unordered_lsn_ = *lsn;
  const auto entry = uses_.try_emplace(lock).first;
  ++entry->second.request_count;
  return entry;
}

Status AdvisoryLocks::end_request(Entry entry, LockScope scope, Status status) {
  Uses& uses = entry->second;
  --uses.request_count;
  uses.is_granted |= status.has_value();
  // The previous holder may have released the lock only because the lease had ended.
  if (status && are_lost()) status = make_not_primary_error();
  if (!status) {
    release_if_unused(entry);
  } else if (scope == LockScope::kSession) {
    set_session_count(entry, uses.session_count + 1);
  } else if (!std::exchange(uses.is_held_by_transaction, true)) {
    transaction_locks_.push_back(entry);
  }
  return status;
}

Result<bool> AdvisoryLocks::try_acquire_lock(const AdvisoryRequest& request) {
  const AdvisoryLock& lock = request.lock;
  ASSIGN_OR_RETURN(const Entry entry, begin_request(lock));
  const Status status = end_request(
      entry, request.scope,
      registry_.find_lock_table()->try_acquire_lock(owner_, make_target(lock), lock.mode));
  if (!status && status.error().code == ErrorCode::kLockNotAvailable) return false;
  return status.transform([] { return true; });
}

Task<Status> AdvisoryLocks::wait_for_lock(AdvisoryRequest request,
                                          const Interruption& interruption) {
  CO_ASSIGN_OR_RETURN(const Entry entry, begin_request(request.lock));
  const LockTarget target = make_target(request.lock);
  const WaitLimits limits{interruption, request.lock_timeout};
  Status status =
      co_await registry_.find_lock_table()->acquire_lock(owner_, target, request.lock.mode, limits);
  // A request that outlives its transaction or its session must not keep the lock.
  entry->second.is_granted |= status.has_value();
  if (status) status = interruption.check();
  co_return end_request(entry, request.scope, std::move(status));
}

Task<Status> AdvisoryLocks::acquire_lock(AdvisoryRequest request,
                                         std::shared_ptr<MemoryAccount> statement_memory) {
  std::shared_ptr<InactiveMemoryScope> scope = inactive_memory_.lock();
  if (!scope) inactive_memory_ = scope = std::make_shared<InactiveMemoryScope>(statement_memory);
  if (!wait_interruption_) wait_interruption_ = std::make_shared<Interruption>();
  const std::shared_ptr<Interruption> interruption = wait_interruption_;
  co_return co_await wait_for_lock(std::move(request), *interruption);
}

Task<Status> AdvisoryLocks::acquire_deferred_lock(const Interruption& interruption) {
  return wait_for_lock(std::exchange(deferred_request_, std::nullopt).value(), interruption);
}

void AdvisoryLocks::cancel_waits() {
  deferred_request_.reset();
  inactive_memory_.reset();
  if (wait_interruption_) std::exchange(wait_interruption_, nullptr)->is_canceled = true;
}

bool AdvisoryLocks::release_session_lock(const AdvisoryLock& lock) {
  const auto entry = uses_.find(lock);
  if (entry == uses_.end() || entry->second.session_count == 0) return false;
  set_session_count(entry, entry->second.session_count - 1);
  return true;
}

void AdvisoryLocks::release_session_locks() {
  for (auto entry = uses_.begin(); entry != uses_.end();) set_session_count(entry++, 0);
}

void AdvisoryLocks::release_transaction_locks(std::size_t kept_count) {
  cancel_waits();
  for (; transaction_locks_.size() > kept_count; transaction_locks_.pop_back()) {
    transaction_locks_.back()->second.is_held_by_transaction = false;
    release_if_unused(transaction_locks_.back());
  }
}

void AdvisoryLocks::begin_statement(bool defers_releases) {
  end_statement();
  statement_ = {defers_releases, transaction_locks_.size()};
}

bool AdvisoryLocks::discard_run() {
  StatementState& statement = statement_.value();
  for (const auto& [lock, count] : statement.session_counts) {
    const auto entry = uses_.find(lock);
    if (entry == uses_.end() || !entry->second.is_granted) return false;
  }
  for (const auto& [lock, count] : std::exchange(statement.session_counts, {})) {
    const auto entry = uses_.find(lock);
    retain_lock(entry);
    entry->second.session_count = count;
  }
  for (const auto entry : transaction_locks_ | std::views::drop(statement.transaction_lock_count))
    retain_lock(entry);
  release_transaction_locks(statement.transaction_lock_count);
  return true;
}

void AdvisoryLocks::end_statement() {
  const std::optional<StatementState> statement = std::exchange(statement_, std::nullopt);
  if (!statement) return;
  for (const auto entry : statement->retained_locks) {
    entry->second.is_retained = false;
    release_if_unused(entry);
  }
}

void AdvisoryLocks::set_session_count(Entry entry, std::uint64_t count) {
  const std::uint64_t previous_count = std::exchange(entry->second.session_count, count);
  if (statement_) {
    const auto initial = statement_->session_counts.try_emplace(entry->first, previous_count).first;
    if (statement_->defers_releases && count < initial->second) retain_lock(entry);
    if (count == initial->second) statement_->session_counts.erase(initial);
  }
  release_if_unused(entry);
}

void AdvisoryLocks::retain_lock(Entry entry) {
  if (!std::exchange(entry->second.is_retained, true))
    statement_.value().retained_locks.push_back(entry);
}

void AdvisoryLocks::release_if_unused(Entry entry) {
  const auto& [lock, uses] = *entry;
  if (uses.session_count > 0 || uses.is_held_by_transaction || uses.request_count > 0 ||
      uses.is_retained)
    return;
  if (uses.is_granted)
    registry_.find_lock_table()->release_lock(owner_, make_target(lock), make_mode_set(lock.mode));
  uses_.erase(entry);
  memory_.shrink(uses_.size() * kLockSize);
}

}  // namespace fenceline
