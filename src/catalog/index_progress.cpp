#include "catalog/index_progress.h"

#include <algorithm>

#include "block_storage/partition_index.h"

namespace fenceline {

IndexProgress compute_index_progress(const PartitionMap& partitions, ColumnId column) {
  IndexProgress progress;
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    const ContentView content = partitions.get_view(index).content;
    if (content.is_empty() || find_index(content.indexes, column)) {
      ++progress.finished_partition_count;
      progress.indexed_row_count += content.row_count;
    } else if (const auto state = find_backfill(content.indexes, column)) {
      progress.indexed_row_count +=
          content.row_count - std::min(content.row_count, state->remaining_row_count);
    }
  }
  return progress;
}

bool is_index_finished(const PartitionMap& partitions, ColumnId column) {
  return compute_index_progress(partitions, column).finished_partition_count == partitions.size();
}

}  // namespace fenceline
