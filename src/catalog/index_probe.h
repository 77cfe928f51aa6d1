#pragma once

#include <span>
#include <vector>

#include "block_storage/partition_index.h"
#include "catalog/table_version.h"

/// A probe finds the locators of one value in the indexes of many partitions. It is one message to
/// the owner of the value's hash, which caches the filters and pages of its interval.
namespace fenceline {

struct PartitionLocators {
  std::size_t partition_index = 0;
  /// Sorted and disjoint. In a table without a primary key, they hold the results of
  /// `make_row_group_key`.
  std::vector<KeyRange> ranges;
};

/// Returns key ranges that hold every row of `partitions` whose `column` has one of `values`, in
/// the order of the partitions. Omits a partition without a match. Each range of `values` is one
/// point. `partitions` is sorted, and each has an index on `column` with segments.
Task<Result<std::vector<PartitionLocators>>> probe_indexes(CacheReader cache,
                                                           const TableVersion& table,
                                                           std::span<const std::size_t> partitions,
                                                           ColumnId column,
                                                           std::span<const KeyRange> values);

/// The handler of PeerRequestKind::kIndexProbe. It asks peers only for extents, and creates no task
/// if they need no wait.
PeerAnswer answer_index_probe(ObjectCache& cache, std::string body, ReadContext context);

}  // namespace fenceline
