#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "transaction/commit_dependencies.h"
#include "transaction/prepared_commit.h"

namespace fenceline {

/// Fails if the connection of a transaction's client is closed. May be empty.
using ClientCheck = std::function<Status()>;

/// A commit between its proposal to the log and its decision.
///
/// Invariant: the next holder of each lock of the transaction sees this commit's outcome or has it
/// as a predecessor. Only a proposed version makes it a predecessor, so the proposal releases only
/// the locks of tables that get one. The next holder of any other lock would miss the commit.
class ProposedCommit {
 public:
  /// Errors: kSerializationFailure if the predecessor of a changed table has already failed.
  static Result<ProposedCommit> propose_changes(PreparedCommit prepared, CommitLog& log,
                                                ProposedVersions& proposed_versions,
                                                LockValidator& lock_validator,
                                                std::shared_ptr<Uploader> uploader, LockSet& locks);

  /// Reports the end of the uploads to the log, after `predecessor_reports`. Until then `limits`
  /// can withdraw the proposal.
  /// Errors: those of `CommitProposal::on_decision`; kQueryCanceled; kLockNotAvailable.
  Task<Result<Lsn>> wait_for_decision(std::vector<AsyncValue<Status>> predecessor_reports,
                                      const WaitLimits& limits, const ClientCheck& check_client) &&;

 private:
  ProposedCommit(CommitLog& log, ProposedVersions& proposed_versions,
                 std::shared_ptr<Uploader> uploader, std::vector<TableChange> changes)
      : log_(log),
        proposed_versions_(proposed_versions),
        uploader_(std::move(uploader)),
        changes_(std::move(changes)) {}

  CommitLog& log_;
  ProposedVersions& proposed_versions_;
  std::shared_ptr<Uploader> uploader_;
  std::vector<TableChange> changes_;
  CommitDecision decision_;
  /// See `ProposedVersion::upload_report`.
  AsyncValue<Status> upload_report_;
};

}  // namespace fenceline
