#pragma once

#include "log/effects.h"
#include "log/log_format.h"

namespace fenceline {

struct CommitTime {
  absl::Time time;
  /// See `proto::LogRecord::clock_time`.
  std::optional<absl::Time> clock_time;
};

/// The clock that dates the commits of a lease holder. Deterministic; performs no I/O.
///
/// It is the wall clock, unless two others contradict that: the store's, and the one that the
/// commits have followed so far. The latter is this server's monotonic clock or, at a takeover, the
/// clock of the former holder, of which `lease` says whether it agreed with the store's.
///
/// Invariant: no commit is dated before a time that this clock or a predecessor has shown, so the
/// result of AS OF that time stays. If the clock has moved back, the commit records that.
class CommitClock {
 public:
  explicit CommitClock(const Effects& effects) : effects_(effects) {}

  /// `lease` is the one that this server replaces.
  void continue_from(const proto::Lease& lease);
  void record_in(proto::Lease& lease);

  /// Call it after each event too, so that it notices each reading of the store's clock.
  absl::Time read_time();
  CommitTime get_next_commit_time(absl::Time last_commit_time);
  /// Returns `read_time` if `now()` should show that in place of the wall clock.
  std::optional<absl::Time> find_corrected_time();

 private:
  struct Reading {
    absl::Time time;
    TimePoint monotonic_time;
    absl::Time wall_time;
  };

  absl::Time select_time();
  void distrust_store();

  const Effects& effects_;
  /// Whether the recent readings of the store's clock have agreed with this clock.
  bool is_store_trusted_ = false;
  TimePoint earliest_trust_;
  /// Of `read_time`, from the first reading of the store's clock on.
  std::optional<Reading> last_reading_;
  TimePoint earliest_correction_;
  absl::Time served_time_;
};

}  // namespace fenceline
