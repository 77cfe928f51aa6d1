#pragma once

#include "catalog/partition_map.h"

/// The state of an index in a whole table is derived from its partition map, so every server has
/// it.
namespace fenceline {

struct IndexProgress {
  /// Empty partitions count as finished.
  std::size_t finished_partition_count = 0;
  /// Approximate while a partition's index is unfinished.
  std::uint64_t indexed_row_count = 0;
};

IndexProgress compute_index_progress(const PartitionMap& partitions, ColumnId column);

/// Whether each partition with rows has a finished index of `column`.
bool is_index_finished(const PartitionMap& partitions, ColumnId column);

}  // namespace fenceline
