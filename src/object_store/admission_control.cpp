#include "object_store/admission_control.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/metrics.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// Shares of the store's limit.
constexpr double kMinReadShare = 0.5;
constexpr double kMaxReadShare = 0.85;
constexpr double kMaxUtilization = 0.95;
constexpr double kReserveShare = 0.05;

// Shares of the burst size that these requests leave for lookups.
constexpr double kMinFillForScans = 0.5;
constexpr double kMinFillForHedges = 0.75;

// Between these shares of throttled responses, the usable share of a quota falls linearly from 1 to
// kMinUsableShare. Below them, retries add little load.
constexpr double kLowThrottledShare = 0.2;
constexpr double kHighThrottledShare = 0.4;
constexpr double kMinUsableShare = 0.1;
/// The weight of one response in the moving average of the throttled share.
constexpr double kResponseWeight = 1.0 / 32;

constexpr double kMinRate = 1;
/// With a shorter one, the quotas of 200 servers follow noise. See journal/admission.md.
constexpr Seconds kDemandTimeConstant = 1s;
/// A server asks for at least the rate that restores its burst in this time.
constexpr Seconds kRefillPeriod = 500ms;
/// A lookup that would wait longer is refused.
constexpr Duration kMaxLookupWait = 100ms;
constexpr Duration kMaxScanWait = 30s;
/// Above S3's p99.9 for a small read.
constexpr Duration kCongestedLatency = 250ms;

class AdmittingTransport final : public HttpTransport {
 public:
  AdmittingTransport(std::unique_ptr<HttpTransport> inner, AdmissionController& controller)
      : inner_(std::move(inner)), controller_(controller) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const RequestClass request_class = request.options.request_class;
    const TimePoint arrival_time = Clock::now();
    Result<Duration> wait = controller_.admit_request(request_class, arrival_time);
    // Scans take only quota that lookups leave unused, and wait for it.
    while (!wait && request_class >= RequestClass::kScan &&
           Clock::now() - arrival_time < kMaxScanWait) {
      co_await sleep_for(kMaxLookupWait / 2);
      wait = controller_.admit_request(request_class, Clock::now());
    }
    if (!wait) {
      refusal_count_.Increment();
      co_return std::unexpected(wait.error());
    }
    if (*wait > Duration::zero()) co_await sleep_for(*wait);
    std::optional<HttpRequest> delayed_request;
    if (request_class >= RequestClass::kScan && request.options.deadline != kNoDeadline) {
      delayed_request.emplace(request).options.deadline += Clock::now() - arrival_time;
    }
    const HttpRequest& admitted_request = delayed_request ? *delayed_request : request;
    const TimePoint send_time = Clock::now();
    Result<HttpResponse> response = co_await inner_->send_request(admitted_request);
    if (request_class == RequestClass::kLookup && Clock::now() - send_time > kCongestedLatency)
      controller_.record_congestion();
    if (response) controller_.record_response(response->status == 429 || response->status == 503);
    co_return response;
  }

 private:
  std::unique_ptr<HttpTransport> inner_;
  AdmissionController& controller_;
  prometheus::Counter& refusal_count_ =
      get_counter("fenceline_store_refusals_total", "Store requests refused for lack of quota");
};

}  // namespace

std::vector<StoreQuota> divide_request_limit(double request_limit, std::span<const double> demands,
                                             double reserved_usage) {
  const double read_limit =
      std::clamp(kMaxUtilization * request_limit - reserved_usage, kMinReadShare * request_limit,
                 kMaxReadShare * request_limit);
  const auto server_count = static_cast<double>(demands.size());
  std::vector<std::size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return demands[index]; });
  std::vector<StoreQuota> quotas(demands.size(), {.burst_size = read_limit / server_count});
  double remaining = read_limit;
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    const double fair_share = remaining / static_cast<double>(order.size() - rank);
    remaining -= quotas[order[rank]].rate = std::min(demands[order[rank]], fair_share);
  }
  const double granted = read_limit - remaining;
  for (StoreQuota& quota : quotas) {
    const double demand_share = granted > kMinRate ? quota.rate / granted : 1 / server_count;
    quota.rate += remaining * (1 / server_count + demand_share) / 2;
  }
  quotas.back().reserve_rate = kReserveShare * request_limit;
  return quotas;
}

void AdmissionController::TokenBucket::set_limits(double rate, double capacity) {
  rate_ = rate;
  // A larger capacity adds no tokens.
  deficit_ = std::max(deficit_ + capacity - capacity_, 0.0);
  capacity_ = capacity;
}

double AdmissionController::TokenBucket::measure_deficit(TimePoint now) {
  if (now <= refill_time_) return deficit_;
  deficit_ = std::max(deficit_ - rate_ * Seconds(now - refill_time_).count(), 0.0);
  refill_time_ = now;
  return deficit_;
}

bool AdmissionController::TokenBucket::take_token(TimePoint now, double min_fill) {
  // A full bucket gives one token, however small it is.
  if (rate_ == 0 || measure_deficit(now) > std::max((1 - min_fill) * capacity_ - 1, 0.0))
    return false;
  ++deficit_;
  return true;
}

std::optional<Duration> AdmissionController::TokenBucket::borrow_token(TimePoint now,
                                                                       Duration max_wait) {
  const Seconds wait(std::max(measure_deficit(now) + 1 - capacity_, 0.0) / rate_);
  if (wait > max_wait) return std::nullopt;
  ++deficit_;
  return std::chrono::round<Duration>(wait);
}

void AdmissionController::set_quota(const StoreQuota& quota) {
  static auto& gauge = get_gauge("fenceline_store_quota", "Store reads per second granted");
  gauge.Set(quota.rate);
  const std::scoped_lock lock(mutex_);
  granted_rate_ = quota.rate;
  reads_.set_limits(compute_read_rate(), std::max(1.0, quota.burst_size));
  metadata_reserve_.set_limits(quota.reserve_rate, quota.reserve_rate);
  collection_reserve_.set_limits(quota.reserve_rate, quota.reserve_rate);
}

StoreUsage AdmissionController::measure_usage(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now > measurement_time_) {
    const double elapsed = Seconds(now - measurement_time_).count();
    const double weight = -std::expm1(-elapsed / kDemandTimeConstant.count());
    usage_.demand = std::lerp(usage_.demand, std::exchange(read_count_, 0) / elapsed, weight);
    usage_.reserved_usage =
        std::lerp(usage_.reserved_usage, std::exchange(reserved_count_, 0) / elapsed, weight);
    measurement_time_ = now;
  }
  StoreUsage usage = std::exchange(usage_, {usage_.demand, usage_.reserved_usage});
  usage.demand = std::max(usage.demand, reads_.measure_deficit(now) / kRefillPeriod.count());
  return usage;
}

double AdmissionController::compute_read_rate() const {
  const double severity = std::clamp(
      (throttled_share_ - kLowThrottledShare) / (kHighThrottledShare - kLowThrottledShare), 0.0,
      1.0);
  return std::max(kMinRate, granted_rate_ * std::lerp(1.0, kMinUsableShare, severity));
}

void AdmissionController::record_response(bool is_throttled) {
  const std::scoped_lock lock(mutex_);
  usage_.is_throttled |= is_throttled;
  throttled_share_ = std::lerp(throttled_share_, is_throttled ? 1.0 : 0.0, kResponseWeight);
  reads_.set_rate(compute_read_rate());
}

void AdmissionController::record_congestion() {
  const std::scoped_lock lock(mutex_);
  usage_.is_congested = true;
}

std::optional<Duration> AdmissionController::take_quota(RequestClass request_class, TimePoint now) {
  if (request_class == RequestClass::kMetadata) return reads_.borrow_token(now, 2 * kMaxLookupWait);
  if (request_class == RequestClass::kLookup) return reads_.borrow_token(now, kMaxLookupWait);
  if (reads_.take_token(now, kMinFillForScans)) return Duration::zero();
  return std::nullopt;
}

Result<Duration> AdmissionController::admit_request(RequestClass request_class, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (request_class <= RequestClass::kUpload ||
      (request_class == RequestClass::kMetadata && metadata_reserve_.take_token(now)) ||
      (request_class == RequestClass::kCollection && collection_reserve_.take_token(now))) {
    ++reserved_count_;
    return Duration::zero();
  }
  ++read_count_;
  if (const std::optional<Duration> wait = take_quota(request_class, now)) return *wait;
  usage_.has_refusals |= request_class < RequestClass::kScan;
  return make_error(ErrorCode::kThrottled, "this server has used its quota={:.0f} requests/s",
                    compute_read_rate());
}

bool AdmissionController::admit_hedge(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return reads_.take_token(now, kMinFillForHedges);
}

std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller) {
  return std::make_unique<AdmittingTransport>(std::move(inner), controller);
}

}  // namespace fenceline
