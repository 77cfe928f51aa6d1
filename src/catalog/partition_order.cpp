#include "catalog/partition_order.h"

#include <algorithm>

namespace fenceline {
namespace {

/// A small partition has no summary of the partition column, so its definition is used for that.
std::optional<SummaryView> find_bounds(const TableDefinition& definition,
                                       const PartitionView& partition, ColumnId column) {
  if (column != definition.partition_column || definition.has_default_partition ||
      !std::ranges::contains(definition.primary_key, column))
    return find_summary(partition.content.summaries, column);
  // Ranges are disjoint, so the lower bound alone orders this one among the rows of the others.
  if (!partition.is_list())
    return SummaryView{column, partition.lower_bound, partition.lower_bound};
  RecordReader values(partition.list_values);
  const std::string_view first = values.read_sized_bytes();
  SummaryView bounds{column, first, first};
  while (!values.is_at_end()) {
    const std::string_view value = values.read_sized_bytes();
    bounds = {column, std::min(bounds.minimum, value), std::max(bounds.maximum, value)};
  }
  return bounds;
}

}  // namespace

std::optional<PartitionOrder> PartitionOrder::sort_partitions(
    const TableVersion& table, std::span<const std::size_t> partitions, ColumnId column,
    bool is_descending) {
  struct Bounds {
    /// In the direction of the sort.
    std::string_view first;
    std::string_view last;
    std::size_t partition_index = 0;
  };
  if (partitions.size() < 2) return std::nullopt;
  std::vector<Bounds> sorted;
  sorted.reserve(partitions.size());
  for (const std::size_t index : partitions) {
    const auto summary = find_bounds(*table.definition, table.partitions.get_view(index), column);
    if (!summary || summary->has_null) return std::nullopt;
    Bounds& bounds = sorted.emplace_back(summary->minimum, summary->maximum, index);
    if (is_descending) std::swap(bounds.first, bounds.last);
  }
  std::ranges::sort(sorted, {}, &Bounds::first);
  const std::size_t middle = sorted.size() / 2;
  if (is_descending ? sorted.back().last <= sorted[sorted.size() - 1 - middle].first
                    : sorted.front().last >= sorted[middle].first)
    return std::nullopt;
  PartitionOrder order;
  order.is_descending_ = is_descending;
  for (const Bounds& bounds : sorted) {
    order.partitions_.push_back(bounds.partition_index);
    order.bounds_.push_back(bounds.first);
  }
  return order;
}

bool PartitionOrder::precedes_unread(const ColumnVector& column, std::size_t row,
                                     std::size_t unread_count) const {
  if (unread_count == 0) return true;
  EncodedKey value;
  append_key_value(value, column, row);
  return is_descending_ ? value > bounds_[unread_count - 1]
                        : value < bounds_[bounds_.size() - unread_count];
}

}  // namespace fenceline
