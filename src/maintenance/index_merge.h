#pragma once

#include "maintenance/table_job.h"

namespace fenceline {

struct MergeStepLimits {
  std::size_t max_memory_size = 0;
  /// Bounds the work that a takeover wastes, here to about 500 MB.
  std::size_t max_shard_count = 128;
  /// Merging an index during its build would copy its entries many times.
  bool skips_unfinished_indexes = false;
};

/// Returns the next step towards few index segments for each lookup, or null if there is none. A
/// step writes some shards of a merged segment, or releases those that have become useless. See
/// catalog/merged_segment.h. `table` must outlive the result. A merged segment with a shard in
/// `lost_objects` is useless.
Task<Result<std::unique_ptr<TableStep>>> make_index_merge_step(
    ObjectCache& cache, const TableVersion& table, MergeStepLimits limits,
    const std::set<ObjectId>& lost_objects);

}  // namespace fenceline
