#include "residency/index_selection.h"

#include <functional>
#include <map>
#include <numeric>
#include <ranges>

#include "residency/disk_space.h"
#include "residency/read_priority.h"

namespace fenceline {
namespace {

/// A probe that misses reads a directory or a filter, and then a page.
constexpr double kRequestsPerProbe = 2;
/// A held index ranks higher by this factor, so that noise does not load it repeatedly.
constexpr double kHeldIndexFactor = 2;

struct RankedIndex {
  TableDraft* table = nullptr;
  IndexCandidate candidate;
  /// The disk space of one copy.
  double bytes = 0;
  /// Includes the second copies, which an index has together with its partition.
  double planned_bytes = 0;
  double read_density = 0;
};

/// Whether a column group of `priority` gets a second copy if the pool has room.
bool can_replicate(std::uint8_t priority, std::span<const PlannerMember> members) {
  return priority >= kPopularPriority && members.size() > 1;
}

std::vector<RankedIndex> list_indexes(PlanDraft& draft, std::span<const PlannerMember> members) {
  std::vector<RankedIndex> indexes;
  for (TableDraft& table : draft.tables) {
    if (table.retained_plan) continue;
    std::map<ColumnMask, RankedIndex> table_indexes;
    double table_share = 0;
    for (const auto& [partition, size] : std::views::zip(table.partitions, *table.layout)) {
      table_share += partition.read_share;
      const auto estimate_bytes = [&](ColumnMask held_indexes) -> double {
        return estimate_metadata_bytes(size, table.ranges.size(), ~held_indexes);
      };
      // The index of a column can have several entries: its own segments, and the merged ones.
      ColumnMask visited_columns = 0;
      for (const IndexSize& index : size.indexes) {
        const ColumnMask column = get_column_bit(index.column);
        if (is_subset(column, visited_columns)) continue;
        visited_columns |= column;
        const double bytes = std::max(estimate_bytes(column) - estimate_bytes(0), 0.0);
        RankedIndex& ranked = table_indexes[column];
        ranked.bytes += bytes;
        ranked.planned_bytes +=
            can_replicate(partition.narrow_priority, members) ? 2 * bytes : bytes;
      }
    }
    for (auto& [column, ranked] : table_indexes) {
      ranked.table = &table;
      ranked.candidate = {table.id, column, table_share, !is_subset(column, table.omitted_indexes)};
      indexes.push_back(ranked);
    }
  }
  return indexes;
}

/// Returns, for each priority, the bytes of the copies of blocks that have it or a higher one.
std::vector<double> sum_preceding_bytes(const PlanDraft& draft,
                                        std::span<const PlannerMember> members) {
  std::vector<double> sums(kMaxPriority + 1);
  const auto add_group = [&](std::uint8_t priority, double bytes) {
    // A restored plan can have any priority.
    priority = std::min(priority, kMaxPriority);
    sums[priority] += bytes;
    if (can_replicate(priority, members)) sums[priority - kSecondCopyPriorityOffset] += bytes;
  };
  for (const PartitionDraft& partition : draft.partitions) {
    add_group(partition.narrow_priority, partition.narrow_bytes);
    add_group(partition.priority, partition.block_bytes - partition.narrow_bytes);
  }
  std::partial_sum(sums.rbegin(), sums.rend(), sums.rbegin());
  return sums;
}

}  // namespace

void select_indexes(PlanDraft& draft, const IndexUsage& usage,
                    std::span<const PlannerMember> members, const PlannerOptions& options) {
  const double capacity_bytes = sum_capacities(members);
  if (!usage.has_enough_samples() || capacity_bytes == 0) return;
  std::vector<RankedIndex> indexes = list_indexes(draft, members);
  // The manifests, the tables with a retained plan, and the indexes that are selected so far.
  double required_bytes = sum_retained_bytes(members);
  double block_bytes = 0;
  for (TableDraft& table : draft.tables) {
    table.omitted_indexes = 0;
    if (table.retained_plan) continue;
    for (const PartitionSize& size : *table.layout) {
      required_bytes += estimate_metadata_bytes(size, table.ranges.size(), kAllColumns);
      block_bytes += static_cast<double>(size.block_bytes);
    }
  }
  const std::vector<double> shares = usage.estimate_probe_shares(
      indexes | std::views::transform(&RankedIndex::candidate) | std::ranges::to<std::vector>());
  for (auto&& [index, share] : std::views::zip(indexes, shares)) {
    index.read_density = kRequestsPerProbe * (index.candidate.is_held ? kHeldIndexFactor : 1) *
                         share * block_bytes / (index.bytes + 1);
  }
  std::ranges::stable_sort(indexes, std::greater(), &RankedIndex::read_density);
  const std::vector<double> preceding_bytes = sum_preceding_bytes(draft, members);
  for (const RankedIndex& index : indexes) {
    const auto priority = static_cast<std::uint8_t>(compute_priority_level(index.read_density));
    const double limit_share =
        options.resident_share - (index.candidate.is_held ? 0 : kHysteresisShare);
    // In a pool that is too small for the popular data, TargetSelection limits the metadata.
    if (priority >= kPopularPriority ||
        required_bytes + preceding_bytes[priority] + index.planned_bytes <=
            limit_share * capacity_bytes) {
      required_bytes += index.planned_bytes;
    } else {
      index.table->omitted_indexes |= index.candidate.column;
    }
  }
}

}  // namespace fenceline
