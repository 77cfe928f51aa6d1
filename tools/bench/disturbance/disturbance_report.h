#pragma once

#include "bench/run_record.h"

namespace fenceline::bench {

/// Returns the report's member `disturbance`, which docs/benchmarking.md describes. `record` has
/// the phases control, disturbance and recovery, and its samples are sorted by arrival time.
Json summarize_disturbance(const RunRecord& record);

}  // namespace fenceline::bench
