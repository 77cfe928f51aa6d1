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
  /// The metadata objects that travel to the replicas ahead of the intent.
  std::vector<StoredObject> streamed_objects;
  /// Called once. Errors: kSerializationFailure if the change will never appear;
  /// kProgramLimitExceeded, likewise; kCommitOutcomeUnknown.
  std::function<void(const Result<Lsn>&)> on_decision;
  /// Optional. Called when the commit is durable and applied, unless it is decided already. The
  /// decision is then success, once `lease` records the slot, or kCommitOutcomeUnknown.
  std::function<void()> on_durable;
  /// The sessions whose transactions share this commit. The log does not store them.
  std::vector<std::int32_t> process_ids;
  /// A serialized `proto::CommitDescription`.
  std::string description;
  /// A serialized `proto::HistoryUpdate`, in place of `changes`. The proposal then gets a HISTORY
  /// record instead of an INTENT and a COMMIT.
  std::string history_update;
};

/// Takes what the primary sends to its followers.
class SlotPublisher {
 public:
  virtual ~SlotPublisher() = default;

  /// The write of the slot with the intents of `changes`, which wrote `objects`, has started.
  virtual void publish_objects(const std::vector<StoredObject>& objects,
                               const std::vector<TableChange>& changes) = 0;
  /// `slot` is durable and applied.
  virtual void publish_slot(const SharedBytes& slot) = 0;
  /// For a large slot these two replace `publish_slot`: its write has started; it is durable and
  /// applied. See `StreamVerifier::add_unconfirmed_slot`.
  virtual void publish_unconfirmed_slot(const SharedBytes& slot) = 0;
  virtual void publish_confirmation(Checksum slot_checksum) = 0;
};

/// Appends one primary's records to the log, one slot at a time. Deterministic; performs no I/O.
class CommitPipeline {
 public:
  /// `log` has just applied this primary's TAKEOVER.
  CommitPipeline(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
                 LeaseKeeper& lease, SlotPublisher& publisher);
  /// Fails the transactions that are undecided.
  ~CommitPipeline();

  Epoch get_epoch() const { return epoch_; }
  /// Whether the log or the lease shows that this term has ended.
  bool is_superseded() const;
  /// The term may append and answer as the primary before this time.
  TimePoint get_expiry() const { return is_superseded() ? TimePoint() : lease_.get_expiry(); }
  /// When the slot in flight was first sent.
  std::optional<TimePoint> get_write_time() const { return write_time_; }
  bool is_writing() const { return write_time_.has_value(); }
  bool is_idle() const { return pending_.empty() && !is_writing(); }

  /// Each call is for a higher sequence than the one before. The transaction sees every commit up
  /// to `begin_lsn`.
  void open_transaction(std::uint64_t sequence, Lsn begin_lsn);
  /// Reports that a transaction uploads and proposes nothing more. Unless it commits, its objects
  /// become garbage.
  void close_transaction(std::uint64_t sequence, bool has_objects);
  /// Appends INTENT.
  void propose_commit(CommitProposal proposal);
  /// Lets the proposal proceed to COMMIT, or to ABORT if `status` is an error.
  void finish_uploads(std::uint64_t sequence, const Status& status);
  /// Ends the commit timeout of each proposal now, and rejects later proposals. Returns whether one
  /// is pending.
  bool expire_proposals();

  /// Call it when a contested slot has become final.
  void resume_appending() { write_next_slot(); }
  /// Removes the oldest `batch_count` garbage batches, and appends `deferred_batches`.
  void record_collection(std::uint64_t batch_count,
                         const std::vector<proto::GarbageBatch>& deferred_batches,
                         std::function<void()> on_durable);

 private:
  enum class Phase : std::uint8_t { kQueued, kIntentSent, kDecisionSent };

  struct Pending {
    CommitProposal proposal;
    TimePoint deadline;
    Phase phase = Phase::kQueued;
    std::optional<Status> upload_status;
    /// Set while its COMMIT is in the slot being written.
    std::optional<Lsn> lsn;
    /// Whether it is a restore or an update of the history, which the history's state must allow.
    bool depends_on_history = false;
  };

  struct OpenTransaction {
    Lsn begin_lsn;
    /// Whether it has a proposal without a COMMIT or an ABORT.
    bool is_proposed = false;
    bool is_closed = false;
  };

  /// Answers the client at once. The next slot has the ABORT.
  static void reject_proposal(Pending& pending, const std::unexpected<Error>& error);
  /// For a proposal whose COMMIT is in the slot `write_index_`.
  void report_unknown_outcome(Pending& pending, std::string_view cause);
  void poll();
  void write_next_slot();
  void publish_objects();
  void add_transaction_records(proto::LogSlot& slot);
  void add_abort_record(proto::LogSlot& slot, CommitProposal& proposal, std::string_view cause);
  void handle_outcome(SlotIndex index, const SharedBytes& bytes, SlotOutcome outcome);
  void acknowledge_commit(SlotIndex index, Pending& pending);
  void abort_commits(SlotIndex rejected_index);
  void fail_transactions();

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  LeaseKeeper& lease_;
  SlotPublisher& publisher_;
  Epoch epoch_;
  bool is_fenced_ = false;
  bool rejects_proposals_ = false;
  std::optional<TimePoint> write_time_;
  /// Of the slot that was sent last.
  SlotIndex write_index_ = 0;
  /// When the write of the previous slot ended.
  TimePoint last_outcome_time_;
  std::uint64_t next_sequence_ = 0;
  /// A client that gets an unknown outcome releases its locks, although its commit may still
  /// appear. This is the last commit that did. A transaction that began before it may have missed
  /// it, and must not commit.
  Lsn late_commit_lsn_;
  /// The transactions without a COMMIT or an ABANDON, by sequence.
  std::map<std::uint64_t, OpenTransaction> open_transactions_;
  std::vector<std::uint64_t> abandoned_sequences_;
  /// In the order of proposal.
  std::list<Pending> pending_;
  /// The COLLECTED record of the next slot.
  std::optional<proto::LogRecord> collection_;
  std::function<void()> on_collection_durable_;
};

}  // namespace fenceline
