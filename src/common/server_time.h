#pragma once

#include <absl/time/time.h>

#include <optional>

#include "common/clock.h"

namespace fenceline {

/// The time of `now()` and of the history: that of the wall clock, unless it is corrected.
/// Thread-safe.
absl::Time get_server_time();

/// Makes `get_server_time` run on the monotonic clock, with `time` at `monotonic_time`, until the
/// wall clock steps. An empty `time` ends the correction. Call it on one thread.
void correct_server_time(std::optional<absl::Time> time, TimePoint monotonic_time);

/// While the clock is behind `time` by at most 2 s, `get_server_time` returns `time` instead.
void set_server_time_floor(absl::Time time);

}  // namespace fenceline
