#include "residency/range_handover.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// A member is *joining* while it is new to more than this share of the ranges that it will own.
constexpr double kJoiningShare = 1.0 / 3;

const TableFillProgress* find_progress(const MemberStates& members, MemberId member, TableId id) {
  const auto state = members.find(member);
  if (state == members.end()) return nullptr;
  const auto table = state->second->tables.find(id);
  return table == state->second->tables.end() ? nullptr : table->second.get();
}

/// Whether `owner` holds so much of the table that its ranges should stay with it during a move.
bool holds_table(const HandoverInputs& inputs, MemberId owner, TableId id) {
  const TableFillProgress* progress = find_progress(inputs.members, owner, id);
  if (progress == nullptr) return !inputs.are_members_known;
  return progress->held_size > 0 && 2 * progress->held_size >= progress->expected_size;
}

/// Whether the next owner `owner` has to load pieces, because it is new or has a better rank.
bool gains_pieces(const OwnedRange& range, MemberId owner) {
  const auto rank = std::ranges::find(range.next_owners, owner) - range.next_owners.begin();
  return !std::ranges::contains(range.owners | std::views::take(rank + 1), owner);
}

bool has_next_copies(const HandoverInputs& inputs, TableId id, const TablePlan& plan,
                     std::size_t range_index) {
  const OwnedRange& range = plan.ranges[range_index];
  for (const auto& [rank, owner] : std::views::enumerate(range.next_owners)) {
    if (!gains_pieces(range, owner)) continue;
    const auto member = inputs.members.find(owner);
    if (member == inputs.members.end()) return false;
    if (!member->second->can_fill) continue;
    const TableFillProgress* progress = find_progress(inputs.members, owner, id);
    const std::uint64_t copy_id = plan.compute_copy_id(range_index, static_cast<std::size_t>(rank));
    if (progress == nullptr || !std::ranges::contains(progress->complete_copy_ids, copy_id))
      return false;
  }
  return true;
}

/// Returns the replicas that are connected or in their grace period.
absl::flat_hash_set<MemberId> list_live_members(const HandoverInputs& inputs) {
  absl::flat_hash_set<MemberId> members;
  for (const MemberId member : inputs.members | std::views::keys) members.insert(member);
  for (const auto& table : inputs.target.tables | std::views::values) {
    for (const OwnedRange& range : table->ranges)
      members.insert(range.owners.begin(), range.owners.end());
  }
  return members;
}

/// `plan` has the ranges of the target plan.
void keep_present_owners(const HandoverInputs& inputs,
                         const absl::flat_hash_set<MemberId>& live_members, TableId id,
                         const TablePlan& published, TablePlan& plan) {
  for (std::size_t index = 0; index < plan.ranges.size(); ++index) {
    OwnedRange& range = plan.ranges[index];
    MemberIds present = published.ranges[published.find_key_range(range.lower_key)].owners;
    // The survivor becomes the first owner, and so keeps its blocks if the second copies end.
    if (inputs.are_members_known)
      absl::erase_if(present, [&](MemberId owner) { return !live_members.contains(owner); });
    const auto holds = [&](MemberId owner) { return holds_table(inputs, owner, id); };
    if (present == range.owners || std::ranges::none_of(present, holds)) continue;
    range.next_owners = std::exchange(range.owners, present);
    if (inputs.are_members_known && !inputs.is_refill_paused &&
        has_next_copies(inputs, id, plan, index))
      range.owners = std::exchange(range.next_owners, {});
  }
}

/// Whether a range of `plan` depends on its second owner, because the first one is absent.
bool lacks_first_owner(const TablePlan& plan, const MemberStates& members) {
  return std::ranges::any_of(plan.ranges, [&](const OwnedRange& range) {
    return range.owners.size() > 1 && !members.contains(range.owners[0]) &&
           members.contains(range.owners[1]);
  });
}

/// Whether `plan` lacks a second copy that `published` has.
bool drops_second_copies(const TablePlan& plan, const TablePlan& published) {
  const auto drops_copy = [&](const ResidencyTarget& bound) {
    const ResidencyTarget& target = plan.find_target(bound.lower_bound);
    const ResidencyTarget& previous = published.find_target(bound.lower_bound);
    const auto drops_columns = [&](ColumnMask columns) {
      return published.count_copies(previous, columns) > 1 &&
             plan.count_copies(target, columns) <= 1;
    };
    return drops_columns(kAllColumns) || drops_columns(published.narrow_columns) ||
           (previous.metadata_copy_count > 1 && target.metadata_copy_count <= 1);
  };
  return std::ranges::any_of(plan.targets, drops_copy) ||
         std::ranges::any_of(published.targets, drops_copy);
}

class JoinDetector {
 public:
  void add_table(const TablePlan& plan) {
    for (const OwnedRange& range : plan.ranges) {
      for (const MemberId owner : range.next_owners.empty() ? range.owners : range.next_owners)
        balances_[owner] += (std::ranges::contains(range.owners, owner) ? 0 : 1) - kJoiningShare;
    }
  }

  bool has_joining_member() const {
    return std::ranges::any_of(balances_, [](const auto& entry) { return entry.second > 0; });
  }

 private:
  absl::flat_hash_map<MemberId, double> balances_;
};

/// Returns the targets of `plan`, with no more copies of any partition than `published` has.
std::vector<ResidencyTarget> limit_targets(const TablePlan& plan, const TablePlan& published) {
  std::vector<EncodedKey> bounds;
  for (const TablePlan* source : {&plan, &published}) {
    for (const ResidencyTarget& target : source->targets) bounds.push_back(target.lower_bound);
  }
  std::ranges::sort(bounds);
  std::vector<ResidencyTarget> targets;
  for (EncodedKey& bound : bounds) {
    ResidencyTarget target = plan.find_target(bound);
    const ResidencyTarget& limit = published.find_target(bound);
    const std::uint8_t narrow_count =
        std::min(std::max(target.copy_count, target.narrow_copy_count),
                 std::max(limit.copy_count, limit.narrow_copy_count));
    target.copy_count = std::min(target.copy_count, limit.copy_count);
    target.narrow_copy_count = narrow_count > target.copy_count ? narrow_count : 0;
    target.metadata_copy_count = std::min(target.metadata_copy_count, limit.metadata_copy_count);
    if (!targets.empty()) target.lower_bound = targets.back().lower_bound;
    if (!targets.empty() && target == targets.back()) continue;
    target.lower_bound = std::move(bound);
    targets.push_back(std::move(target));
  }
  return targets;
}

}  // namespace

std::shared_ptr<const ResidencyPlan> advance_handovers(
    const std::shared_ptr<const ResidencyPlan>& published, const HandoverInputs& inputs) {
  auto plan = std::make_shared<ResidencyPlan>(inputs.target.tables, inputs.is_refill_paused);
  const absl::flat_hash_set<MemberId> live_members = list_live_members(inputs);
  JoinDetector joins;
  for (auto& [id, table] : plan->tables) {
    const std::shared_ptr<const TablePlan> previous = published->get_table_plan(id);
    if (previous != table && previous->ranges != table->ranges) {
      TablePlan moving = *table;
      keep_present_owners(inputs, live_members, id, *previous, moving);
      if (moving != *table) table = std::make_shared<const TablePlan>(std::move(moving));
    }
    joins.add_table(*table);
  }
  // The target's further copies fit only once the present owners have released the moving ranges.
  const bool defers_growth = joins.has_joining_member();
  for (auto& [id, table] : plan->tables) {
    const std::shared_ptr<const TablePlan> previous = published->get_table_plan(id);
    if (previous == table || !published->tables.contains(id)) continue;
    // Targets with fewer copies would evict the only copies of the absent owner's ranges.
    if (lacks_first_owner(*table, inputs.members) && drops_second_copies(*table, *previous)) {
      TablePlan kept = *previous;
      kept.ranges = table->ranges;
      table = std::make_shared<const TablePlan>(std::move(kept));
    }
    if (defers_growth && previous->targets != table->targets) {
      table = std::make_shared<const TablePlan>(table->ranges, limit_targets(*table, *previous),
                                                table->narrow_columns, table->column_sizes);
    }
    if (*previous == *table) table = previous;
  }
  const bool is_unchanged =
      plan->tables == published->tables && plan->is_refill_paused == published->is_refill_paused;
  return is_unchanged ? published : plan;
}

std::shared_ptr<const ResidencyPlan> extract_target_plan(const ResidencyPlan& published,
                                                         const MemberStates* members) {
  const auto is_moving = [](const OwnedRange& range) { return !range.next_owners.empty(); };
  auto plan = std::make_shared<ResidencyPlan>(published.tables);
  bool has_canceled_move = false;
  for (auto& [id, table] : plan->tables) {
    if (std::ranges::none_of(table->ranges, is_moving)) continue;
    TablePlan target = *table;
    for (OwnedRange& range : target.ranges) {
      const auto is_lost = [&](MemberId owner) {
        return members != nullptr && !members->contains(owner) && gains_pieces(range, owner);
      };
      if (std::ranges::any_of(range.next_owners, is_lost)) {
        has_canceled_move = true;
      } else if (!range.next_owners.empty()) {
        range.owners = range.next_owners;
      }
      range.next_owners.clear();
    }
    table = std::make_shared<const TablePlan>(std::move(target));
  }
  return members == nullptr || has_canceled_move ? plan : nullptr;
}

std::size_t count_moving_ranges(const ResidencyPlan& plan) {
  std::size_t count = 0;
  for (const auto& table : plan.tables | std::views::values) {
    for (const OwnedRange& range : table->ranges) count += range.next_owners.empty() ? 0 : 1;
  }
  return count;
}

bool owns_any_range(const TablePlan& plan, MemberId member) {
  return std::ranges::any_of(plan.ranges, [&](const OwnedRange& range) {
    return std::ranges::contains(range.owners, member) ||
           std::ranges::contains(range.next_owners, member);
  });
}

}  // namespace fenceline
