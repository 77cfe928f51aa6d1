#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cache/residency_plan.h"
#include "object_store/object_store.h"

namespace fenceline {

inline constexpr std::string_view kResidencyPlanKey = "residency-plan";

/// Keeps the plan in the bucket for the next primary. The object is a hint, so a failure is only
/// logged. A write replaces only the object that this server last read or wrote, so a delayed write
/// of a former primary cannot replace its successor's plan. Not thread-safe.
class PlanStore {
 public:
  PlanStore(ObjectReader& reader, ObjectWriter& writer, IncarnationId incarnation)
      : reader_(reader), writer_(writer), incarnation_(incarnation) {}

  /// Returns an empty plan if none is saved, or if the saved one is unusable or unreadable.
  Task<std::shared_ptr<const ResidencyPlan>> load_plan();

  /// Whether the last read or write has shown if the bucket has a plan.
  bool is_object_known() const { return condition_.has_value(); }
  /// Whether the bucket is known to have `plan`, and nothing else under its key.
  bool is_saved(const std::shared_ptr<const ResidencyPlan>& plan) const {
    return plan == saved_plan_ && condition_ && !has_unusable_object_;
  }
  /// Whether `plan` differs from the saved one, and the last write is old enough. That interval is
  /// shorter after a change of owners, whose loss would move data.
  bool is_save_due(const std::shared_ptr<const ResidencyPlan>& plan, TimePoint now) const;
  /// Does nothing if `plan` is the saved one. Writes only while `is_primary` returns true.
  Task<> save_plan(std::shared_ptr<const ResidencyPlan> plan, std::function<bool()> is_primary,
                   Deadline deadline);

 private:
  /// Also sets `condition_`, unless the read fails.
  Task<Result<ObjectContent>> read_saved_object(RequestOptions options);

  ObjectReader& reader_;
  ObjectWriter& writer_;
  const IncarnationId incarnation_;
  std::shared_ptr<const ResidencyPlan> saved_plan_ = std::make_shared<ResidencyPlan>();
  /// Matches the saved object. Nothing if that is unknown.
  std::optional<WriteCondition> condition_;
  bool has_unusable_object_ = false;
  TimePoint write_time_ = Clock::now();
};

}  // namespace fenceline
