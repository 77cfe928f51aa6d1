#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "replication/commit_pipeline.h"

namespace fenceline {

/// Keeps a transaction's objects from being collected. Releasing the last reference without a
/// commit makes them garbage; each upload must have ended by then.
struct TransactionTicket {
  /// Unique for all time. Object IDs and new table IDs derive from it.
  TransactionId id;
  std::atomic<bool> has_objects = false;
  /// Tells the replicas of a confirmed upload; see `Announcement`. Does not block. May be empty.
  std::function<void(const ObjectReference&, bool is_rewrite)> announce_object;
};

/// The write side of the log. Thread-safe.
class CommitLog {
 public:
  virtual ~CommitLog() = default;

  /// Errors: kReadOnlyTransaction unless this server is the primary.
  virtual Result<std::shared_ptr<TransactionTicket>> begin_transaction() = 0;

  /// Appends INTENT. Proposals are ordered as the calls are. `proposal.on_decision` succeeds after
  /// the commit is durable, recorded in `lease`, and visible in this server's `Catalog`.
  virtual void propose_commit(TransactionId id, CommitProposal proposal) = 0;

  /// Reports that every object of a proposal is confirmed in the store, or that one has failed.
  virtual void finish_uploads(TransactionId id, Status status) = 0;
};

}  // namespace fenceline
