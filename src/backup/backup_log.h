#pragma once

#include "backup/log_fetch.h"
#include "object_store/s3_store.h"

namespace fenceline {

/// The log of a backup: the source's slots and snapshots, with a `lease` that has no holder, and an
/// `identity` with a secret of its own.
///
/// Invariant: one write moves the backup to its next position: that of the first of the new slots,
/// or that of `checkpoint`. Later slots and snapshots mean nothing until then, so only the
/// `proto::LogEnd` that follows that write distinguishes a lost slot from an unfinished pass.
///
/// Race: `reincarnate` promotes the backup while this process runs. It creates the next slot and
/// swaps `checkpoint`, so either write fails, and nothing that is live at its position is deleted.
class BackupLog {
 public:
  /// Claims an empty `target` for the source of `source_lease`, or reads its earlier backup.
  /// Errors: kObjectNotInPrerequisiteState if `target` holds anything else.
  static Task<Result<BackupLog>> open_log(ObjectStore& target, proto::Lease source_lease);

  /// Null until the first copy is complete, and from the opening of a damaged log until
  /// `write_checkpoint` replaces it.
  const LogState* get_state() const { return has_state_ ? &state_ : nullptr; }
  /// Whether `open_log` has found no earlier attempt.
  bool was_empty() const { return was_empty_; }
  IncarnationId get_incarnation() const { return state_.incarnation; }
  const proto::CheckpointPointer& get_pointer() const { return pointer_; }

  /// Errors: kObjectNotInPrerequisiteState if `state` of `source` lacks a slot of this log, or has
  /// another incarnation.
  Task<Status> check_continuation(ObjectReader& source, const LogState& state) const;
  /// Does the same for a source with `lease` that has no slot after this log. Requires a state.
  Task<Status> check_same_history(ObjectReader& source, proto::Lease lease) const;

  /// Both require the objects of the new state. After an error, open the log again.
  Task<Status> append_slots(FetchedLog log);
  Task<Status> write_checkpoint(ObjectReader& source, LogState state, bool needs_sweep);
  Task<Status> record_sweep();
  /// Both write what an interrupted pass or release 3 has omitted, or the store has lost.
  Task<Status> record_log_end() const;
  Task<Status> complete_fences(ObjectReader& source) const {
    return copy_fences(source, state_, 0);
  }

 private:
  explicit BackupLog(ObjectStore& target) : target_(&target) {}

  Task<Status> read_state(proto::Lease lease, ObjectContent stored_pointer);
  Task<Status> create_identity();
  Task<Status> write_log_end(Epoch epoch) const;
  Task<Status> copy_fences(ObjectReader& source, const LogState& state, SlotIndex first_slot) const;
  Task<Status> copy_fence(ObjectReader& source, SlotIndex index, Epoch epoch) const;
  Task<Status> swap_pointer(proto::CheckpointPointer pointer);

  ObjectStore* target_;
  LogState state_;
  proto::CheckpointPointer pointer_;
  EntityTag pointer_entity_tag_;
  bool has_state_ = false;
  bool has_identity_ = false;
  bool was_empty_ = false;
};

}  // namespace fenceline
