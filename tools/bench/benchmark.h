#pragma once

#include "bench/options.h"
#include "bench/run_record.h"

namespace fenceline::bench {

/// Loads `options.dataset` on the `fast` store profile, and returns the figures of the load.
[[nodiscard]] Result<Json> load_dataset(const ClusterAddresses& cluster,
                                        const BenchmarkOptions& options);

/// Runs the traffic and the partition job on the loaded data, which `options.dataset` must
/// describe. A wrong answer is part of the record, not an error.
[[nodiscard]] Result<RunRecord> run_benchmark(const ClusterAddresses& cluster,
                                              const BenchmarkOptions& options);

}  // namespace fenceline::bench
