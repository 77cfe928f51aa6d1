#include "transaction/commit_dependencies.h"

#include <algorithm>
#include <ranges>

#include "common/interruptible_wait.h"

namespace fenceline {

Result<NewestVersion> CommitDependencies::add_predecessor(TableId table) {
  NewestVersion newest = proposed_versions_.find_newest(table);
  if (write_set_.is_open(table) && has_predecessor(table) &&
      predecessors_[table].proposal->is_discarded) {
    return make_failed_predecessor_error();
  }
  if (newest.proposal) predecessors_[table].proposal = newest.proposal;
  return newest;
}

void CommitDependencies::add_visible_predecessor(TableId table) {
  if (ProposalPointer proposal = proposed_versions_.find_durable_proposal(table))
    predecessors_.try_emplace(table, std::move(proposal));
}

auto CommitDependencies::get_requirements(const reply::Rows& rows) const -> Requirements {
  // The previous holder of any lock may have changed a table that is not exclusive to this
  // transaction.
  const bool reads_only_own_tables =
      rows.tables &&
      std::ranges::all_of(*rows.tables, std::bind_front(&WriteSet::is_exclusive, &write_set_));
  return {reads_only_own_tables ? Scope::kOpenTables : Scope::kLockedTables};
}

auto CommitDependencies::get_requirements(reply::RowCount) -> Requirements {
  return {Scope::kOpenTables};
}

auto CommitDependencies::get_requirements(reply::ProvisionalSuccess) -> Requirements { return {}; }

auto CommitDependencies::get_requirements(reply::Failure failure) -> Requirements {
  // A lock timeout reveals no rows, and a second wait would double the timeout.
  if (failure.code == ErrorCode::kLockNotAvailable) return {};
  // A retry takes a duplicate key as the acknowledgment of its earlier attempt.
  return {.scope = Scope::kOpenTables,
          .awaits_unknown_outcomes = failure.code == ErrorCode::kUniqueViolation};
}

auto CommitDependencies::get_requirements(reply::HeldLocks locks) -> Requirements {
  return {.scope = Scope::kOpenTables, .log_read_timeout = locks.log_read_timeout};
}

/// The log orders a commit after the predecessors of its changed tables, and fails it with them.
auto CommitDependencies::get_requirements(reply::Commit) const -> Requirements {
  for (const auto& [table, predecessor] : predecessors_) {
    if (predecessor.is_lock_acknowledged && !write_set_.is_open(table))
      return {Scope::kLockedTables};
  }
  const auto tables = write_set_.get_tables() | std::views::values;
  return {std::ranges::all_of(tables, &OpenTable::is_changed) ? Scope::kNoTables
                                                              : Scope::kOpenTables};
}

/// A retry changes nothing if its earlier attempt is visible, and takes this reply as the
/// acknowledgment of that attempt. With IF EXISTS or IF NOT EXISTS, it has not even taken a lock.
auto CommitDependencies::get_requirements(reply::EmptyCommit commit) const -> Requirements {
  return {.scope = std::max(Scope::kOpenTables, get_requirements(reply::Commit()).scope),
          .awaits_visible_definitions = commit.has_executed_ddl,
          .log_read_timeout = commit.log_read_timeout,
          .awaits_unknown_outcomes = true};
}

Task<Status> CommitDependencies::wait_before_reply(Reply reply) {
  if (std::holds_alternative<reply::ProvisionalSuccess>(reply)) {
    for (auto& [table, predecessor] : predecessors_)
      predecessor.is_lock_acknowledged |= write_set_.is_open(table);
  }
  const Requirements requirements =
      std::visit([this](const auto& content) { return this->get_requirements(content); }, reply);
  if (requirements.scope == Scope::kNoTables) co_return Status();

  for (auto entry = predecessors_.begin(); entry != predecessors_.end();) {
    if (requirements.scope == Scope::kOpenTables && !write_set_.is_open(entry->first)) {
      ++entry;
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await wait_for_success(entry->second.proposal->decision, limits_.make_lock_deadline()));
    entry = predecessors_.erase(entry);
  }
  CO_RETURN_IF_ERROR(locks_.check_validity());
  if (requirements.awaits_visible_definitions) {
    const auto decisions = proposed_versions_.list_visible_definition_changes();
    for (const CommitDecision& decision : decisions)
      CO_RETURN_IF_ERROR(co_await wait_for_success(decision, kNoDeadline));
  }
  if (requirements.log_read_timeout && replication_.get_role() != ServerRole::kPrimary) {
    const Deadline deadline = make_deadline(*requirements.log_read_timeout);
    CO_RETURN_IF_ERROR(co_await fetch_latest_lsn(replication_, deadline, limits_.interruption));
  }
  CO_RETURN_IF_ERROR(locks_.check_validity());
  if (!requirements.awaits_unknown_outcomes) co_return Status();
  CO_RETURN_IF_ERROR(
      co_await run_interruptibly(replication_.confirm_unknown_outcomes(), limits_.interruption));
  co_return locks_.check_validity();
}

Task<Result<bool>> CommitDependencies::wait_for_decision(CommitDecision decision,
                                                         Deadline deadline) const {
  if (!decision.is_set()) record_transaction_wait("commit");
  while (true) {
    const Deadline check_time = std::min(deadline, get_next_check_time(limits_.interruption));
    const std::optional<Result<Lsn>> result = co_await decision.wait_until(check_time);
    if (result) co_return result->has_value();
    CO_RETURN_IF_ERROR(limits_.interruption.check());
    if (Clock::now() >= deadline) co_return make_predecessor_timeout_error();
  }
}

Task<Status> CommitDependencies::wait_for_success(CommitDecision decision,
                                                  Deadline deadline) const {
  CO_ASSIGN_OR_RETURN(const bool has_succeeded, co_await wait_for_decision(decision, deadline));
  co_return has_succeeded ? Status() : make_failed_predecessor_error();
}

Task<Status> CommitDependencies::wait_for_proposals(const TableEntry& table,
                                                    LockWaitPolicy policy) const {
  while (const ProposalPointer proposal = proposed_versions_.find_newest(table.id).proposal) {
    if (policy != LockWaitPolicy::kWait) {
      co_return make_error(ErrorCode::kLockNotAvailable, "could not obtain lock on relation \"{}\"",
                           table.name.name);
    }
    CO_ASSIGN_OR_RETURN(const bool has_succeeded, co_await wait_for_decision(proposal->decision));
    if (has_succeeded) break;
  }
  co_return Status();
}

std::function<Status()> CommitDependencies::make_validity_check() const {
  std::vector<ProposalPointer> proposals;
  for (const auto& [table, predecessor] : predecessors_) {
    if (write_set_.is_open(table)) proposals.push_back(predecessor.proposal);
  }
  return [&locks = locks_, proposals = std::move(proposals)]() -> Status {
    if (std::ranges::any_of(proposals,
                            [](auto& proposal) { return proposal->is_discarded.load(); }))
      return make_failed_predecessor_error();
    return locks.check_validity();
  };
}

Task<Result<Lsn>> fetch_latest_lsn(ReplicationStatus& replication, Deadline deadline,
                                   const Interruption& interruption) {
  const Result<Lsn> lsn =
      co_await run_interruptibly(replication.fetch_latest_lsn(deadline), interruption);
  if (lsn) co_return lsn;
  CO_RETURN_IF_ERROR(interruption.check());
  co_return make_error(ErrorCode::kSerializationFailure,
                       "cannot obtain the latest position: {}; retry the query",
                       lsn.error().message);
}

std::unexpected<Error> make_concurrent_update_error(const QualifiedName& table) {
  return make_error(ErrorCode::kSerializationFailure,
                    "could not serialize access due to concurrent update of table \"{}\"",
                    table.name);
}

std::unexpected<Error> make_failed_predecessor_error() {
  return make_error(ErrorCode::kSerializationFailure,
                    "a change that this transaction was based on failed; retry it");
}

std::unexpected<Error> make_predecessor_timeout_error() {
  return make_error(ErrorCode::kLockNotAvailable,
                    "canceling statement due to lock timeout on the previous writer's commit");
}

}  // namespace fenceline
