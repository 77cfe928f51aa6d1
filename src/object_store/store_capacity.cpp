#include "object_store/store_capacity.h"

#include <algorithm>

namespace fenceline {
namespace {

/// Retries absorb a lower share of 503s.
constexpr double kMinThrottledShare = 0.02;
/// Shorter throttling can be the end of a burst, and a longer gap ends an interval of 503s.
constexpr Duration kMinThrottlingDuration = std::chrono::seconds(1);
/// 503s that last longer do not depend on the requests that the estimate controls.
constexpr Duration kMaxThrottlingDuration = std::chrono::seconds(4);
/// Of the accepted rate. The margin refills the store's burst.
constexpr double kAcceptedRateShare = 0.9;

// Shares of the configured limit.
constexpr double kMaxShortfallShare = 0.8;
constexpr double kRecoverySharePerSecond = 0.02;

}  // namespace

double StoreCapacity::update_shortfall(const StoreActivity& activity, TimePoint now) {
  const double elapsed_seconds =
      std::chrono::duration<double>(now - std::exchange(update_time_, now)).count();
  sent_rate_.add_events(activity.essential_count + activity.lookup_count + activity.other_count);
  throttled_rate_.add_events(activity.throttled_count);
  const double sent_rate = sent_rate_.update_rate(elapsed_seconds);
  const double throttled_rate = throttled_rate_.update_rate(elapsed_seconds);

  if (throttling_interval_ && now - throttling_interval_->second > kMinThrottlingDuration)
    throttling_interval_.reset();
  if (activity.throttled_count == 0 || throttled_rate < kMinThrottledShare * sent_rate) {
    const double recovery = kRecoverySharePerSecond * configured_limit_ * elapsed_seconds;
    return shortfall_ = std::max(shortfall_ - recovery, 0.0);
  }
  const TimePoint start_time = throttling_interval_ ? throttling_interval_->first : now;
  throttling_interval_ = {start_time, now};
  if (now - start_time > kMaxThrottlingDuration) return shortfall_ = 0;
  if (shortfall_ == 0 && now - start_time < kMinThrottlingDuration) return 0;
  const double estimate = kAcceptedRateShare * (sent_rate - throttled_rate);
  return shortfall_ = std::min(std::max(configured_limit_ - estimate, shortfall_),
                               kMaxShortfallShare * configured_limit_);
}

}  // namespace fenceline
