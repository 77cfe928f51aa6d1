#include "pool_simulator/quota_check.h"

#include <algorithm>
#include <numeric>

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kWindowDuration = 1s;
/// The seconds of quota in one window: itself, and requests admitted before it.
constexpr double kQuotaSecondsPerWindow = 1 + 0.2;
constexpr double kBurstSeconds = 0.4;
/// Of a server whose lookups may borrow: the cluster's limit, and its burst.
constexpr double kMaxAllowance = kRequestLimit * (kQuotaSecondsPerWindow + 0.75);
/// A server that has never had a grant assumes this many.
constexpr std::size_t kInitialServerCount = 50;
constexpr Duration kMaxPrimaryWait = 5s;

double compute_allowance(double rate, std::size_t server_count) {
  const double equal_rate = kRequestLimit / static_cast<double>(server_count);
  return rate * kQuotaSecondsPerWindow + std::max(rate, equal_rate) * kBurstSeconds;
}

}  // namespace

void QuotaCheck::WindowCounter::set_allowance(double allowance, Duration delay) {
  if (!allowances_.empty()) allowances_.back().end_time = make_deadline(allowances_.back().delay);
  std::erase_if(allowances_, [](const Allowance& earlier) {
    return earlier.end_time < Clock::now() - 2 * kWindowDuration;
  });
  allowances_.push_back({allowance, delay});
}

std::optional<std::string> QuotaCheck::WindowCounter::add_request() {
  if (Clock::now() >= window_end_time_) {
    window_end_time_ = make_deadline(kWindowDuration);
    request_count_ = 0;
  }
  double max_count = 0;
  for (const Allowance& allowance : allowances_) {
    if (allowance.end_time >= window_end_time_ - 2 * kWindowDuration)
      max_count = std::max(max_count, allowance.request_count);
  }
  if (static_cast<double>(++request_count_) <= max_count + 2) return std::nullopt;
  return fmt::format("request_count={} in 1 s with allowance={:.1f}", request_count_, max_count);
}

QuotaCheck::QuotaCheck(Environment& environment)
    : environment_(environment), server_count_(kInitialServerCount) {
  expire_grant();
}

void QuotaCheck::expire_grant() {
  grant_expiry_time_.reset();
  all_requests_.set_allowance(kMaxAllowance);
  paced_requests_.set_allowance(
      compute_allowance(kRequestLimit / static_cast<double>(server_count_), server_count_));
}

void QuotaCheck::record_grant(const StoreQuota& quota) {
  if (grant_expiry_time_ && Clock::now() >= *grant_expiry_time_) expire_grant();
  grant_expiry_time_ = make_deadline(AdmissionController::kGrantLifetime);
  server_count_ = quota.server_count;
  if (quota.is_primary) record_report();
  const double allowance = compute_allowance(
      std::reduce(quota.paced_rates.begin(), quota.paced_rates.end(), quota.read_rate),
      server_count_);
  paced_requests_.set_allowance(allowance);
  if (!quota.is_overloaded) return all_requests_.set_allowance(kMaxAllowance);
  all_requests_.set_allowance(allowance, quota.is_primary ? kMaxPrimaryWait : Duration());
}

void QuotaCheck::record_request(RequestClass request_class) {
  if (grant_expiry_time_ && Clock::now() >= *grant_expiry_time_) expire_grant();
  if (const auto excess = all_requests_.add_request()) {
    ++environment_.statistics["requests_beyond_quota"];
    environment_.report_violation("quota exceeded: " + *excess);
  }
  if (const auto excess =
          is_background(request_class) ? paced_requests_.add_request() : std::nullopt) {
    environment_.report_violation("quota exceeded by paced requests: " + *excess);
  }
  if (grant_expiry_time_ && Clock::now() < report_expiry_time_ &&
      !environment_.accounted_limit.admit_request()) {
    environment_.report_violation(fmt::format(
        "quota exceeded by the cluster: it is 1 s ahead of request_limit={}", kRequestLimit));
  }
}

}  // namespace fenceline::pool_simulator
