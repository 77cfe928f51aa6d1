#pragma once

#include <set>
#include <vector>

#include "history/history_reader.h"
#include "history/purge_request.h"

/// The changes of the history's state. Each function reads the bucket at most, and returns one
/// HISTORY record, which the log accepts only if the state is still the one that was read.
namespace fenceline {

struct HistoryStep {
  /// Changes nothing but the revision.
  explicit HistoryStep(const HistoryState& state) {
    *update.mutable_index() = *state.index;
    update.mutable_index()->set_revision(state.index->revision() + 1);
  }

  proto::HistoryUpdate update;
  /// To be uploaded before the record.
  std::vector<StoredObject> objects;
  std::vector<Garbage> garbage;
};

/// The number of garbage entries at which a step ends, so that its slot has about 2 MB.
inline constexpr std::size_t kMaxStepGarbageCount = 1 << 16;

/// Gives a purge a batch in the garbage queue, if it has no other. No object has epoch 0.
inline constexpr Garbage kPlaceholderGarbage{{ObjectId{.kind = ObjectKind::kBlock}}};

// segment_step.cpp
bool is_segment_due(const HistoryState& state, std::size_t segment_commit_count);
/// Moves recent commits to a new segment, which `transaction` uploads.
Task<Result<HistoryStep>> plan_segment(const HistoryReader& reader, TransactionId transaction);

// expiry_step.cpp
/// The wait between two examinations of the history, which is all that a clock's jump can shorten.
Duration get_history_poll_interval(Duration retention);
/// The waited time between two calls of `plan_expiry`, which a takeover can add to the retention.
Duration get_expiry_interval(Duration retention);
/// Adds `waited_time` to the history's clock, and records that the log ends at `lsn` at `now`.
/// Expires the versions that both this clock and the wall clock show as replaced `retention` ago.
HistoryStep plan_expiry(const HistoryState& state, Lsn lsn, Duration waited_time, absl::Time now,
                        Duration retention);

// release_step.cpp
/// Makes garbage of what the oldest expired commits have unlinked, unless a later version of any
/// table references it. With `tolerates_damage`, the objects about which a missing or damaged
/// object leaves doubt stay in the bucket.
Task<Result<HistoryStep>> plan_release(const HistoryReader& reader, bool tolerates_damage);

// purge_step.cpp
/// Half of the garbage queue's limit, at about 30 bytes for each entry.
inline constexpr std::size_t kMaxPurgedObjectCount = 4'000'000;
struct PurgePlan {
  HistoryStep step;
  PurgeReport report;
  /// The tables whose merged index segments may have the keys of purged rows. If there is one,
  /// `step` is unusable: drop those segments, and plan again with these as `cleared_tables`.
  std::vector<TableEntry> merged_tables;
};
/// Ends the former versions of the named tables of `find_purge_scope`. So end those of each table
/// that has held their rows or referenced one of their objects, or whose merged segments may have
/// their keys. Without `has_transfers`, commits bypass the history, so that can be any table.
/// Errors: also kDependentObjectsStillExist if another table still references one of those objects;
/// kProgramLimitExceeded.
Task<Result<PurgePlan>> plan_purge(const HistoryReader& reader, std::vector<QualifiedName> names,
                                   bool has_transfers = true,
                                   std::set<TableId> cleared_tables = {});

}  // namespace fenceline
