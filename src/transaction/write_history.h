#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <span>

#include "transaction/lock_table.h"

/// Invariant: a statement changes or locks a row only if it has read the row's newest state.
///
/// The race: a statement learns its rows from a snapshot, and can lock them only afterwards.
/// Meanwhile another transaction can change one, propose that, and release its lock. So each
/// proposal records the locks under which it wrote, and their next holders look them up.
namespace fenceline {

/// Set when the outcome of a proposed commit may be told to its client.
using CommitDecision = AsyncValue<Result<Lsn>>;

/// What other transactions know about a proposed commit. Thread-safe.
struct Proposal {
  CommitDecision decision;
  /// Set once the end of its uploads is reported to the log, or it is withdrawn.
  AsyncValue<Status> upload_report;
  /// Whether later proposals omit its changes, because it or one of its bases has failed.
  std::atomic<bool> is_discarded = false;
};

using ProposalPointer = std::shared_ptr<Proposal>;

struct LockUse {
  LockTarget target;
  LockMode mode = LockMode::kAccessShare;
};

/// The mode that is recorded for a table whose rows were only stored differently.
inline constexpr LockMode kLayoutChangeMode = LockMode::kShareUpdateExclusive;

/// A table version includes the commits up to `lsn`, and the first `proposal_count` proposals.
struct ReadPosition {
  Lsn lsn;
  std::uint64_t proposal_count = 0;
};

/// The earlier writes under locks that conflict with those of a statement.
struct ConflictingWrites {
  std::vector<CommitDecision> undecided;
  /// Whether no proposed version has one of these. It can still be in the slot of its base, whose
  /// outcome is unknown.
  bool has_discarded_proposal = false;
  /// Whether one changed rows, and is not in the version that the statement has read.
  bool has_unread_change = false;
  /// Such writes up to this position may be forgotten.
  Lsn forgotten_lsn;
};

/// The writes of recent proposals. Performs no I/O.
class WriteHistory {
 public:
  /// `capacity` bounds the writes of decided proposals, at about 100 bytes each.
  explicit WriteHistory(std::size_t capacity = 250'000) : capacity_(capacity) {}

  std::uint64_t get_proposal_count() const { return proposal_count_; }
  ConflictingWrites find_writes(std::span<const LockUse> locks, ReadPosition position) const;

  void add_proposal(const ProposalPointer& proposal, std::span<const LockUse> writes);
  /// The changes are in each snapshot from `lsn` on. Has no effect after the decision.
  void record_position(const ProposalPointer& proposal, Lsn lsn);
  /// Forgets the proposal unless it has a position, and all that are in the oldest snapshot in use.
  void record_decision(const ProposalPointer& proposal, Lsn oldest_pinned_lsn);

 private:
  struct Record {
    /// Null once it is decided.
    ProposalPointer proposal;
    std::uint64_t index = 0;
    std::optional<Lsn> lsn;
    std::vector<std::size_t> target_hashes;
    /// Indexes in `evicted_lsns_`.
    std::vector<std::uint16_t> bucket_indexes;
  };

  struct Write {
    std::shared_ptr<const Record> record;
    LockMode mode;
  };

  void remove_writes(const Record& record);

  const std::size_t capacity_;
  /// By the hash of the target, the oldest first. A collision only causes a retry.
  absl::flat_hash_map<std::size_t, absl::InlinedVector<Write, 1>> writes_;
  absl::flat_hash_map<ProposalPointer, std::shared_ptr<Record>> undecided_;
  std::deque<std::shared_ptr<const Record>> committed_;
  std::size_t committed_write_count_ = 0;
  std::uint64_t proposal_count_ = 0;
  /// The last position that was forgotten because each snapshot in use had it.
  Lsn expired_lsn_;
  /// The last position that was forgotten for lack of capacity, overall and for each bucket of
  /// writes. A table has few of the buckets, so its load leaves other tables' positions unchanged.
  Lsn last_evicted_lsn_;
  std::vector<Lsn> evicted_lsns_;
};

}  // namespace fenceline
