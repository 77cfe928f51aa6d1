#pragma once

#include <chrono>
#include <set>

#include "log/log_state.h"

namespace fenceline {

struct RestoredDatabase {
  /// As far as the log can be read.
  LogState state;
  bool is_log_complete = true;
  Epoch lease_epoch;
  /// The epochs that `state` lacks, and of which the bucket has uploads.
  std::set<Epoch> unlogged_epochs;
  /// The new fence takes the place of theirs.
  std::set<Epoch> epochs_without_fence;
};

/// The objects that start a new incarnation, in the order in which they must be written.
struct IncarnationPlan {
  /// Fences a primary that is only paused.
  proto::LogSlot fence;
  Checkpoint checkpoint;
  proto::Lease lease;
};

/// The history that a restore discarded has used slots and epochs that the bucket no longer shows,
/// and its servers can still have requests in flight. So the new incarnation's first slot and epoch
/// derive from `now`, and grow faster than a database uses them. Performs no I/O.
IncarnationPlan plan_incarnation(RestoredDatabase database, IncarnationId incarnation,
                                 std::chrono::system_clock::time_point now);

}  // namespace fenceline
