#pragma once

#include <string>

#include "bench/options.h"

// The clients of one `month-end` run agree on its start through rows of `bench_outcome`. Times pass
// between machines by the wall clock. These functions block.
// Errors: kTimeout if another client does not reach the same point.

namespace fenceline::bench {

/// Client 0 calls this once the tables have the state from which every client plans the run.
[[nodiscard]] Status announce_run(const std::string& primary_dsn, const BenchmarkOptions& options);
/// Each other client calls this before it reads that state.
[[nodiscard]] Status wait_for_run(const std::string& primary_dsn, const BenchmarkOptions& options);

// After the warm-up:
[[nodiscard]] Status wait_for_other_clients(const std::string& primary_dsn,
                                            const BenchmarkOptions& options);
/// Returns at the start of the base phase, which client 0 chooses, and the others read.
[[nodiscard]] Result<TimePoint> wait_for_common_start(const std::string& primary_dsn,
                                                      const BenchmarkOptions& options);

}  // namespace fenceline::bench
