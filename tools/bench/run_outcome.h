#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/answer_checker.h"
#include "bench/run_record.h"

// Several clients can share the traffic of one run. The first one also runs the job, and then
// stores its outcome in the database for the others. Times pass between machines by the wall clock.
// These functions block.

namespace fenceline::bench {

/// What another client needs to check its answers and to divide them into phases.
struct RunOutcome {
  std::uint64_t seed = 0;
  std::vector<Phase> phases;
  /// By table, in the order of its changes.
  std::vector<std::vector<LsnBounds>> commits;
  /// See `CorrectionLog::get_commits`.
  std::vector<LsnBounds> corrections;
};

// A wall clock time is in nanoseconds since the Unix epoch.
std::int64_t convert_to_wall_clock(TimePoint time);
TimePoint convert_from_wall_clock(std::int64_t wall_clock_time);

[[nodiscard]] Status store_run_outcome(const std::string& dsn, const RunOutcome& outcome);

/// Returns the outcome of the run that ended last, if any.
[[nodiscard]] Result<std::optional<RunOutcome>> fetch_run_outcome(const std::string& dsn);

}  // namespace fenceline::bench
