#include "residency/pool_state.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "residency/column_selection.h"
#include "residency/layout_tracker.h"
#include "residency/range_handover.h"

namespace fenceline {
namespace {

/// The narrow columns take `narrow_fraction` of the blocks.
double compute_planned_size(const PartitionSize& size, const ResidencyTarget& target,
                            double narrow_fraction) {
  const int narrow_only_count = std::max(target.narrow_copy_count - target.copy_count, 0);
  return narrow_fraction * narrow_only_count * static_cast<double>(size.block_bytes) +
         static_cast<double>(size.block_bytes * target.copy_count +
                             size.metadata_bytes * target.metadata_copy_count);
}

/// The reports of the owners of one table.
class OwnerReports {
 public:
  OwnerReports(const PoolState& state, TableId id) {
    const std::shared_ptr<const TablePlan> plan = state.plan->get_table_plan(id);
    const std::shared_ptr<const TablePlan> reported_plan = state.reported_plan->get_table_plan(id);
    std::set<const TableFillProgress*> reports;
    for (const OwnedRange& range : plan->ranges) {
      const MemberIds& reported_owners =
          reported_plan->ranges[reported_plan->find_key_range(range.lower_key)].owners;
      reported_shares_.resize(std::max(reported_shares_.size(), range.owners.size()));
      for (const auto& [owner, share] : std::views::zip(range.owners, reported_shares_)) {
        const auto member = state.members.find(owner);
        if (member == state.members.end() || !std::ranges::contains(reported_owners, owner))
          continue;
        const auto table = member->second->tables.find(id);
        if (table == member->second->tables.end()) continue;
        reports.insert(table->second.get());
        share += 1;
      }
    }
    for (double& share : reported_shares_) share /= static_cast<double>(plan->ranges.size());
    for (const TableFillProgress* report : reports) {
      for (const PartitionFillProgress& partition : report->incomplete_partitions) {
        IncompleteSizes& sizes = incomplete_sizes_[partition.lower_bound];
        sizes.held_size += static_cast<double>(partition.held_size);
        sizes.expected_size += static_cast<double>(partition.expected_size);
      }
    }
  }

  /// Returns the bytes of `target` that the owners hold, if the partition had `size`.
  double compute_held_size(const PartitionSize& size, const ResidencyTarget& target,
                           double narrow_fraction) const {
    const double copy_count = std::lerp(
        count_copies(target.copy_count),
        count_copies(std::max(target.copy_count, target.narrow_copy_count)), narrow_fraction);
    const double reported_size =
        static_cast<double>(size.block_bytes) * copy_count +
        static_cast<double>(size.metadata_bytes) * count_copies(target.metadata_copy_count);
    const auto entry = incomplete_sizes_.find(size.lower_bound);
    if (entry == incomplete_sizes_.end()) return reported_size;
    // Reports are in disk space, which exceeds the stored size.
    const auto [held_size, expected_size] = entry->second;
    return reported_size *
           (1 - (expected_size - held_size) / std::max({expected_size, reported_size, 1.0}));
  }

 private:
  struct IncompleteSizes {
    double held_size = 0;
    double expected_size = 0;
  };

  /// Returns how many of the first `copy_count` copies have owners that report.
  double count_copies(std::size_t copy_count) const {
    return std::ranges::fold_left(reported_shares_ | std::views::take(copy_count), 0.0,
                                  std::plus());
  }

  /// By owner rank: the share of the ranges whose owner reports.
  std::vector<double> reported_shares_;
  absl::flat_hash_map<std::string_view, IncompleteSizes> incomplete_sizes_;
};

/// Returns a size of 0 if `layouts` lack the partition.
PartitionSize find_partition_size(const TableLayouts& layouts, TableId id,
                                  const EncodedKey& lower_bound) {
  const auto table = layouts.find(id);
  if (table == layouts.end()) return {};
  const TableLayout& layout = *table->second;
  const auto size = std::ranges::lower_bound(layout, lower_bound, {}, &PartitionSize::lower_bound);
  return size != layout.end() && size->lower_bound == lower_bound ? *size : PartitionSize();
}

}  // namespace

std::vector<PartitionResidency> PoolState::describe_partitions(const TableVersion& table) const {
  const TableId id = table.table_id;
  const std::shared_ptr<const TablePlan> table_plan = plan->get_table_plan(id);
  const std::shared_ptr<const TablePlan> reported_table_plan = reported_plan->get_table_plan(id);
  const OwnerReports reports(*this, id);
  const double narrow_size = sum_column_sizes(table_plan->column_sizes, table_plan->narrow_columns);
  const double narrow_fraction =
      narrow_size > 0 ? narrow_size / sum_column_sizes(table_plan->column_sizes, kAllColumns) : 0;
  std::vector<PartitionResidency> partitions;
  for (PartitionSize& size : measure_partitions(table.partitions)) {
    const PartitionSize reported_size =
        find_partition_size(*reported_layouts, id, size.lower_bound);
    // Only the layouts know which index segments are merged.
    if (!table.merged_segments.empty() && reported_size.block_bytes == size.block_bytes)
      size.metadata_bytes = reported_size.metadata_bytes;
    const ResidencyTarget& target = table_plan->find_target(size.lower_bound);
    ResidencyTarget reported = reported_table_plan->find_target(size.lower_bound);
    reported.copy_count = std::min(reported.copy_count, target.copy_count);
    reported.narrow_copy_count =
        std::min(table_plan->count_copies(reported_table_plan->find_target(size.lower_bound), 0),
                 table_plan->count_copies(target, 0));
    reported.metadata_copy_count =
        std::min(reported.metadata_copy_count, target.metadata_copy_count);
    const double planned_size = compute_planned_size(size, target, narrow_fraction);
    const double held_size = reports.compute_held_size(reported_size, reported, narrow_fraction);
    double fraction = size.block_bytes > 0 ? 0 : 1;
    if (planned_size > 0) fraction = std::clamp(held_size / planned_size, 0.0, 1.0);
    partitions.push_back({target.copy_count, fraction,
                          std::max(target.copy_count, target.narrow_copy_count),
                          target.metadata_copy_count});
  }
  return partitions;
}

bool PoolState::is_drained(MemberId member) const {
  const auto state = members.find(member);
  if (state != members.end() && !state->second->member.is_draining) return false;
  const auto is_owned = [&](const auto& entry) { return owns_any_range(*entry.second, member); };
  return std::ranges::none_of(plan->tables, is_owned) &&
         std::ranges::none_of(reported_plan->tables, is_owned);
}

PoolSummary PoolState::compute_summary() const {
  PoolSummary summary{members.size()};
  std::set<std::string_view> zones;
  for (const auto& state : members | std::views::values) {
    const std::string& zone = state->member.zone;
    if (zone.empty() || zones.insert(zone).second) ++summary.zone_count;
    summary.capacity += state->member.capacity_bytes;
    for (const auto& table : state->tables | std::views::values) {
      summary.expected_size += table->expected_size;
      summary.held_size += table->held_size;
    }
  }
  return summary;
}

std::vector<SizingOption> PoolState::list_sizing_options() const {
  std::vector<SizingOption> options;
  if (members.empty()) return options;
  const auto count = static_cast<double>(members.size());
  const auto capacity = static_cast<double>(compute_summary().capacity);
  for (const auto [factor, rate, replicated_share] :
       std::views::zip(kCapacityFactors, sizing.total_rates, sizing.replicated_shares)) {
    options.emplace_back(factor, static_cast<std::uint64_t>(factor * capacity / count),
                         static_cast<std::size_t>(std::ceil(factor * count)), rate,
                         sizing.total_rates.front() - rate, replicated_share);
  }
  return options;
}

}  // namespace fenceline
