#include "residency/target_selection.h"

#include <algorithm>
#include <ranges>

#include "residency/read_priority.h"

namespace fenceline {
namespace {

/// The limit of one member's resident data, as a fraction of its capacity. The filler uses 15/16.
constexpr double kMemberResidentShare = 0.935;
/// In a pool that cannot hold the popular partitions, demand filling keeps their most read row
/// groups. A whole partition is better only if its priority exceeds by this much that of the
/// partition at which the pool would be full.
constexpr int kSmallPoolPriorityMargin = 2;
/// A statement that reads several partitions needs all of them after a zone is lost, so second
/// copies are worth their space only if they can cover this share of the reads of popular groups.
/// They stay down to the second share, because dropping them replaces a third of the pool's data.
constexpr double kMinReplicatedReadShare = 0.85;
constexpr double kMinRetainedReadShare = 0.75;
/// Of all reads. It is low, because those of a batch in key order rarely need a request each.
constexpr double kMinRetainedTotalShare = 0.4;
/// The limit of second copies of other partitions' metadata. Manifests fit, but indexes that are
/// not merged could take a fifth of the pool.
constexpr double kMaxSecondMetadataShare = 0.04;

double sum_groups(const auto& groups, auto get_value) {
  return std::ranges::fold_left(groups | std::views::transform(get_value), 0.0, std::plus());
}

}  // namespace

TargetSelection::TargetSelection(PlanDraft& draft, std::span<const PlannerMember> members,
                                 const PlannerOptions& options)
    : draft_(draft),
      members_(members),
      options_(options),
      capacity_bytes_(sum_capacities(members)),
      retained_bytes_(sum_retained_bytes(members)) {
  for (const PlannerMember& member : members) {
    if (member.capacity_bytes > 0 && max_copy_count_ < kMaxCopyCount) ++max_copy_count_;
  }
  // 8 bits of inverted priority, 24 of age, 31 of the partition's index, and whether it is narrow.
  std::vector<std::uint64_t> sort_keys;
  sort_keys.reserve(draft.partitions.size());
  for (std::uint64_t index = 0; const TableDraft& table : draft.tables) {
    std::uint64_t age = table.partitions.size();
    for (const PartitionDraft& partition : table.partitions) {
      const std::uint64_t key = std::min<std::uint64_t>(--age, 0xffffff) << 32 | index++ << 1;
      sort_keys.push_back((std::uint64_t{255} - partition.priority) << 56 | key);
      if (partition.narrow_priority > partition.priority)
        sort_keys.push_back((std::uint64_t{255} - partition.narrow_priority) << 56 | key | 1);
    }
  }
  std::ranges::sort(sort_keys);
  order_.reserve(sort_keys.size());
  for (const std::uint64_t key : sort_keys)
    order_.push_back({&draft.partitions[(key & 0xffffffff) >> 1], (key & 1) != 0});
  popular_ = list_groups(kPopularPriority);
}

auto TargetSelection::list_groups(int min_priority) const -> ColumnGroups {
  const auto is_included = [&](const ColumnGroup& group) {
    return group.get_priority() >= min_priority;
  };
  return {order_.begin(), std::ranges::partition_point(order_, is_included)};
}

CapacityForecast TargetSelection::forecast_capacities() {
  CapacityForecast forecast;
  for (std::size_t index = 0; index < kCapacityFactors.size(); ++index) {
    capacity_bytes_ = kCapacityFactors[index] * sum_capacities(members_);
    select_copies();
    for (const TableDraft& table : draft_.tables) {
      std::array<double, kMaxCopyCount + 1> shares{};
      for (const PartitionDraft& partition : table.partitions) {
        shares[partition.copy_count] += partition.read_share - partition.narrow_read_share;
        shares[partition.narrow_copy_count] += partition.narrow_read_share;
      }
      forecast.missed_shares[table.id][index] = shares.front();
      forecast.replicated_shares[index] += shares.back();
    }
  }
  capacity_bytes_ = sum_capacities(members_);
  return forecast;
}

void TargetSelection::select_for_pool() {
  owner_shares_.clear();
  select_copies();
  compute_loads();
}

void TargetSelection::select_for_owners() {
  owner_shares_.assign(draft_.tables.size(), {});
  member_bytes_.clear();
  for (const PlannerMember& member : members_)
    member_bytes_.push_back(static_cast<double>(member.retained_bytes));
  for (auto&& [table, copies] : std::views::zip(draft_.tables, owner_shares_)) {
    for (const auto& [range, share] : std::views::zip(table.ranges, table.range_shares)) {
      for (auto&& [owner, shares] : std::views::zip(range.owners, copies)) {
        const std::size_t index = *find_member_index(members_, owner);
        auto entry = std::ranges::find(shares, index, &MemberShare::member_index);
        if (entry == shares.end()) entry = shares.insert(entry, {index});
        entry->share += share;
      }
    }
  }
  select_copies();
}

void TargetSelection::select_copies() {
  planned_bytes_ = retained_bytes_;
  double metadata_bytes = 0;
  for (PartitionDraft& partition : draft_.partitions) {
    partition.copy_count = partition.narrow_copy_count = partition.metadata_copy_count = 0;
    metadata_bytes += partition.metadata_bytes;
  }
  const double limit = options_.resident_share;
  const auto sum_single_bytes = [&](ColumnGroups groups) {
    return retained_bytes_ + metadata_bytes + sum_groups(groups, &ColumnGroup::get_block_bytes);
  };
  const double single_limit = had_copies(popular_, 1) ? limit : limit - kHysteresisShare;
  ColumnGroups leading = popular_;
  const bool is_small = sum_single_bytes(leading) > single_limit * capacity_bytes_;
  // A batch can make all old partitions popular, although the leading ones keep most reads.
  if (is_small) leading = list_groups(find_marginal_priority() + kSmallPoolPriorityMargin);
  const bool replicates = should_replicate(leading, sum_single_bytes(leading));
  if (is_small && !replicates) {
    add_copies(popular_, Content::kMetadata, 0, options_.small_pool_metadata_share);
    add_copies(leading, Content::kAll, 0, limit);
    return;
  }

  // Both fit in the pool. If one member is full, it must lack other metadata, not a popular block.
  add_copies(leading, Content::kAll, 0, limit);
  add_copies(order_, Content::kMetadata, 0, limit);
  if (replicates) add_second_copies();
  if (add_copies(order_, Content::kAll, 0, limit)) add_copies(order_, Content::kAll, 1, limit);
}

bool TargetSelection::should_replicate(ColumnGroups groups, double single_bytes) const {
  double free_bytes = options_.replicated_share * capacity_bytes_ - single_bytes;
  double covered_share = 0;
  for (const ColumnGroup& group : groups) {
    free_bytes -= group.get_block_bytes() + group.get_metadata_bytes();
    if (free_bytes >= 0) covered_share += group.get_read_share();
  }
  if (!had_copies(groups, 2))
    return covered_share >
           kMinReplicatedReadShare * sum_groups(popular_, &ColumnGroup::get_read_share);
  return covered_share >
         std::max(kMinRetainedTotalShare,
                  kMinRetainedReadShare * sum_groups(groups, &ColumnGroup::get_read_share));
}

void TargetSelection::add_second_copies() {
  const auto list_level = [&](int priority) {
    return list_groups(priority).subspan(list_groups(priority + 1).size());
  };
  const double limit = options_.resident_share;
  const int top_priority = kPopularPriority + kSecondCopyPriorityOffset - 1;
  add_copies(list_groups(top_priority), Content::kAll, 1, limit);
  double free_bytes = kMaxSecondMetadataShare * capacity_bytes_;
  auto end = order_.begin();
  for (; end != order_.end() && free_bytes > 0; ++end) {
    if (end->partition->metadata_copy_count < 2) free_bytes -= end->get_metadata_bytes();
  }
  add_copies({order_.begin(), end}, Content::kMetadata, 1, options_.replicated_share);
  for (int priority = top_priority - 1; priority >= kPopularPriority; --priority) {
    add_copies(list_level(priority - kSecondCopyPriorityOffset + 1), Content::kAll, 0, limit);
    add_copies(list_level(priority), Content::kAll, 1, limit);
  }
}

int TargetSelection::find_marginal_priority() const {
  double bytes = retained_bytes_;
  int marginal_priority = 0;
  for (const ColumnGroup& group : order_) {
    marginal_priority = group.get_priority();
    bytes += group.get_block_bytes() + group.get_metadata_bytes();
    if (bytes > capacity_bytes_) break;
  }
  return marginal_priority;
}

bool TargetSelection::add_copies(ColumnGroups groups, Content content, std::size_t copy_index,
                                 double limit_share) {
  if (copy_index >= max_copy_count_) return false;
  const bool has_blocks = content == Content::kAll;
  const double limit_bytes = limit_share * capacity_bytes_;
  const double admission_bytes = limit_bytes - kHysteresisShare * capacity_bytes_;
  bool is_complete = true;
  for (const ColumnGroup& group : groups) {
    PartitionDraft* partition = group.partition;
    std::uint8_t& block_count =
        group.is_narrow ? partition->narrow_copy_count : partition->copy_count;
    std::uint8_t& count = has_blocks ? block_count : partition->metadata_copy_count;
    if (count > copy_index) continue;
    const bool is_held = copy_index < (has_blocks ? group.get_previous_copy_count()
                                                  : partition->previous_metadata_copy_count);
    double bytes = partition->metadata_copy_count <= copy_index ? partition->metadata_bytes : 0;
    if (has_blocks && partition->narrow_copy_count <= copy_index) bytes += partition->narrow_bytes;
    if (has_blocks && !group.is_narrow) bytes += partition->block_bytes - partition->narrow_bytes;
    if (count < copy_index || planned_bytes_ + bytes > limit_bytes ||
        (!is_held && planned_bytes_ > admission_bytes) ||
        (!owner_shares_.empty() &&
         !reserve_at_owners(owner_shares_[partition->table_index][copy_index], bytes, is_held))) {
      is_complete = false;
      continue;
    }
    planned_bytes_ += bytes;
    ++count;
    partition->narrow_copy_count = std::max(partition->narrow_copy_count, partition->copy_count);
    partition->metadata_copy_count = std::max(partition->metadata_copy_count, count);
  }
  return is_complete;
}

bool TargetSelection::reserve_at_owners(std::span<const MemberShare> owners, double bytes,
                                        bool is_held) {
  const double limit_share = kMemberResidentShare - (is_held ? 0 : kHysteresisShare);
  for (const auto& [index, share] : owners) {
    const auto capacity = static_cast<double>(members_[index].capacity_bytes);
    if (member_bytes_[index] + share * bytes > limit_share * capacity) return false;
  }
  for (const auto& [index, share] : owners) member_bytes_[index] += share * bytes;
  return true;
}

bool TargetSelection::had_copies(ColumnGroups groups, std::size_t copy_count) {
  double balance = 0;
  for (const ColumnGroup& group : groups)
    balance += (group.get_previous_copy_count() >= copy_count ? 1 : -1) * group.get_read_share();
  return balance > 0;
}

void TargetSelection::compute_loads() {
  // Returns the load of the columns that have the partition's `copy_count`.
  const auto get_main_load = [](const PartitionDraft& partition) -> OwnerLoad {
    if (partition.narrow_copy_count == partition.copy_count)
      return {partition.block_bytes, partition.read_share};
    return {partition.block_bytes - partition.narrow_bytes,
            partition.read_share - partition.narrow_read_share};
  };
  double demand_read_share = 0;
  for (const PartitionDraft& partition : draft_.partitions) {
    if (partition.copy_count == 0) demand_read_share += get_main_load(partition).read_share;
  }
  // The space beyond `resident_share` is not counted, because every member must keep it free, also
  // one that is only a second owner.
  const double demand_bytes = options_.resident_share * capacity_bytes_ - planned_bytes_;
  const double demand_bytes_per_read =
      demand_read_share == 0 ? 0 : std::max(demand_bytes, 0.0) / demand_read_share;
  for (TableDraft& table : draft_.tables) {
    if (table.retained_plan) continue;
    table.loads = {};
    for (const PartitionDraft& partition : table.partitions) {
      const auto add_load = [&](std::size_t copy_count, OwnerLoad load) {
        for (std::size_t copy = 0; copy < copy_count; ++copy) {
          table.loads[copy].bytes += load.bytes;
          table.loads[copy].read_share += load.read_share / static_cast<double>(copy_count);
        }
      };
      add_load(partition.metadata_copy_count, {partition.metadata_bytes});
      if (partition.narrow_copy_count > partition.copy_count)
        add_load(partition.narrow_copy_count,
                 {partition.narrow_bytes, partition.narrow_read_share});
      OwnerLoad load = get_main_load(partition);
      if (partition.copy_count == 0)
        load.bytes = std::min(load.bytes, load.read_share * demand_bytes_per_read);
      add_load(std::max<std::size_t>(partition.copy_count, 1), load);
    }
  }
}

}  // namespace fenceline
