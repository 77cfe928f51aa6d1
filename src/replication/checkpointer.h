#pragma once

#include "log/log_reader.h"
#include "replication/commit_pipeline.h"
#include "replication/protocol_options.h"
#include "replication/sweep_schedule.h"

namespace fenceline {

/// Writes a primary's checkpoints, and truncates the log behind them. Superseded slots and
/// snapshots stay for the retention period, up to 10 minutes, so that a copy in progress can still
/// read them. A contested slot gets a checkpoint at once; see `LeaseKeeper`.
/// Deterministic; performs no I/O.
class Checkpointer {
 public:
  Checkpointer(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
               LeaseKeeper& lease, CommitPipeline& pipeline);

  /// Whether `checkpoint` carries this primary's epoch. Nothing is deleted before that.
  bool has_claimed_checkpoint() const { return checkpoint_slot_ > 0; }
  /// Starts the checkpoint of a contested slot, releases the lease if that is overdue, and resumes
  /// the pipeline afterwards. Call it after each event.
  void finalize_contested_slot();

 private:
  struct PendingTruncation {
    SlotIndex slot = 0;
    TimePoint due_time;
  };

  /// Without a valid lease the bucket may have been restored, so nothing is written or deleted.
  bool has_valid_lease() const { return effects_.get_time() < pipeline_.get_expiry(); }
  /// Reads `checkpoint`, and stops the protocol if it was deleted. If it is behind the last one
  /// that this term wrote, ends the round until it is certain that the bucket was not restored.
  void read_pointer(
      std::function<void(const Result<proto::CheckpointPointer>&, const EntityTag&)> continuation);
  void wait_for_next_round();
  /// Whether the pipeline appends nothing until the next checkpoint.
  bool is_pipeline_blocked() const {
    return lease_.has_contested_slot() && !pipeline_.is_writing();
  }
  bool is_checkpoint_due() const;
  void verify_snapshot_if_due(const proto::CheckpointPointer& pointer);
  void start_checkpoint();
  void write_snapshot(const Checkpoint& checkpoint);
  void advance_pointer(const proto::CheckpointPointer& pointer);
  void replace_damaged_pointer(const proto::CheckpointPointer& pointer,
                               const EntityTag& entity_tag);
  /// Ends the round instead of calling `continuation` if the slot `index` may be a TAKEOVER.
  void require_no_fence(SlotIndex index, std::function<void()> continuation);
  void write_pointer(const proto::CheckpointPointer& pointer, const EntityTag& entity_tag);
  void schedule_truncation();
  void truncate_log_if_due();
  /// Ends the round instead of calling `continuation` if one may remain.
  void delete_superseded_objects(std::string_view prefix, std::function<void()> continuation);
  std::vector<std::string> select_superseded_keys(const std::vector<std::string>& keys) const;

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  LeaseKeeper& lease_;
  CommitPipeline& pipeline_;
  Epoch epoch_;
  SlotIndex fence_slot_;
  SlotIndex checkpoint_slot_ = 0;
  /// When `checkpoint` was first found behind `checkpoint_slot_`, if it still is.
  std::optional<TimePoint> regression_time_;
  /// From the start of a checkpoint, or the loss of its snapshot, until the store confirms the
  /// write of a pointer.
  bool has_unconfirmed_checkpoint_ = false;
  /// Whether a checkpoint has started since the pipeline became blocked.
  bool is_finalizing_;
  bool is_encoding_ = false;
  /// The lease is released if the pipeline is still blocked at this time.
  std::optional<TimePoint> finalization_deadline_;
  /// Slots and snapshots below this one are deleted.
  SlotIndex truncation_slot_ = 0;
  std::optional<PendingTruncation> pending_truncation_;
  TimePoint earliest_snapshot_time_;
  TimePoint snapshot_verification_time_;
  SweepSchedule truncation_schedule_;
};

}  // namespace fenceline
