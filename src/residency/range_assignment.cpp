#include "residency/range_assignment.h"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "cache/rendezvous_hashing.h"

namespace fenceline {
namespace {

/// A member's *utilization* is its load divided by its fair share. This is the weight of the reads
/// in it; the bytes have the rest, because they have a hard limit.
constexpr double kReadWeight = 0.15;
/// A range moves only if its target's utilization, with the range, stays this far below its
/// source's.
constexpr double kUtilizationTolerance = 0.04;
/// A smaller range starts at the member that has it without a plan, so its cached rows stay useful.
constexpr double kMinBalancedUtilization = 0.002;
/// A member above this cannot hold its ranges, so moving them is exempt from the limit.
constexpr double kOverloadedUtilization = 1.5;
constexpr double kMaxBalancedRetainedShare = 1.0 / 16;
constexpr int kMaxPassCount = 4;
constexpr std::size_t kNoMember = std::numeric_limits<std::size_t>::max();

/// Both are multiples of the mean member's load.
struct RelativeLoad {
  double get_weighted_sum() const { return (1 - kReadWeight) * bytes + kReadWeight * reads; }

  double bytes = 0;
  double reads = 0;
};

struct MemberState {
  std::size_t zone_index = 0;
  /// Its capacity as a multiple of the mean. It owns nothing with 0.
  double weight = 0;
  RelativeLoad load;
};

/// One owner of one range.
struct Slot {
  std::uint64_t hash = 0;
  std::size_t copy_index = 0;
  RelativeLoad load;
  /// What a move counts against the limit.
  double limited_bytes = 0;
  /// Whether balancing may replace the present owner.
  bool is_movable = true;
  std::size_t member_index = kNoMember;
  /// The slot of the range's other owner, if it has two.
  const Slot* sibling = nullptr;
  /// Whether `member_index` was chosen for this plan, so that changing it moves no data.
  bool is_new = false;
};

class Assignment {
 public:
  Assignment(std::span<TableDraft> tables, std::span<const PlannerMember> members,
             double move_limit_bytes)
      : tables_(tables), members_(members), move_limit_bytes_(move_limit_bytes) {
    add_members();
    add_slots();
  }

  double assign_owners() {
    std::vector<Slot*> order;
    for (Slot& slot : slots_) order.push_back(&slot);
    std::ranges::stable_sort(order, std::greater(),
                             [](const Slot* slot) { return slot->load.get_weighted_sum(); });
    assign_vacant_slots(order);
    // A second copy comes from a peer, and a first one from the store.
    std::ranges::stable_sort(order, std::greater(), [](const Slot* slot) {
      return std::pair(slot->is_new, slot->copy_index);
    });
    // The first pass leaves no source below the mean, where it would need another range in return.
    move_slots(order, 1 - kUtilizationTolerance);
    for (int pass = 0; pass < kMaxPassCount && move_slots(order, 0);) ++pass;
    for (Slot& slot : slots_) {
      if (slot.member_index == kNoMember) set_member(slot, choose_by_hash(slot));
    }
    auto slot = slots_.begin();
    for (TableDraft& table : tables_) {
      for (OwnedRange& range : table.ranges) {
        range.owners.resize(owner_count_);
        for (MemberId& owner : range.owners) owner = members_[(slot++)->member_index].id;
      }
    }
    return moved_bytes_;
  }

 private:
  void add_members() {
    const double mean_capacity = sum_capacities(members_) / static_cast<double>(members_.size());
    std::map<std::string_view, std::size_t> zone_indexes;
    for (const PlannerMember& member : members_) {
      MemberState& state = states_.emplace_back(states_.size());
      state.weight =
          mean_capacity == 0 ? 1 : static_cast<double>(member.capacity_bytes) / mean_capacity;
      if (state.weight == 0) continue;
      if (!member.zone.empty())
        state.zone_index = zone_indexes.try_emplace(member.zone, state.zone_index).first->second;
      candidates_.push_back(states_.size() - 1);
    }
    owner_count_ = std::min(kMaxCopyCount, candidates_.size());
    const auto get_zone = [&](std::size_t index) { return states_[index].zone_index; };
    if (std::ranges::adjacent_find(candidates_, std::not_equal_to(), get_zone) != candidates_.end())
      return;
    // With one zone, copies on different members still survive the loss of one.
    for (const std::size_t index : candidates_) states_[index].zone_index = index;
  }

  void add_slots() {
    double total_bytes = 1 + sum_retained_bytes(members_);
    std::size_t range_count = 0;
    for (const TableDraft& table : tables_) {
      for (const OwnerLoad& load : table.loads) total_bytes += load.bytes;
      range_count += table.ranges.size();
    }
    const bool can_balance = can_balance_members(members_);
    slots_.reserve(range_count * owner_count_);
    const auto member_count = static_cast<double>(members_.size());
    for (auto&& [state, member] : std::views::zip(states_, members_))
      state.load.bytes = static_cast<double>(member.retained_bytes) / total_bytes * member_count;
    for (const TableDraft& table : tables_) {
      for (const auto& [range, share] : std::views::zip(table.ranges, table.range_shares)) {
        for (std::size_t copy = 0; copy < owner_count_; ++copy) {
          const OwnerLoad& load = table.loads[copy];
          slots_.push_back({table.id.value + range.lower_hash,
                            copy,
                            {load.bytes * share / total_bytes * member_count,
                             load.read_share * share * member_count},
                            copy == 0 && !table.is_split ? load.bytes * share : 0,
                            can_balance && !table.retained_plan});
        }
        keep_owners(range, std::span(slots_).last(owner_count_));
      }
    }
  }

  void keep_owners(const OwnedRange& range, std::span<Slot> slots) {
    if (slots.size() == 2) {
      slots[0].sibling = &slots[1];
      slots[1].sibling = slots.data();
    }
    for (const MemberId owner : range.owners) {
      const std::optional<std::size_t> index = find_member_index(members_, owner);
      if (!index || states_[*index].weight == 0 || !is_allowed(slots.front(), *index)) continue;
      // A second owner that holds nothing is chosen again, so that failover uses all members.
      if (slots.front().copy_index > 0 && slots.front().load.get_weighted_sum() == 0 &&
          !members_[*index].is_absent)
        return;
      // An absent member cannot load the further blocks of a first owner, which a move awaits.
      if (members_[*index].is_absent && owner != range.owners.front()) slots = slots.last(1);
      set_member(slots.front(), *index);
      slots = slots.subspan(1);
      if (slots.empty()) return;
    }
  }

  /// Leaves the second owners without a load vacant.
  void assign_vacant_slots(std::span<Slot* const> order) {
    for (Slot& slot : slots_) {
      slot.is_new = slot.member_index == kNoMember;
      const double size = slot.load.get_weighted_sum();
      if (slot.is_new && size < kMinBalancedUtilization && (size > 0 || slot.copy_index == 0))
        set_member(slot, choose_by_hash(slot));
    }
    for (Slot* slot : order) {
      if (slot->member_index == kNoMember && slot->load.get_weighted_sum() > 0)
        set_member(*slot, choose_least_utilized(*slot));
    }
  }

  /// Returns whether any slot moved.
  bool move_slots(std::span<Slot* const> order, double min_source_utilization) {
    bool has_moved = false;
    for (Slot* slot : order) {
      if (slot->load.get_weighted_sum() == 0 || !(slot->is_movable || slot->is_new)) continue;
      const std::size_t source = slot->member_index;
      if (members_[source].is_absent) continue;
      const bool is_limited = !slot->is_new && slot->limited_bytes > 0 &&
                              get_utilization(source) < kOverloadedUtilization;
      if (is_limited && moved_bytes_ >= move_limit_bytes_) continue;
      set_member(*slot, kNoMember);
      const std::size_t target = choose_least_utilized(*slot);
      const bool is_better =
          !members_[target].is_absent &&
          compute_cost(*slot, target) + kUtilizationTolerance < compute_cost(*slot, source) &&
          get_utilization(source) >= min_source_utilization;
      set_member(*slot, is_better ? target : source);
      if (is_better && is_limited) moved_bytes_ += slot->limited_bytes;
      has_moved |= is_better;
    }
    return has_moved;
  }

  double get_utilization(std::size_t member_index) const {
    return states_[member_index].load.get_weighted_sum() / states_[member_index].weight;
  }

  /// The increase of the sum of squared utilizations if the member gets `slot`, scaled to be a
  /// utilization. `slot` must have a load, and no member.
  double compute_cost(const Slot& slot, std::size_t member_index) const {
    const MemberState& member = states_[member_index];
    const RelativeLoad increase = {slot.load.bytes * (member.load.bytes + slot.load.bytes / 2),
                                   slot.load.reads * (member.load.reads + slot.load.reads / 2)};
    return increase.get_weighted_sum() / (slot.load.get_weighted_sum() * member.weight);
  }

  bool is_allowed(const Slot& slot, std::size_t member_index) const {
    return slot.sibling == nullptr || slot.sibling->member_index == kNoMember ||
           states_[slot.sibling->member_index].zone_index != states_[member_index].zone_index;
  }

  /// Returns the allowed member with the lowest `get_cost`, and an absent one only if all are.
  std::size_t choose_member(const Slot& slot, auto get_cost) const {
    std::size_t best = kNoMember;
    std::pair<bool, decltype(get_cost(0))> best_cost{};
    for (const std::size_t index : candidates_) {
      if (!is_allowed(slot, index)) continue;
      const std::pair cost(members_[index].is_absent, get_cost(index));
      if (best != kNoMember && cost >= best_cost) continue;
      best = index;
      best_cost = cost;
    }
    return best;
  }

  std::size_t choose_least_utilized(const Slot& slot) const {
    // The score breaks ties, which would otherwise pair the same members for many ranges.
    return choose_member(slot, [&](std::size_t index) {
      return std::pair(compute_cost(slot, index),
                       ~compute_rendezvous_score(members_[index].id, slot.hash));
    });
  }

  std::size_t choose_by_hash(const Slot& slot) const {
    return choose_member(slot, [&](std::size_t index) {
      return ~compute_rendezvous_score(members_[index].id, slot.hash);
    });
  }

  void set_member(Slot& slot, std::size_t member_index) {
    for (const auto& [index, sign] : {std::pair(slot.member_index, -1), {member_index, 1}}) {
      if (index == kNoMember) continue;
      states_[index].load.bytes += sign * slot.load.bytes;
      states_[index].load.reads += sign * slot.load.reads;
    }
    slot.member_index = member_index;
  }

  std::span<TableDraft> tables_;
  std::span<const PlannerMember> members_;
  double move_limit_bytes_;
  double moved_bytes_ = 0;
  /// Parallel to `members_`.
  std::vector<MemberState> states_;
  /// The indexes of the members that can own ranges.
  std::vector<std::size_t> candidates_;
  std::size_t owner_count_ = 0;
  /// `owner_count_` for each range of each table. Never reallocated.
  std::vector<Slot> slots_;
};

}  // namespace

bool can_balance_members(std::span<const PlannerMember> members) {
  return sum_retained_bytes(members) <= kMaxBalancedRetainedShare * sum_capacities(members);
}

double assign_owners(std::span<TableDraft> tables, std::span<const PlannerMember> members,
                     double move_limit_bytes) {
  return Assignment(tables, members, move_limit_bytes).assign_owners();
}

}  // namespace fenceline
