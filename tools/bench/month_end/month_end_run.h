#pragma once

#include "bench/options.h"
#include "bench/run_record.h"

namespace fenceline::bench {

/// Runs the phases of the profile `month-end`. `state` is the database's state before the run.
/// An overloaded or failing job, correction or export is part of the record, not an error.
[[nodiscard]] Result<RunRecord> run_month_end(const ClusterAddresses& cluster,
                                              const BenchmarkOptions& options,
                                              const Dataset& dataset, const DatabaseState& state);

}  // namespace fenceline::bench
