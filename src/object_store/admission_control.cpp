#include "object_store/admission_control.h"

#include <algorithm>
#include <numeric>

#include "common/metrics.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr double kReadShare = 0.85;
constexpr double kMinQuota = 1;
/// Unused quota accumulates for this long.
constexpr Duration kBurstPeriod = 500ms;
/// A lookup that would wait longer is refused.
constexpr Duration kMaxLookupWait = 100ms;
constexpr Duration kMaxScanWait = 30s;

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
    Result<HttpResponse> response = co_await inner_->send_request(admitted_request);
    if (response && (response->status == 429 || response->status == 503))
      controller_.record_throttling();
    co_return response;
  }

 private:
  std::unique_ptr<HttpTransport> inner_;
  AdmissionController& controller_;
  prometheus::Counter& refusal_count_ =
      get_counter("fenceline_store_refusals_total", "Store requests refused for lack of quota");
};

}  // namespace

std::vector<double> divide_request_limit(double request_limit, std::span<const double> demands) {
  std::vector<std::size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return demands[index]; });
  std::vector<double> quotas(demands.size());
  double remaining = request_limit * kReadShare;
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    const double fair_share = remaining / static_cast<double>(order.size() - rank);
    remaining -= quotas[order[rank]] = std::min(demands[order[rank]], fair_share);
  }
  for (double& quota : quotas) quota += remaining / static_cast<double>(quotas.size());
  return quotas;
}

void AdmissionController::set_quota(double requests_per_second) {
  static auto& gauge = get_gauge("fenceline_store_quota", "Store reads per second granted");
  gauge.Set(requests_per_second);
  const std::scoped_lock lock(mutex_);
  quota_ = requests_per_second;
}

StoreUsage AdmissionController::measure_usage(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const double elapsed = Seconds(now - measurement_time_).count();
  if (elapsed > 0.05) {
    usage_.demand = (usage_.demand + std::exchange(request_count_, 0) / elapsed) / 2;
    measurement_time_ = now;
  }
  return std::exchange(usage_, {usage_.demand});
}

void AdmissionController::record_throttling() {
  const std::scoped_lock lock(mutex_);
  usage_.is_throttled = true;
}

Result<Duration> AdmissionController::admit_request(RequestClass request_class, TimePoint now) {
  if (request_class <= RequestClass::kUpload) return Duration::zero();
  const std::scoped_lock lock(mutex_);
  ++request_count_;
  const TimePoint start = std::max(next_free_time_, now - kBurstPeriod);
  const Duration max_wait = request_class == RequestClass::kMetadata ? 2 * kMaxLookupWait
                            : request_class == RequestClass::kLookup ? kMaxLookupWait
                                                                     : -kBurstPeriod / 2;
  if (start - now > max_wait) {
    usage_.has_refusals |= request_class < RequestClass::kScan;
    return make_error(ErrorCode::kThrottled, "this server has used its quota={:.0f} requests/s",
                      quota_);
  }
  next_free_time_ = start + std::chrono::round<Duration>(Seconds(1 / std::max(quota_, kMinQuota)));
  return std::max(start - now, Duration::zero());
}

std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller) {
  return std::make_unique<AdmittingTransport>(std::move(inner), controller);
}

}  // namespace fenceline
