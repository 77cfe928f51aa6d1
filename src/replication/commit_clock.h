#pragma once

#include "log/effects.h"
#include "log/log_state.h"

namespace fenceline {

/// The clock that dates the commits of a lease holder. Deterministic; performs no I/O.
///
/// It is the wall clock, unless two others contradict that: the store's, and the one that the
/// commits have followed so far. The latter is this server's monotonic clock or, at a takeover, the
/// clock of the former holder, of which `lease` says whether it agreed with the store's.
///
/// Invariant: no commit is dated before a time that this clock or a predecessor has shown, so the
/// result of AS OF that time stays. If the clock has moved back, the log records that.
class CommitClock {
 public:
  explicit CommitClock(const Effects& effects) : effects_(effects) {}

  /// Call it after each read of another server's lease. A clock that has just agreed with the store
  /// is not overruled by a store that jumps at the takeover.
  void compare_with_store();
  /// `lease` is the one that this server replaces.
  void continue_from(const proto::Lease& lease);
  void record_in(proto::Lease& lease);

  /// Call it after each event too, so that it notices each reading of the store's clock.
  absl::Time read_time();
  absl::Time get_next_commit_time(absl::Time last_commit_time);
  /// Returns the times that this clock shows for a second time, unless `state` has recorded them.
  std::optional<TimeRange> find_ambiguous_range(const LogState& state);
  /// Returns `read_time` if `now()` should show that in place of the wall clock.
  std::optional<absl::Time> find_corrected_time();

 private:
  struct Reading {
    absl::Time time;
    TimePoint monotonic_time;
    absl::Time wall_time;
  };

  absl::Duration get_elapsed_time(const Reading& reading) const;
  bool has_wall_clock_stepped(const Reading& reading) const;
  absl::Time select_time();
  /// False for a result of `select_time` that the store may be about to contradict.
  bool is_confirmed(absl::Time time) const;
  void distrust_store();

  const Effects& effects_;
  /// Whether the recent readings of the store's clock have agreed with this clock.
  bool is_store_trusted_ = false;
  TimePoint earliest_trust_;
  /// Of `read_time`, from the first reading of the store's clock on.
  std::optional<Reading> last_reading_;
  /// Of `compare_with_store`.
  std::optional<Reading> last_agreement_;
  TimePoint earliest_correction_;
  absl::Time served_time_;
  /// The lowest reading since the clock fell behind `served_time_`.
  absl::Time lowest_time_ = absl::InfiniteFuture();
};

/// Lets the first primary of an incarnation, whose `lease` replaces `last_lease`, continue the time
/// as after a takeover. A backup has had no holder, so the caller's `wall_time` takes its place.
void pass_on_clock(const proto::Lease& last_lease, absl::Time wall_time,
                   const std::optional<StoreTime>& store_time, proto::Lease& lease);

}  // namespace fenceline
