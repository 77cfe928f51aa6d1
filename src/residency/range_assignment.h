#pragma once

#include <span>

#include "residency/planner_types.h"

namespace fenceline {

/// False while the tables without a layout take over 1/16 of the pool. Their reads are unknown, so
/// balancing or splitting would move data for loads that are wrong.
bool can_balance_members(std::span<const PlannerMember> members);

/// Gives each range of `tables` its owners among `members`, which are sorted by ID: two if there
/// are two members, and in different zones if there are two zones. Keeps the present owners, except
/// to balance the bytes and the reads in proportion to the members' capacities. The second owner
/// succeeds a first one that is no member.
///
/// Stops replacing first owners after `move_limit_bytes`, unless they are far above their share or
/// their table was split. Returns the bytes that count against that limit.
double assign_owners(std::span<TableDraft> tables, std::span<const PlannerMember> members,
                     double move_limit_bytes);

}  // namespace fenceline
