#include "object_store/circuit_breaker.h"

#include <algorithm>
#include <utility>

namespace fenceline {
namespace {

/// Twice the p99 of a cold object, and above a replica's wait for quota.
constexpr Duration kMinSilence = std::chrono::milliseconds(400);
/// Above the p99 of a store that takes ten times as long as S3.
constexpr Duration kMinCheckDuration = std::chrono::milliseconds(1200);
/// After a longer time without a check, the store's state is unknown.
constexpr Duration kCheckLifetime = std::chrono::seconds(1);
constexpr double kProbesPerSecond = 2;
constexpr double kMaxProbeCount = 8;

}  // namespace

CircuitBreaker::CircuitBreaker() { probes_.set_limits(kProbesPerSecond, kMaxProbeCount); }

void CircuitBreaker::record_answer(TimePoint now) {
  answer_time_ = now;
  check_interval_.reset();
}

bool CircuitBreaker::has_recent_check(TimePoint now) const {
  return check_interval_ && now - check_interval_->second <= kCheckLifetime;
}

bool CircuitBreaker::admit_check(TimePoint start_time, TimePoint now) {
  if (check_interval_ && has_recent_check(now)) {
    if (now - check_interval_->second < kCheckInterval) return false;
    check_interval_->second = now;
    return true;
  }
  if (now - std::max(start_time, answer_time_) < kMinSilence) return false;
  check_interval_ = {now, now};
  return true;
}

bool CircuitBreaker::is_open(TimePoint now) const {
  return check_interval_ && has_recent_check(now) &&
         check_interval_->second - check_interval_->first >= kMinCheckDuration;
}

bool CircuitBreaker::admit_probe(TimePoint now) {
  probes_.add_time(std::chrono::duration<double>(now - std::exchange(probe_time_, now)).count());
  return probes_.take_token();
}

}  // namespace fenceline
