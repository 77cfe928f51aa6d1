#include "pool_simulator/store.h"

#include <numeric>

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kMinLatency = 10ms;
constexpr Duration kMaxExtraLatency = 80ms;
constexpr Duration kStallDuration = 40s;
/// The seconds of quota in one window: itself, and requests admitted before it.
constexpr double kQuotaSecondsPerWindow = 1 + 0.2;
constexpr double kBurstSeconds = 0.4;
/// Of a server whose lookups may borrow: the cluster's limit, and its burst.
constexpr double kMaxAllowance = kRequestLimit * (kQuotaSecondsPerWindow + 0.75);

std::string make_content(const std::string& key) { return "content of " + key; }

}  // namespace

StoredObject make_block(std::uint32_t index) {
  const ObjectId id{{Epoch{1}, 1}, index, ObjectKind::kBlock};
  return make_stored_object(id, make_content(format_object_key(id)));
}

class StoreClient::Transport final : public HttpTransport {
 public:
  explicit Transport(StoreClient& client) : client_(client) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    Environment& environment = client_.environment_;
    simulator::Scheduler& scheduler = environment.scheduler;
    const Faults faults = environment.faults;
    client_.count_request();
    const Duration latency = scheduler.draw_chance(faults.store_stall_rate)
                                 ? scheduler.draw_duration(kStallDuration)
                                 : kMinLatency + scheduler.draw_duration(kMaxExtraLatency);
    if (make_deadline(latency) > request.options.deadline &&
        environment.scenario.defect != Defect::kIgnoresStoreDeadline) {
      co_await sleep_for(request.options.deadline - Clock::now());
      co_return make_error(ErrorCode::kTimeout, "the request for {} timed out", request.url);
    }
    co_await sleep_for(latency);
    if (Clock::now() < client_.isolation_end_time_)
      co_return make_error(ErrorCode::kUnavailable, "the store is unreachable");
    if (scheduler.draw_chance(faults.store_error_rate))
      co_return HttpResponse{scheduler.draw_chance(0.5) ? 500 : 503};
    std::string content = make_content(request.url);
    if (scheduler.draw_chance(faults.store_corruption_rate)) content.front() ^= 1;
    co_return HttpResponse{200, SharedBytes(std::move(content))};
  }

 private:
  StoreClient& client_;
};

StoreClient::StoreClient(Environment& environment)
    : environment_(environment),
      admission_(kRequestLimit),
      transport_(std::make_unique<Transport>(*this)) {
  if (environment.scenario.defect != Defect::kSkipsAdmission)
    transport_ = create_admitting_transport(std::move(transport_), admission_);
  transport_ = create_retrying_transport(std::move(transport_));
}

void StoreClient::set_quota(const StoreQuota& quota) {
  advance_window();
  const double rate =
      std::reduce(quota.paced_rates.begin(), quota.paced_rates.end(), quota.read_rate);
  const double equal_rate = quota.request_limit / static_cast<double>(quota.server_count);
  allowance_ = quota.is_overloaded && !quota.is_primary
                   ? rate * kQuotaSecondsPerWindow + std::max(rate, equal_rate) * kBurstSeconds
                   : kMaxAllowance;
  expiry_time_ = make_deadline(AdmissionController::kGrantLifetime);
  window_max_allowance_ = std::max(window_max_allowance_, allowance_);
  StoreQuota applied_quota = quota;
  if (environment_.scenario.defect == Defect::kIgnoresOverload) applied_quota.is_overloaded = false;
  admission_.set_quota(applied_quota, Clock::now());
}

void StoreClient::advance_window() {
  if (Clock::now() < window_end_time_) return;
  window_end_time_ = make_deadline(1s);
  window_request_count_ = 0;
  previous_max_allowance_ = std::exchange(window_max_allowance_, allowance_);
}

void StoreClient::count_request() {
  advance_window();
  if (Clock::now() >= expiry_time_) window_max_allowance_ = allowance_ = kMaxAllowance;
  ++request_count_;
  ++environment_.statistics["store_requests"];
  const double allowance = std::max(window_max_allowance_, previous_max_allowance_);
  if (static_cast<double>(++window_request_count_) > allowance + 2) {
    environment_.report_violation(
        fmt::format("quota exceeded: request_count={} in 1 s with allowance={:.1f}",
                    window_request_count_, allowance));
  }
}

Task<Result<ObjectContent>> StoreClient::read_object(std::string key, RequestOptions options) {
  const HttpRequest request{.method = "GET", .url = key, .options = options};
  CO_ASSIGN_OR_RETURN(const HttpResponse response, co_await transport_->send_request(request));
  if (response.status == 200) co_return ObjectContent{response.body};
  co_return make_error(response.status == 503 ? ErrorCode::kThrottled : ErrorCode::kUnavailable,
                       "GET {} failed: status={}", key, response.status);
}

Task<Result<SharedBytes>> StoreClient::read_range(std::string key, ByteRange range,
                                                  RequestOptions options) {
  CO_ASSIGN_OR_RETURN(const ObjectContent content, co_await read_object(key, options));
  co_return content.bytes.slice(range.offset, range.length);
}

}  // namespace fenceline::pool_simulator
