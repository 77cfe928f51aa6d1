#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <vector>

#include "log/log_reader.h"
#include "log/slot_writer.h"
#include "replication/lease_keeper.h"

namespace fenceline {

struct CommitProposal {
  std::uint64_t sequence = 0;
  /// A base version may be the new version of an earlier proposal that is still pending. This one
  /// then commits after that one, possibly in the same slot, or aborts with it.
  std::vector<TableChange> changes;
  std::vector<Garbage> garbage;
  /// The metadata objects that travel to the replicas with the commit.
  std::vector<StoredObject> streamed_objects;
  /// Called once. Errors: kSerializationFailure if the change will never appear;
  /// kCommitOutcomeUnknown.
  std::function<void(const Result<Lsn>&)> on_decision;
};

/// Appends one primary's records to the log, one slot at a time. Deterministic; performs no I/O.
class CommitPipeline {
 public:
  /// Called for each slot once it is durable and applied.
  using Publish = std::function<void(const SharedBytes&, const std::vector<StoredObject>&)>;

  /// `log` has just applied this primary's TAKEOVER.
  CommitPipeline(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
                 const LeaseKeeper& lease, Publish publish);
  /// Fails the transactions that are undecided.
  ~CommitPipeline();

  Epoch get_epoch() const { return epoch_; }
  bool is_fenced() const { return is_fenced_; }
  bool is_writing() const { return is_writing_; }
  bool is_idle() const { return pending_.empty() && !is_writing_; }

  /// Each call is for a higher sequence than the one before.
  void open_transaction(std::uint64_t sequence);
  /// Ends a transaction without a commit. Its objects become garbage. Ignored after
  /// `propose_commit`.
  void abandon_transaction(std::uint64_t sequence, bool has_objects);
  /// Appends INTENT.
  void propose_commit(CommitProposal proposal);
  /// Lets the proposal proceed to COMMIT, or to ABORT if `status` is an error.
  void finish_uploads(std::uint64_t sequence, const Status& status);

  /// Records that the oldest `batch_count` garbage batches are deleted.
  void record_collection(std::uint64_t batch_count, std::function<void()> on_durable);

 private:
  enum class Phase : std::uint8_t { kQueued, kIntentSent, kDecisionSent };

  struct Pending {
    CommitProposal proposal;
    TimePoint deadline;
    Phase phase = Phase::kQueued;
    std::optional<Status> upload_status;
    /// Set while its COMMIT is in the slot being written.
    std::optional<Lsn> lsn;
  };

  void poll();
  void write_next_slot();
  void add_transaction_records(proto::LogSlot& slot);
  void add_abort_record(proto::LogSlot& slot, std::uint64_t sequence);
  void handle_outcome(const SharedBytes& bytes, SlotOutcome outcome);
  void fail_transactions(bool is_slot_rejected);

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  const LeaseKeeper& lease_;
  Publish publish_;
  Epoch epoch_;
  bool is_fenced_ = false;
  bool is_writing_ = false;
  std::uint64_t next_sequence_ = 0;
  /// The transactions without a COMMIT or an ABORT, and whether each is still unproposed.
  std::map<std::uint64_t, bool> open_sequences_;
  std::vector<std::uint64_t> abandoned_sequences_;
  /// In the order of proposal.
  std::list<Pending> pending_;
  std::uint64_t collected_count_ = 0;
  std::function<void()> on_collection_durable_;
};

}  // namespace fenceline
