#include "residency/resident_partitions.h"

#include "block_storage/partition_index.h"

namespace fenceline {
namespace {

/// Whether the bounds of `column` in the partition `index` overlap those of the nearest partition
/// with rows on either side.
bool overlaps_neighbour(const PartitionPage& page, std::size_t index, ColumnId column) {
  const std::optional<SummaryView> own =
      find_summary(page.get_view(index).content.summaries, column);
  if (!own) return true;
  const auto overlaps_nearest = [&](auto positions) {
    for (const std::size_t position : positions) {
      const std::optional<std::string_view> summaries = page.find_summaries(position);
      if (!summaries) continue;
      const std::optional<SummaryView> other = find_summary(*summaries, column);
      return !other || (other->minimum <= own->maximum && other->maximum >= own->minimum);
    }
    return false;
  };
  return overlaps_nearest(std::views::iota(0UZ, index) | std::views::reverse) ||
         overlaps_nearest(std::views::iota(index + 1, page.size()));
}

}  // namespace

void visit_resident_partitions(const PartitionPage& page,
                               absl::FunctionRef<void(const PartitionView&)> visit,
                               ColumnMask omitted_indexes) {
  for (std::size_t index = 0; index < page.size(); ++index) {
    PartitionView partition = page.get_view(index);
    std::string packed_indexes;
    if (compute_index_size(partition.content) > 0) {
      std::vector<PartitionIndex> indexes = unpack_indexes(partition.content.indexes);
      std::erase_if(indexes, [&](const PartitionIndex& own) {
        return own.backfill || is_subset(get_column_bit(own.column), omitted_indexes) ||
               (own.is_ordered && !overlaps_neighbour(page, index, own.column));
      });
      partition.content.indexes = packed_indexes = pack_indexes(indexes);
    }
    visit(partition);
  }
}

}  // namespace fenceline
