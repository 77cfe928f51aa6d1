#pragma once

#include "bench/run_record.h"

namespace fenceline::bench {

/// Computes the figures of a run. Its member `answers.passed` is false if an answer was wrong, a
/// query failed, or 0.01% of the queries during and after the job were refused.
Json build_report(RunRecord record);
/// The same for the phases of the profile `month-end`.
Json build_month_end_report(RunRecord record);

}  // namespace fenceline::bench
