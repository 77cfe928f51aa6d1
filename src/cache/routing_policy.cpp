#include "cache/routing_policy.h"

#include <algorithm>
#include <utility>

#include "common/assertion.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A late reply raises the delay by as much as 99 timely ones lower it.
constexpr double kDelayIncrease = 1.1;
constexpr double kDelayDecrease = 0.99904;
constexpr double kHedgesPerRequest = 0.1;

constexpr int kProbationCount = 8;
constexpr Duration kMinDemotion = 1s;
constexpr int kMaxDemotionExponent = 2;

/// One late read is part of a healthy source's tail.
constexpr std::size_t kMinLateCount = 2;
constexpr Duration kStallHoldTime = 5s;

/// An idle budget saves the bytes of this period.
constexpr Duration kBurstPeriod = 10ms;
constexpr double kMaxRateDivisor = 16;

}  // namespace

Duration HedgePolicy::get_delay() const {
  return std::chrono::duration_cast<Duration>(min_delay_ * delay_factor_);
}

void HedgePolicy::record_reply(bool is_late) {
  delay_factor_ =
      std::clamp(delay_factor_ * (is_late ? kDelayIncrease : kDelayDecrease), 1.0, kMaxDelayFactor);
}

void HedgePolicy::record_request() {
  token_count_ = std::min(token_count_ + kHedgesPerRequest, kMaxBurstCount);
}

bool HedgePolicy::admit_hedge() {
  if (token_count_ < 1) return false;
  token_count_ -= 1;
  return true;
}

void PeerRanking::record_timely_reply() {
  if (probation_count_ > 0 && --probation_count_ == 0) demotion_count_ = 0;
}

bool PeerRanking::record_lost_race(TimePoint now) {
  if (std::exchange(probation_count_, kProbationCount) == 0 || is_demoted(now)) return false;
  demotion_end_time_ = now + kMinDemotion * (1 << demotion_count_);
  demotion_count_ = std::min(demotion_count_ + 1, kMaxDemotionExponent);
  return true;
}

void StallDetector::record_start(TimePoint now) {
  if (pending_count_++ == 0) progress_time_ = now;
}

void StallDetector::record_end(TimePoint start_time, TimePoint now, Outcome outcome) {
  FENCELINE_ASSERT(pending_count_ > 0);
  --pending_count_;
  if (outcome == Outcome::kAnswered) progress_time_ = now;
  if (outcome == Outcome::kFailed || now - start_time > threshold_) {
    ++late_count_;
    late_time_ = now;
  } else if (outcome == Outcome::kAnswered) {
    late_count_ = 0;
  }
}

bool StallDetector::is_stalled(TimePoint now) const {
  return (pending_count_ > 0 && now - progress_time_ > threshold_) ||
         (late_count_ >= kMinLateCount && now - late_time_ < kStallHoldTime);
}

Duration ByteBudget::reserve_bytes(std::size_t byte_count, double delay_factor, TimePoint now) {
  const double rate = bytes_per_second_ / std::min(delay_factor * delay_factor, kMaxRateDivisor);
  const std::chrono::duration<double> cost(static_cast<double>(byte_count) / rate);
  end_time_ = std::max(end_time_, now - kBurstPeriod) + std::chrono::round<Duration>(cost);
  end_time_ = std::min(end_time_, now + kMaxWait);
  return std::max(end_time_ - now, Duration());
}

}  // namespace fenceline
