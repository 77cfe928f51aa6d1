#pragma once

#include <memory>
#include <string>

#include "cache/residency_plan.h"
#include "common/result.h"
#include "residency/plan_messages.pb.h"

namespace fenceline {

/// Returns the tables of `plan` that `base` does not share, or the complete plan if `base` is null.
proto::PlanUpdate encode_plan_update(const ResidencyPlan& plan, const ResidencyPlan* base);

/// Returns the plan that results from `update`. It shares its unchanged tables with `base`.
/// Errors: kCorruptData if `update` is malformed or has an invalid table.
[[nodiscard]] Result<std::shared_ptr<const ResidencyPlan>> apply_plan_update(
    const ResidencyPlan& base, const proto::PlanUpdate& update);

std::string encode_saved_plan(const ResidencyPlan& plan, IncarnationId incarnation);

/// Errors: kCorruptData, also if the plan is of another incarnation; kUnsupportedFormatVersion.
[[nodiscard]] Result<std::shared_ptr<const ResidencyPlan>> decode_saved_plan(
    std::string_view bytes, IncarnationId incarnation);

}  // namespace fenceline
