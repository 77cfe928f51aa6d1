#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "transaction/commit_dependencies.h"
#include "transaction/prepared_commit.h"

namespace fenceline {

/// Fails if the connection of a transaction's client is closed. May be empty.
using ClientCheck = std::function<Status()>;

/// An interruption withdraws a commit only if it takes longer, since that also fails the
/// transactions that share it or build on it.
inline constexpr Duration kMinWithdrawalDelay = std::chrono::seconds(1);

/// A commit between its proposal to the log and its decision. Each transaction that shares it has
/// a copy.
class ProposedCommit {
 public:
  /// Reports the end of the uploads to the log from `executor`, which is that of `uploader`.
  /// Errors: kSerializationFailure if the predecessor of a changed table has already failed.
  static Result<ProposedCommit> propose_changes(PreparedCommit prepared, CommitLog& log,
                                                ProposedVersions& proposed_versions,
                                                LockValidator& lock_validator,
                                                std::shared_ptr<Uploader> uploader,
                                                const Executor& executor);

  /// Until the uploads are reported, `limits` can withdraw the proposal.
  /// Errors: those of `CommitProposal::on_decision`; kQueryCanceled; kLockNotAvailable.
  Task<Result<Lsn>> wait_for_decision(const WaitLimits& limits,
                                      const ClientCheck& check_client) const;

 private:
  ProposedCommit(CommitLog& log, ProposedVersions& proposed_versions, TransactionId transaction,
                 const PreparedCommit& prepared)
      : log_(log),
        proposed_versions_(proposed_versions),
        transaction_(transaction),
        changes_(prepared.changes),
        predecessors_(prepared.predecessors) {}

  CommitLog& log_;
  ProposedVersions& proposed_versions_;
  TransactionId transaction_;
  std::vector<TableChange> changes_;
  std::vector<ProposalPointer> predecessors_;
  ProposalPointer proposal_ = std::make_shared<Proposal>();
};

}  // namespace fenceline
