#include "residency/residency_planner.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/assertion.h"
#include "residency/column_selection.h"
#include "residency/disk_space.h"
#include "residency/index_selection.h"
#include "residency/omitted_indexes.h"
#include "residency/range_assignment.h"
#include "residency/read_priority.h"
#include "residency/target_selection.h"

namespace fenceline {
namespace {

/// The usual size of a row group. Two ranges hold the one at their boundary.
constexpr std::uint64_t kRowGroupBytes = 28'000;
constexpr std::size_t kMaxSampledPartitionCount = 16;
/// In each partition, because the samples of partitions with the same keys coincide.
constexpr double kSampleCountPerRange = 16;
/// Key samples are renewed once the table's size or range count has grown by this factor.
constexpr double kResamplingFactor = 1.5;
/// One plan may start the moves of this period.
constexpr Duration kMoveBurstPeriod = std::chrono::seconds(30);
/// A forecast takes about as long as the rest of a plan.
constexpr Duration kForecastIntervalPerPartition = std::chrono::microseconds(60);
/// Columns are measured only if the data exceeds this share of the pool, and so may not fit twice,
/// and only in tables that have a partition of this size.
constexpr double kMinMeasuredPoolShare = 0.35;
constexpr std::uint64_t kMinMeasuredPartitionBytes = 64 << 10;

void set_metadata_bytes(TableDraft& table) {
  if (table.retained_plan) return;
  for (auto&& [partition, size] : std::views::zip(table.partitions, *table.layout))
    partition.metadata_bytes =
        estimate_metadata_bytes(size, table.ranges.size(), table.omitted_indexes);
}

double sum_table_bytes(const TableLayouts& tables) {
  double bytes = 0;
  for (const auto& layout : tables | std::views::values) bytes += sum_bytes(*layout);
  return bytes;
}

/// `density` is that of the whole partition. The narrow columns get a priority of their own if they
/// have a larger share of its reads than of its bytes.
void set_priorities(PartitionDraft& partition, double density, double narrow_read_fraction,
                    double narrow_size_fraction, const ResidencyTarget& previous) {
  if (narrow_read_fraction > narrow_size_fraction && narrow_size_fraction > 0) {
    partition.narrow_priority =
        compute_priority(density * narrow_read_fraction / narrow_size_fraction,
                         std::max(previous.priority, previous.narrow_priority));
    density *= (1 - narrow_read_fraction) / (1 - narrow_size_fraction);
  }
  partition.priority = compute_priority(density, previous.priority);
  partition.narrow_priority = std::max(partition.narrow_priority, partition.priority);
}

/// Asks for partitions that are spread evenly over those that the owners hold or mostly read.
KeySampleRequest make_sample_request(const TableDraft& table, double range_count) {
  std::uint8_t min_priority = 0;
  for (const PartitionDraft& partition : table.partitions)
    min_priority = std::clamp(partition.priority, min_priority, kPopularPriority);
  std::vector<const EncodedKey*> bounds;
  for (const auto& [partition, size] : std::views::zip(table.partitions, *table.layout)) {
    if (partition.copy_count > 0 || partition.priority >= min_priority)
      bounds.push_back(&size.lower_bound);
  }
  KeySampleRequest request{table.id};
  const std::size_t count = std::min(bounds.size(), kMaxSampledPartitionCount);
  for (std::size_t index = 1; index <= count; ++index)
    request.partitions.push_back(*bounds[index * bounds.size() / count - 1]);
  request.sample_count = count * static_cast<std::size_t>(kSampleCountPerRange * range_count);
  return request;
}

std::vector<ResidencyTarget> make_targets(const TableDraft& table) {
  std::vector<ResidencyTarget> targets;
  for (const auto& [partition, size] : std::views::zip(table.partitions, *table.layout)) {
    ResidencyTarget target{targets.empty() ? EncodedKey() : targets.back().lower_bound,
                           partition.copy_count, partition.metadata_copy_count, partition.priority};
    if (partition.narrow_copy_count > partition.copy_count)
      target.narrow_copy_count = partition.narrow_copy_count;
    if (partition.narrow_priority > partition.priority)
      target.narrow_priority = partition.narrow_priority;
    if (!targets.empty() && targets.back() == target) continue;
    if (!targets.empty()) target.lower_bound = size.lower_bound;
    targets.push_back(std::move(target));
  }
  if (targets.empty()) targets.emplace_back();
  return targets;
}

/// Omits the ranges.
TablePlan make_table_plan(const TableDraft& table) {
  TablePlan plan{{}, make_targets(table), table.narrow_columns, table.column_sizes};
  set_omitted_indexes(plan, table.omitted_indexes);
  return plan;
}

}  // namespace

void ResidencyPlanner::restore_plan(std::shared_ptr<const ResidencyPlan> plan) {
  FENCELINE_ASSERT(plan != nullptr);
  plan_ = std::move(plan);
  is_plan_restored_ = true;
  for (const auto& [id, table] : plan_->tables) {
    std::vector<ColumnSize> sizes = list_column_sizes(*table);
    if (!sizes.empty()) measured_columns_.try_emplace(id, std::move(sizes));
  }
}

void ResidencyPlanner::set_key_samples(TableId table, std::vector<KeySample> samples) {
  sampled_keys_.insert_or_assign(table, SampledKeys{KeyDistribution(std::move(samples))});
}

void ResidencyPlanner::set_column_sizes(TableId table, std::vector<ColumnSize> sizes) {
  measured_columns_.insert_or_assign(table, MeasuredColumns{std::move(sizes)});
}

std::vector<EncodedKey> ResidencyPlanner::list_split_keys(TableId table) const {
  return plan_->get_table_plan(table)->ranges | std::views::drop(1) |
         std::views::transform(&OwnedRange::lower_key) | std::ranges::to<std::vector>();
}

void ResidencyPlanner::remove_split_keys(TableId table, std::vector<EncodedKey> keys) {
  removed_split_keys_[table] = std::move(keys);
}

std::shared_ptr<const TablePlan> remove_ranges(TablePlan table,
                                               const std::vector<EncodedKey>& split_keys) {
  std::erase_if(table.ranges, [&](const OwnedRange& range) {
    return std::ranges::contains(split_keys, range.lower_key);
  });
  return std::make_shared<const TablePlan>(std::move(table));
}

std::vector<OwnedRange> ResidencyPlanner::list_remaining_ranges(TableId id) const {
  std::vector<OwnedRange> ranges = plan_->get_table_plan(id)->ranges;
  if (const auto keys = removed_split_keys_.find(id); keys != removed_split_keys_.end()) {
    std::erase_if(ranges, [&](const OwnedRange& range) {
      return std::ranges::contains(keys->second, range.lower_key);
    });
  }
  return ranges;
}

void ResidencyPlanner::add_unreadable_tables(std::span<const TableId> tables,
                                             PlanDraft& draft) const {
  for (const TableId id : tables) {
    TableDraft table{.id = id, .ranges = list_remaining_ranges(id)};
    table.retained_plan = plan_->get_table_plan(id);
    // A second owner without a load would be replaced.
    table.loads.fill({.bytes = 1});
    draft.tables.push_back(std::move(table));
  }
}

PlanDraft ResidencyPlanner::make_draft(const TableLayouts& tables,
                                       const PopularityModel& popularity) const {
  const std::vector<float> read_shares = popularity.estimate_read_shares(tables);
  double total_bytes = 0;
  for (const auto& layout : tables | std::views::values) {
    for (const PartitionSize& size : *layout) total_bytes += static_cast<double>(size.block_bytes);
  }
  PlanDraft draft;
  draft.partitions.reserve(read_shares.size());
  for (const auto& [id, layout] : tables) {
    const std::shared_ptr<const TablePlan> plan = plan_->get_table_plan(id);
    TableDraft table{.id = id, .layout = layout.get(), .ranges = list_remaining_ranges(id)};
    table.omitted_indexes = get_omitted_indexes(*plan);
    if (const auto measured = measured_columns_.find(id); measured != measured_columns_.end()) {
      table.column_sizes = measured->second.sizes;
      table.narrow_columns = select_narrow_columns(popularity.estimate_column_shares(id),
                                                   table.column_sizes, plan->narrow_columns);
    }
    const double packed_fraction =
        table.column_sizes.empty() ? 1 : sum_column_sizes(table.column_sizes, kAllColumns);
    const double narrow_fraction = sum_column_sizes(table.column_sizes, table.narrow_columns);
    const std::vector<float> narrow_read_fractions =
        popularity.estimate_narrow_fractions(id, layout->size(), table.narrow_columns);
    const std::uint64_t duplicate_bytes = (plan->ranges.size() - 1) * kRowGroupBytes;
    auto target = plan->targets.begin();
    for (const auto& [size, narrow_read_fraction] :
         std::views::zip(*layout, std::views::reverse(narrow_read_fractions))) {
      while (target + 1 != plan->targets.end() && target[1].lower_bound <= size.lower_bound)
        ++target;
      const auto stored_bytes =
          static_cast<double>(size.block_bytes + std::min(size.block_bytes, duplicate_bytes));
      const auto estimate_bytes = [&](double fraction) {
        return estimate_disk_bytes(static_cast<std::uint64_t>(fraction * stored_bytes),
                                   plan->ranges.size());
      };
      const float read_share = read_shares[draft.partitions.size()];
      draft.partitions.push_back({
          .block_bytes = estimate_bytes(packed_fraction),
          .read_share = read_share,
          .table_index = static_cast<std::uint32_t>(draft.tables.size()),
          .previous_copy_count = target->copy_count,
          .previous_metadata_copy_count = target->metadata_copy_count,
          .narrow_bytes = estimate_bytes(narrow_fraction),
          .narrow_read_share = read_share * narrow_read_fraction,
          .previous_narrow_copy_count = std::max(target->copy_count, target->narrow_copy_count),
      });
      // The last partition's metadata includes the merged index of the whole table.
      const double density =
          read_share * (total_bytes + 1) / static_cast<double>(size.block_bytes + 1);
      set_priorities(draft.partitions.back(), density, narrow_read_fraction,
                     narrow_fraction > 0 ? narrow_fraction / packed_fraction : 0, *target);
    }
    table.partitions = std::span(draft.partitions).last(layout->size());
    draft.tables.push_back(std::move(table));
  }
  return draft;
}

std::vector<TableId> ResidencyPlanner::list_unmeasured_tables(const TableLayouts& tables,
                                                              double capacity_bytes) {
  std::erase_if(measured_columns_,
                [&](const auto& entry) { return !plan_->tables.contains(entry.first); });
  std::vector<TableId> ids;
  if (sum_table_bytes(tables) < kMinMeasuredPoolShare * capacity_bytes || capacity_bytes == 0)
    return ids;
  for (const auto& [id, layout] : tables) {
    if (std::ranges::none_of(*layout, [](const PartitionSize& size) {
          return size.block_bytes >= kMinMeasuredPartitionBytes;
        }))
      continue;
    const SamplingState state{.table_bytes = sum_bytes(*layout),
                              .newest_partition = layout->back().lower_bound};
    const auto entry = measured_columns_.find(id);
    MeasuredColumns* measured = entry == measured_columns_.end() ? nullptr : &entry->second;
    if (measured != nullptr && !measured->state) measured->state = state;
    if (measured == nullptr ||
        state.table_bytes > kResamplingFactor * measured->state->table_bytes ||
        state.newest_partition != measured->state->newest_partition)
      ids.push_back(id);
  }
  return ids;
}

PlanningResult ResidencyPlanner::make_plan(const TableLayouts& tables,
                                           const PopularityModel& popularity,
                                           std::span<const PlannerMember> members, TimePoint now,
                                           std::span<const TableId> unreadable_tables) {
  // An erased key must leave the plan also while no replica can take part in a new one.
  const auto keep_owners = [this] {
    for (const auto& [id, keys] : std::exchange(removed_split_keys_, {})) {
      if (!plan_->tables.contains(id)) continue;
      const auto plan = std::make_shared<ResidencyPlan>(*plan_);
      plan->tables[id] = remove_ranges(*plan->tables[id], keys);
      plan_ = plan;
    }
    return PlanningResult{plan_};
  };
  if (members.empty()) return keep_owners();
  std::vector<PlannerMember> owners = update_members(members, now);
  if (std::ranges::all_of(members, &PlannerMember::is_draining)) {
    if (!owners.empty()) return keep_owners();
    // The grace period of the last other replica has ended, so the drains are suspended.
    owners.assign(members.begin(), members.end());
    std::ranges::sort(owners, {}, &PlannerMember::id);
  }
  std::erase_if(sampled_keys_, [&](const auto& entry) { return !tables.contains(entry.first); });
  PlanDraft draft = make_draft(tables, popularity);
  add_unreadable_tables(unreadable_tables, draft);
  removed_split_keys_.clear();
  select_indexes(draft, popularity.get_index_usage(), owners, options_);
  for (TableDraft& table : draft.tables) set_metadata_bytes(table);
  TargetSelection selection(draft, owners, options_);
  if (now >= next_forecast_time_) {
    forecast_ = selection.forecast_capacities();
    next_forecast_time_ = now + kForecastIntervalPerPartition * std::ssize(draft.partitions);
  }
  selection.select_for_pool();
  std::vector<KeySampleRequest> requests;
  for (TableDraft& table : draft.tables) update_ranges(table, owners, requests);
  using Seconds = std::chrono::duration<double>;
  const double move_rate = options_.moved_bytes_per_second;
  move_end_time_ = std::max(move_end_time_, now);
  const double moved_bytes = assign_owners(
      draft.tables, owners, move_rate * Seconds(now + kMoveBurstPeriod - move_end_time_).count());
  move_end_time_ += std::chrono::round<Duration>(Seconds(moved_bytes / move_rate));
  selection.select_for_owners();
  publish_draft(draft);
  return {plan_, std::move(requests), list_unmeasured_tables(tables, sum_capacities(owners))};
}

std::vector<PlannerMember> ResidencyPlanner::update_members(
    std::span<const PlannerMember> connected, TimePoint now) {
  for (KnownMember& known : members_ | std::views::values) known.member.is_absent = true;
  for (const PlannerMember& member : connected) members_[member.id] = {member, now};
  if (std::exchange(is_plan_restored_, false)) {
    // A plan has no zones or capacities, so an absent owner is assumed to be like the others.
    const auto capacity = static_cast<std::uint64_t>(sum_capacities(connected)) / connected.size();
    for (const auto& table : plan_->tables | std::views::values) {
      for (const OwnedRange& range : table->ranges) {
        for (const MemberId id : range.owners)
          members_.try_emplace(
              id, PlannerMember{.id = id, .capacity_bytes = capacity, .is_absent = true}, now);
      }
    }
  }
  std::erase_if(members_, [&](const auto& entry) {
    return now - entry.second.last_seen_time > options_.grace_period;
  });
  return members_ | std::views::values | std::views::transform(&KnownMember::member) |
         std::views::filter(std::not_fn(&PlannerMember::is_draining)) |
         std::ranges::to<std::vector>();
}

void ResidencyPlanner::update_ranges(TableDraft& table, std::span<const PlannerMember> members,
                                     std::vector<KeySampleRequest>& requests) {
  const auto entry = sampled_keys_.find(table.id);
  SampledKeys* keys = entry == sampled_keys_.end() ? nullptr : &entry->second;
  table.range_shares =
      compute_range_shares(table.ranges, keys != nullptr ? &keys->distribution : nullptr);
  if (table.retained_plan || !can_balance_members(members)) return;
  const double max_share = compute_max_range_share(table, members);
  merge_smallest_ranges(table, max_share);
  if (max_share >= 1) return;
  const SamplingState state{sum_bytes(*table.layout), std::ceil(1 / max_share),
                            table.layout->back().lower_bound};
  if (keys != nullptr && !keys->state) keys->state = state;
  if (keys == nullptr || state.table_bytes > kResamplingFactor * keys->state->table_bytes ||
      state.range_count > kResamplingFactor * keys->state->range_count ||
      state.newest_partition != keys->state->newest_partition) {
    requests.push_back(make_sample_request(table, state.range_count));
    return;
  }
  // No other table can balance one that takes most of the pool.
  const bool fills_pool = table.loads[0].bytes + table.loads[1].bytes > sum_capacities(members) / 2;
  split_ranges(table, keys->distribution, max_share, fills_pool ? members.size() : 1);
}

void ResidencyPlanner::publish_draft(PlanDraft& draft) {
  auto plan = std::make_shared<ResidencyPlan>();
  plan->tables.reserve(draft.tables.size());
  bool has_changed = draft.tables.size() != plan_->tables.size();
  for (TableDraft& table : draft.tables) {
    TablePlan updated = table.retained_plan ? *table.retained_plan : make_table_plan(table);
    updated.ranges = std::move(table.ranges);
    FENCELINE_ASSERT(updated.is_valid());
    std::shared_ptr<const TablePlan> table_plan = plan_->get_table_plan(table.id);
    if (*table_plan != updated) {
      table_plan = std::make_shared<const TablePlan>(std::move(updated));
      has_changed = true;
    }
    plan->tables.emplace(table.id, std::move(table_plan));
  }
  if (has_changed) plan_ = std::move(plan);
}

}  // namespace fenceline
