#include "transaction/proposed_commit.h"

#include <algorithm>

#include "common/assertion.h"
#include "common/interruptible_wait.h"

namespace fenceline {
namespace {

/// An interruption withdraws a proposal only if its uploads take longer, since that also fails the
/// transactions that build on it.
constexpr Duration kMinWithdrawalDelay = std::chrono::seconds(1);

/// Reports the end of the uploads, unless the proposal was withdrawn by setting `report`.
/// It cannot commit before its predecessors, so it stays withdrawable until they have reported.
Task<> report_uploads(CommitLog& log, std::shared_ptr<Uploader> uploader, AsyncValue<Status> report,
                      std::vector<AsyncValue<Status>> predecessor_reports) {
  Status status = co_await uploader->wait_for_uploads();
  for (const AsyncValue<Status>& predecessor_report : predecessor_reports) {
    if (status) std::ignore = co_await predecessor_report.wait();
  }
  if (report.set(status)) log.finish_uploads(uploader->get_transaction_id(), std::move(status));
}

}  // namespace

Result<ProposedCommit> ProposedCommit::propose_changes(PreparedCommit prepared, CommitLog& log,
                                                       ProposedVersions& proposed_versions,
                                                       LockValidator& lock_validator,
                                                       std::shared_ptr<Uploader> uploader,
                                                       LockSet& locks) {
  const std::vector<TableChange>& changes = prepared.changes;
  FENCELINE_ASSERT(!changes.empty());
  ProposedCommit commit(log, proposed_versions, std::move(uploader), changes);
  // Statements are planned and described without a wait for predecessors, so a change of names or
  // definitions gets no proposed version.
  std::vector<ProposedVersion> versions;
  if (!prepared.changes_definitions) {
    for (TableState& state : prepared.new_states)
      versions.push_back({std::move(state), commit.decision_, commit.upload_report_});
  }
  if (!proposed_versions.add_proposal(changes, versions)) return make_failed_predecessor_error();
  if (prepared.changes_definitions)
    proposed_versions.add_definition_change(changes[0], commit.decision_);

  CommitProposal proposal{.changes = changes};
  commit.uploader_->fill_proposal(proposal);
  // Later proposals stay valid if the outcome of a durable commit is reported as unknown.
  proposal.on_durable = [&proposed_versions, changes] {
    proposed_versions.remove_proposal(changes, true);
  };
  proposal.on_decision = [&proposed_versions, &lock_validator, changes,
                          decision = commit.decision_](const Result<Lsn>& result) {
    if (!result && result.error().code == ErrorCode::kCommitOutcomeUnknown)
      lock_validator.record_unknown_outcome();
    proposed_versions.remove_proposal(changes, result.has_value());
    decision.set(result);
  };
  log.propose_commit(commit.uploader_->get_transaction_id(), std::move(proposal));
  for (const ProposedVersion& version : versions) {
    for (const QualifiedName& name : list_relation_names(version.state.entry))
      locks.release_lock({LockKind::kRelation, name});
  }
  return commit;
}

Task<Result<Lsn>> ProposedCommit::wait_for_decision(
    std::vector<AsyncValue<Status>> predecessor_reports, const WaitLimits& limits,
    const ClientCheck& check_client) && {
  const Executor executor = co_await asio::this_coro::executor;
  spawn_task(executor, report_uploads(log_, uploader_, upload_report_, predecessor_reports));
  const Deadline lock_deadline = limits.make_lock_deadline();
  // The log appends no COMMIT before the uploads are reported, so until then a failure is certain.
  for (Deadline check_time = make_deadline(kMinWithdrawalDelay); !upload_report_.is_set();
       check_time = get_next_check_time(limits.interruption)) {
    const std::optional<Result<Lsn>> result = co_await decision_.wait_until(check_time);
    if (result) co_return *result;
    // A withdrawal is of no use to a lost client, whose next session may already build on this.
    if (check_client && !check_client()) break;
    Status status = limits.interruption.check();
    if (status && Clock::now() >= lock_deadline &&
        !std::ranges::all_of(predecessor_reports, &AsyncValue<Status>::is_set)) {
      status = make_predecessor_timeout_error();
    }
    if (!status && upload_report_.set(status)) {
      log_.finish_uploads(uploader_->get_transaction_id(), status);
      proposed_versions_.remove_proposal(changes_, false);
      co_return std::unexpected(status.error());
    }
  }
  co_return co_await decision_.wait();
}

}  // namespace fenceline
