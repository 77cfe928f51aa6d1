#pragma once

#include <span>

#include "residency/index_usage.h"
#include "residency/planner_types.h"

namespace fenceline {

/// Ranks each index among the columns of the partitions by the store requests that a byte saves,
/// and omits it if the pool is full before its rank. Replaces each table's `omitted_indexes`, which
/// must be those of the previous plan. The partitions have their priorities. See
/// journal/request-ranking.md.
void select_indexes(PlanDraft& draft, const IndexUsage& usage,
                    std::span<const PlannerMember> members, const PlannerOptions& options);

}  // namespace fenceline
