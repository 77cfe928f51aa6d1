#include "transaction/proposed_commit.h"

#include <algorithm>

#include "common/assertion.h"
#include "common/interruptible_wait.h"

namespace fenceline {
namespace {

/// Reports the end of the uploads, unless the proposal was withdrawn by setting `report`.
/// It cannot commit before its predecessors, so it stays withdrawable until they have reported.
Task<> report_uploads(CommitLog& log, std::shared_ptr<Uploader> uploader, AsyncValue<Status> report,
                      std::vector<ProposalPointer> predecessors) {
  Status status = co_await uploader->wait_for_uploads();
  for (const ProposalPointer& predecessor : predecessors) {
    if (status) std::ignore = co_await predecessor->upload_report.wait();
  }
  if (report.set(status)) log.finish_uploads(uploader->get_transaction_id(), std::move(status));
}

}  // namespace

Result<ProposedCommit> ProposedCommit::propose_changes(PreparedCommit prepared, CommitLog& log,
                                                       ProposedVersions& proposed_versions,
                                                       LockValidator& lock_validator,
                                                       std::shared_ptr<Uploader> uploader,
                                                       const Executor& executor) {
  const std::vector<TableChange>& changes = prepared.changes;
  FENCELINE_ASSERT(!changes.empty());
  ProposedCommit commit(log, proposed_versions, uploader->get_transaction_id(), prepared);
  const ProposalPointer& own = commit.proposal_;
  if (!proposed_versions.add_proposal(own, changes, prepared.new_states, prepared.writes))
    return make_failed_predecessor_error();
  if (prepared.changes_definitions) {
    // Both lists are in the order of the tables.
    const auto get_id = [](const TableState& state) { return state.entry.id; };
    const auto change =
        std::ranges::mismatch(changes, prepared.new_states, {}, &TableChange::id, get_id).in1;
    if (change != changes.end()) proposed_versions.add_definition_change(*change, own->decision);
  }

  CommitProposal proposal{.changes = changes};
  uploader->fill_proposal(proposal);
  proposal.process_ids = std::move(prepared.process_ids);
  proposal.description = std::move(prepared.description);
  // Later proposals stay valid if the outcome of a durable commit is reported as unknown.
  proposal.on_durable = [&proposed_versions, own, changes] {
    proposed_versions.remove_proposal(own, changes, true);
  };
  proposal.on_decision = [&proposed_versions, &lock_validator, own,
                          changes](const Result<Lsn>& result) {
    if (!result && result.error().code == ErrorCode::kCommitOutcomeUnknown)
      lock_validator.record_unknown_outcome();
    proposed_versions.record_decision(own, changes, result);
    own->decision.set(result);
  };
  log.propose_commit(commit.transaction_, std::move(proposal));
  spawn_task(executor,
             report_uploads(log, std::move(uploader), own->upload_report, commit.predecessors_));
  return commit;
}

Task<Result<Lsn>> ProposedCommit::wait_for_decision(const WaitLimits& limits,
                                                    const ClientCheck& check_client) const {
  const auto has_reported = [](const ProposalPointer& other) {
    return other->upload_report.is_set();
  };
  const Deadline lock_deadline = limits.make_lock_deadline();
  // The log appends no COMMIT before the uploads are reported, so until then a failure is certain.
  for (Deadline check_time = make_deadline(kMinWithdrawalDelay); !has_reported(proposal_);
       check_time = get_next_check_time(limits.interruption)) {
    const std::optional<Result<Lsn>> result = co_await proposal_->decision.wait_until(check_time);
    if (result) co_return *result;
    // A withdrawal is of no use to a lost client, whose next session may already build on this.
    if (check_client && !check_client()) break;
    Status status = limits.interruption.check();
    if (status && Clock::now() >= lock_deadline &&
        !std::ranges::all_of(predecessors_, has_reported)) {
      status = make_predecessor_timeout_error();
    }
    if (!status && proposal_->upload_report.set(status)) {
      log_.finish_uploads(transaction_, status);
      proposed_versions_.remove_proposal(proposal_, changes_, false);
      co_return std::unexpected(status.error());
    }
  }
  co_return co_await proposal_->decision.wait();
}

}  // namespace fenceline
