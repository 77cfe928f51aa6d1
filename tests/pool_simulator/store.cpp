#include "pool_simulator/store.h"

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kMinLatency = 10ms;
constexpr Duration kMaxExtraLatency = 80ms;
constexpr Duration kStallDuration = 40s;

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
    ++client_.request_count_;
    ++environment.statistics["store_requests"];
    client_.quota_check_.record_request(request.options.request_class);
    const bool is_throttled =
        Clock::now() >= client_.isolation_end_time_ && !environment.store_limit.admit_request();
    environment.statistics["throttled_requests"] += is_throttled ? 1 : 0;
    if (is_throttled) environment.throttling_times[request.url].push_back(Clock::now());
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
    if (is_throttled)
      co_return HttpResponse{environment.scenario.defect == Defect::kIgnoresThrottling ? 500 : 503};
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
      quota_check_(environment),
      admission_(kRequestLimit),
      transport_(std::make_unique<Transport>(*this)) {
  if (environment.scenario.defect != Defect::kSkipsAdmission)
    transport_ = create_admitting_transport(std::move(transport_), admission_);
  transport_ = create_retrying_transport(std::move(transport_));
}

void StoreClient::set_quota(const StoreQuota& quota) {
  quota_check_.record_grant(quota);
  const Defect defect = environment_.scenario.defect;
  StoreQuota applied_quota = quota;
  if (defect == Defect::kIgnoresOverload || (defect == Defect::kExemptsPrimary && quota.is_primary))
    applied_quota.is_overloaded = false;
  admission_.set_quota(applied_quota, Clock::now());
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
