#include "residency/plan_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"
#include "residency/plan_encoding.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOwnerSaveInterval = 5s;
constexpr Duration kTargetSaveInterval = 60s;
/// The store client retries a transient failure within this time.
constexpr Duration kLoadTimeout = 30s;

bool have_same_ranges(const ResidencyPlan& plan, const ResidencyPlan& saved_plan) {
  return std::ranges::all_of(plan.tables, [&](const auto& entry) {
    const std::shared_ptr<const TablePlan> saved = saved_plan.get_table_plan(entry.first);
    return saved == entry.second || saved->ranges == entry.second->ranges;
  });
}

}  // namespace

Task<Result<ObjectContent>> PlanStore::read_saved_object(RequestOptions options) {
  Result<ObjectContent> content =
      co_await reader_.read_object(std::string(kResidencyPlanKey), options);
  if (content) {
    condition_ = WriteCondition{.expected_entity_tag = content->entity_tag};
  } else if (content.error().code == ErrorCode::kNotFound) {
    condition_ = WriteCondition{.must_be_absent = true};
  }
  co_return content;
}

Task<std::shared_ptr<const ResidencyPlan>> PlanStore::load_plan() {
  const RequestOptions options{RequestClass::kLog, make_deadline(kLoadTimeout)};
  const Result<ObjectContent> content = co_await read_saved_object(options);
  const auto plan = content.and_then([&](const ObjectContent& saved) {
    return decode_saved_plan(saved.bytes.get_view(), incarnation_);
  });
  has_unusable_object_ = !plan && plan.error().code != ErrorCode::kNotFound;
  if (!content && has_unusable_object_) condition_.reset();
  if (plan) {
    spdlog::info("loaded the saved residency plan: table_count={}", (*plan)->tables.size());
  } else if (plan.error().code != ErrorCode::kNotFound) {
    spdlog::warn("ignoring the saved residency plan: {}", plan.error().message);
  }
  co_return saved_plan_ = plan.value_or(std::make_shared<const ResidencyPlan>());
}

bool PlanStore::is_save_due(const std::shared_ptr<const ResidencyPlan>& plan, TimePoint now) const {
  if (plan == saved_plan_ || now < write_time_ + kOwnerSaveInterval) return false;
  return now >= write_time_ + kTargetSaveInterval || !have_same_ranges(*plan, *saved_plan_);
}

Task<> PlanStore::save_plan(std::shared_ptr<const ResidencyPlan> plan,
                            std::function<bool()> is_primary, Deadline deadline) {
  static auto& save_count =
      get_counter("fenceline_plan_saves_total", "Residency plans written to the bucket");
  // The first attempt's condition is outdated if another primary has written since this one did.
  constexpr int kMaxAttemptCount = 2;
  const RequestOptions options{RequestClass::kUpload, deadline};
  for (int attempt = 0; attempt < kMaxAttemptCount && plan != saved_plan_; ++attempt) {
    if (!condition_) std::ignore = co_await read_saved_object(options);
    const std::optional<WriteCondition> condition = std::exchange(condition_, std::nullopt);
    write_time_ = Clock::now();
    if (!condition || !is_primary()) co_return;
    const Result<EntityTag> result = co_await writer_.write_object(
        std::string(kResidencyPlanKey), SharedBytes(encode_saved_plan(*plan, incarnation_)),
        *condition, options);
    write_time_ = Clock::now();
    if (result) {
      condition_ = WriteCondition{.expected_entity_tag = *result};
      saved_plan_ = plan;
      has_unusable_object_ = false;
      save_count.Increment();
    } else if (result.error().code != ErrorCode::kPreconditionFailed) {
      spdlog::warn("cannot save the residency plan, will retry: {}", result.error().message);
      co_return;
    }
  }
}

}  // namespace fenceline
