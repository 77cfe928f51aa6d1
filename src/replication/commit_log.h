#pragma once

#include <memory>
#include <vector>

#include "common/event.h"
#include "log/table_change.h"

namespace fenceline {

/// Keeps a transaction's objects from being collected. Releasing the last copy without a commit
/// makes them garbage; each upload must have ended or timed out by then.
struct TransactionTicket {
  virtual ~TransactionTicket() = default;
  /// Unique for all time. Object IDs and new table IDs derive from it.
  TransactionId id;
};

struct CommitRequest {
  std::shared_ptr<const TransactionTicket> ticket;
  /// A base version may be the new version of a request submitted earlier that is still pending.
  /// This request then commits after that one, possibly in the same slot, or aborts with it.
  std::vector<TableChange> changes;
  std::vector<Garbage> garbage;
  /// The metadata objects that travel to the replicas with the commit.
  std::vector<StoredObject> streamed_objects;
  /// Set once every object of the transaction is confirmed in the store, or one has failed.
  AsyncValue<Status> uploads;
};

/// The write side of the log. Thread-safe.
class CommitLog {
 public:
  virtual ~CommitLog() = default;

  /// Errors: kReadOnlyTransaction unless this server is the primary.
  virtual Result<std::shared_ptr<const TransactionTicket>> begin_transaction() = 0;

  /// Appends INTENT at once and COMMIT after the uploads. Requests are ordered as the calls are.
  /// The value is set after the commit is durable and visible in this server's `Catalog`.
  /// Errors: kSerializationFailure if the change will never appear; kCommitOutcomeUnknown.
  virtual AsyncValue<Result<Lsn>> submit_commit(CommitRequest request) = 0;
};

}  // namespace fenceline
