#pragma once

#include "bench/cluster.h"
#include "bench/options.h"

namespace fenceline::bench {

/// Sends the main job's mix of lookups to a generated archive, and checks each answer. After a
/// steady phase, it starts an index build on the largest table, which then also gets a new month.
/// No lookup is retried. Blocks. Errors: `kWrongAnswerCode`; those of the statements.
Result<Json> run_archive_job(const ClusterAddresses& cluster, const ArchiveLayout& layout,
                             const BenchmarkOptions& options);

}  // namespace fenceline::bench
