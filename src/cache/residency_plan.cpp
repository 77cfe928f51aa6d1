#include "cache/residency_plan.h"

#include <algorithm>

#include "common/assertion.h"

namespace fenceline {
namespace {

/// Returns the index of the last element whose `lower_bound` member is at most `value`.
std::size_t find_interval(const auto& intervals, const auto& value, auto lower_bound) {
  const auto next = std::ranges::upper_bound(intervals, value, std::less(), lower_bound);
  FENCELINE_ASSERT(next != intervals.begin());
  return static_cast<std::size_t>(next - intervals.begin()) - 1;
}

template <typename Interval, typename Bound>
bool ascends_from_minimum(const std::vector<Interval>& intervals, Bound Interval::* lower_bound) {
  return !intervals.empty() && intervals.front().*lower_bound == Bound() &&
         std::ranges::adjacent_find(intervals, std::greater_equal(), lower_bound) ==
             intervals.end();
}

}  // namespace

bool TablePlan::is_valid() const {
  return ascends_from_minimum(ranges, &OwnedRange::lower_key) &&
         ascends_from_minimum(ranges, &OwnedRange::lower_hash) &&
         ascends_from_minimum(targets, &ResidencyTarget::lower_bound);
}

std::size_t TablePlan::find_key_range(std::string_view key) const {
  return find_interval(ranges, key, &OwnedRange::lower_key);
}

std::size_t TablePlan::find_hash_range(std::uint64_t hash) const {
  return find_interval(ranges, hash, &OwnedRange::lower_hash);
}

std::uint64_t TablePlan::compute_copy_id(std::size_t range_index, std::size_t owner_rank) const {
  const std::uint64_t upper_hash =
      range_index + 1 < ranges.size() ? ranges[range_index + 1].lower_hash : 0;
  return ranges[range_index].lower_hash * 0x9e3779b97f4a7c15 + upper_hash + owner_rank;
}

KeyRange TablePlan::get_key_bounds(std::size_t range_index) const {
  KeyRange bounds{ranges[range_index].lower_key};
  if (range_index + 1 < ranges.size()) bounds.upper = ranges[range_index + 1].lower_key;
  return bounds;
}

const ResidencyTarget& TablePlan::find_target(std::string_view partition_lower_bound) const {
  return targets[find_interval(targets, partition_lower_bound, &ResidencyTarget::lower_bound)];
}

std::size_t TablePlan::count_copies(const ResidencyTarget& target, ColumnMask columns) const {
  return is_subset(columns, narrow_columns) ? std::max(target.copy_count, target.narrow_copy_count)
                                            : target.copy_count;
}

Placement TablePlan::make_placement(TableId table, std::size_t range_index,
                                    std::size_t copy_count) const {
  const OwnedRange& range = ranges[range_index];
  return {table.value + range.lower_hash, range.owners, std::max<std::size_t>(copy_count, 1),
          table};
}

std::shared_ptr<const TablePlan> ResidencyPlan::get_table_plan(TableId table) const {
  static const TablePlan kDefaultPlan;
  const auto entry = tables.find(table);
  if (entry != tables.end()) return entry->second;
  return {std::shared_ptr<void>(), &kDefaultPlan};
}

}  // namespace fenceline
