#pragma once

#include <atomic>
#include <span>
#include <string>

#include "bench/job_plan.h"
#include "common/result.h"

namespace fenceline::bench {

struct LoadOptions {
  std::string primary_dsn;
  std::size_t connection_count = 1;
  /// Is increased by the estimated row count of each transaction that commits.
  std::atomic<std::uint64_t>* loaded_row_count = nullptr;
};

// These create tables, replacing any of the same name, and fill them with parallel COPY. Small
// tables share a transaction, and the partitions of a large one are loaded into staging tables and
// exchanged. They block.

[[nodiscard]] Status load_tables(const Dataset& dataset, const LoadOptions& options);
[[nodiscard]] Status load_staging_tables(const Dataset& dataset,
                                         std::span<const ChangeSequence> sequences,
                                         const LoadOptions& options);

}  // namespace fenceline::bench
