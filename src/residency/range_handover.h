#pragma once

#include "residency/pool_state.h"

/// The planner's *target plan* says who should own each range. The *published plan* leaves a range
/// with its present owners until the new ones report that they have copied it, so that a move
/// causes no miss. These functions perform no I/O and read no clock. See journal/failover.md.
namespace fenceline {

struct HandoverInputs {
  const ResidencyPlan& target;
  const MemberStates& members;
  /// False while a new primary may not yet have heard from a running replica, or has not yet sent
  /// its list of members, without which readers cannot reach a new owner.
  bool are_members_known = true;
  bool is_refill_paused = false;
};

/// Returns the plan that follows `published`, which is the same pointer if nothing changes.
std::shared_ptr<const ResidencyPlan> advance_handovers(
    const std::shared_ptr<const ResidencyPlan>& published, const HandoverInputs& inputs);

/// Returns the target plan of `published`. With `members`, it cancels each move to a replica that
/// is not among them, and returns null if there is no such move.
std::shared_ptr<const ResidencyPlan> extract_target_plan(const ResidencyPlan& published,
                                                         const MemberStates* members = nullptr);

std::size_t count_moving_ranges(const ResidencyPlan& plan);
/// Whether `member` is a present or a next owner of any range.
bool owns_any_range(const TablePlan& plan, MemberId member);

}  // namespace fenceline
