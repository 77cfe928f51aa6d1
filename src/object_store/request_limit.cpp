#include "object_store/request_limit.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr double kGrowthFactor = 1.04;
constexpr double kDecayFactor = 0.995;
constexpr double kCongestionFactor = 0.96;
constexpr double kMaxMultiple = 20;
constexpr Duration kMaxHoldPeriod = std::chrono::hours(1);

}  // namespace

double RequestLimit::update_limit(const StoreActivity& activity, TimePoint now) {
  if (activity.is_throttled) {
    hold_end_ = std::max(hold_end_, now + hold_period_);
    if (limit_ > configured_limit_) hold_period_ = std::min(2 * hold_period_, kMaxHoldPeriod);
    limit_ = configured_limit_;
  } else if (activity.is_congested) {
    limit_ = std::max(limit_ * kCongestionFactor, configured_limit_);
  } else if (now >= hold_end_) {
    limit_ = std::clamp(limit_ * (activity.has_refusals ? kGrowthFactor : kDecayFactor),
                        configured_limit_, kMaxMultiple * configured_limit_);
  }
  return limit_;
}

}  // namespace fenceline
