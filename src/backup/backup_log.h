#pragma once

#include "backup/log_fetch.h"
#include "object_store/s3_store.h"

namespace fenceline {

/// The log of a backup: the source's slots and snapshots, with a `lease` that has no holder, and an
/// `identity` with a secret of its own.
///
/// Invariant: one write moves the backup to its next position: that of the first of the new slots,
/// or that of `checkpoint`. Later slots and snapshots mean nothing until then.
///
/// Race: `reincarnate` promotes the backup while this process runs. It creates the next slot and
/// swaps `checkpoint`, so either write fails, and nothing that is live at its position is deleted.
class BackupLog {
 public:
  /// Claims an empty `target` for the source of `source_lease`, or reads its earlier backup.
  /// Errors: kObjectNotInPrerequisiteState if `target` holds anything else.
  static Task<Result<BackupLog>> open_log(ObjectStore& target, proto::Lease source_lease);

  /// Null until the first copy is complete.
  const LogState* get_state() const { return pointer_entity_tag_.empty() ? nullptr : &state_; }
  /// Whether `open_log` has found no earlier attempt.
  bool was_empty() const { return was_empty_; }
  IncarnationId get_incarnation() const { return state_.incarnation; }
  const proto::CheckpointPointer& get_pointer() const { return pointer_; }

  /// Errors: kObjectNotInPrerequisiteState if `state` of `source` lacks a slot of this log.
  Task<Status> check_continuation(ObjectReader& source, const LogState& state) const;

  /// Both require the objects of the new state. After an error, open the log again.
  Task<Status> append_slots(FetchedLog log);
  Task<Status> write_checkpoint(ObjectReader& source, LogState state, bool needs_sweep);
  Task<Status> record_sweep();

 private:
  explicit BackupLog(ObjectStore& target) : target_(&target) {}

  Task<Status> create_identity() const;
  Task<Status> swap_pointer(proto::CheckpointPointer pointer);

  ObjectStore* target_;
  LogState state_;
  proto::CheckpointPointer pointer_;
  EntityTag pointer_entity_tag_;
  bool was_empty_ = false;
};

}  // namespace fenceline
