#pragma once

#include "backup/backup_log.h"
#include "backup/object_copier.h"
#include "backup/orphan_sweeper.h"
#include "backup/returned_objects.h"
#include "log/backup_confirmations.h"

namespace fenceline {

struct BackupOptions {
  /// Of the target, and of a source that is a backup.
  Duration listing_delay = std::chrono::seconds(10);
  /// Each checkpoint overwrites one key, and a reader replays the slots after it one by one.
  SlotIndex checkpoint_interval = 1024;
  /// See `ObjectCopier`.
  std::function<Executor()> get_executor;
  /// These may be null.
  std::shared_ptr<const StoreClock> source_clock;
  std::shared_ptr<const StoreClock> target_clock;
};

struct BackupStatus {
  /// 0 until the first copy is complete.
  Lsn lsn;
  /// The position of the pass in progress, or of the last one.
  Lsn source_lsn;
  /// Of this process.
  CopyCounts counts;
  /// Two passes since the last success have met the same damaged object, so no copy is progress.
  bool is_blocked = false;
  /// The backup has each commit that was acknowledged before this time.
  std::optional<TimePoint> confirmation_time;
  /// The garbage batches from this one on can have objects that the backup still has to read.
  std::uint64_t held_garbage_ordinal = 0;
};

/// Copies a running database to another store, in passes. Use it on one thread.
///
/// Invariant: from its first checkpoint on, the target holds one position of the source's log, with
/// every object that the tables and the history of that position reference.
///
/// Race: the source collects an object before it is copied. The pass then fails before it writes
/// the log, and the next one copies a later position. The garbage of skipped positions is unknown,
/// so `checkpoint` records with that position that the target needs a sweep. See models/backup.pml.
class Backup {
 public:
  /// Only reads and lists `source`.
  Backup(ObjectStore& source, ObjectStore& target, BackupOptions options)
      : source_(source), target_(target), options_(std::move(options)) {}

  /// Advances the target to the source's present position. Errors: kObjectNotInPrerequisiteState
  /// and kUnsupportedFormatVersion are permanent. After any other, call it again.
  Task<Status> run_pass();
  /// Follows a successful pass. Records for the target's replicas when it had every commit. For a
  /// source that is a backup, that is the time which the source records.
  Task<Status> record_confirmation();
  /// It may run beside the other functions.
  Task<Status> delete_old_confirmations() const {
    return target_confirmations_.delete_old_confirmations();
  }

  /// Returns when `run_sweep` is due, if the last pass has succeeded and the target needs one.
  std::optional<TimePoint> get_sweep_time() const;
  Task<Status> run_sweep();
  /// See `OrphanSweeper`. It may run beside the functions above.
  Task<Status> delete_late_uploads() { return orphan_sweeper_.sweep_if_due(); }

  const BackupStatus& get_status() const { return status_; }

 private:
  /// For a source that is a backup, `next_slot` is that of its last listed `proto::LogEnd`.
  Task<Result<proto::Lease>> read_source_lease();
  Task<Status> copy_present_position();
  /// Precedes the read of the log of a source that is a backup.
  Task<> read_source_confirmation(IncarnationId incarnation);
  Task<Status> copy_position(FetchedLog source_log);
  Task<Status> copy_returned_objects();
  /// Waits for a pass that opens the target's log, if the last one has failed.
  Task<LogState> fetch_target_state() const;

  ObjectStore& source_;
  ObjectStore& target_;
  const BackupOptions options_;
  /// Absent after an error, which leaves the outcome of a write unknown.
  std::optional<BackupLog> log_;
  bool has_completed_fences_ = false;
  /// Of a source that is a backup, and when to list it again.
  std::optional<proto::LogEnd> source_end_;
  TimePoint source_listing_time_ = make_deadline(options_.listing_delay);
  /// The holder of the source's `lease` when its log was last compared with the target's.
  std::uint64_t compared_holder_id_ = 0;
  ConfirmationReader source_confirmations_{source_, options_.source_clock};
  ConfirmationWriter target_confirmations_{target_, options_.target_clock};
  /// What the last pass confirms if it has succeeded.
  std::optional<BackupConfirmation> confirmation_;
  ReturnedObjects returned_objects_{source_, target_};
  OrphanSweeper orphan_sweeper_{target_, [this] { return fetch_target_state(); }};
  BackupStatus status_;
  /// The messages about damage since the last success, until `status_.is_blocked`.
  std::set<std::string> damage_messages_;
  /// From this time on, listings show all garbage that the target has missed.
  TimePoint complete_listing_time_;
  std::optional<TimePoint> sweep_time_;
  Duration sweep_retry_delay_{};
};

}  // namespace fenceline
