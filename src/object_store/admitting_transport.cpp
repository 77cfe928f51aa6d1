#include "object_store/admitting_transport.h"

#include <absl/hash/hash.h>

#include "common/metrics.h"
#include "object_store/store_failure.h"

namespace fenceline {
namespace {

constexpr Duration kMaxBackgroundWait = std::chrono::seconds(30);
/// The interval of the grants, each of which can shorten the wait of an upload.
constexpr Duration kMaxUploadSleep = std::chrono::milliseconds(100);

class AdmittingTransport final : public HttpTransport {
 public:
  AdmittingTransport(std::unique_ptr<HttpTransport> inner, AdmissionController& controller)
      : inner_(std::move(inner)), controller_(controller) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const RequestClass request_class = request.options.request_class;
    const TimePoint arrival_time = Clock::now();
    bool is_delayed = false;
    if (request_class == RequestClass::kUpload) {
      const std::uint64_t ticket = controller_.queue_upload(arrival_time);
      // A lookup can join the read of a writer, so only later uploads wait for its token.
      if (request.method != "GET") is_delayed = co_await wait_for_upload_quota(ticket);
    }
    Result<Duration> wait = admit_request(request, arrival_time);
    is_delayed |= !wait || *wait > Duration::zero();
    while (!wait && is_background(request_class) &&
           Clock::now() - arrival_time < kMaxBackgroundWait) {
      co_await sleep_for(AdmissionController::kPacedRetryInterval);
      wait = admit_request(request, Clock::now());
    }
    if (!wait) {
      request.options.record_wait(WaitReason::kQuota, arrival_time);
      refusal_count_.Increment();
      co_return std::unexpected(wait.error());
    }
    if (*wait > Duration::zero()) co_await sleep_for(*wait);
    if (is_delayed) request.options.record_wait(WaitReason::kQuota, arrival_time);
    if (request_class == RequestClass::kFill) fill_count_.Increment();
    const TimePoint send_time = Clock::now();
    std::optional<HttpRequest> delayed_request;
    if (is_delayed && request.options.deadline != kNoDeadline)
      delayed_request.emplace(request).options.deadline += send_time - arrival_time;
    const HttpRequest& admitted_request = delayed_request ? *delayed_request : request;
    Result<HttpResponse> response = co_await inner_->send_request(admitted_request);
    if (request_class == RequestClass::kLookup)
      controller_.record_lookup_latency(Clock::now() - send_time);
    if (response) {
      const std::optional<StoreFailure> failure = find_failure(request, *response);
      controller_.record_response(failure && failure->code == ErrorCode::kThrottled, Clock::now());
    }
    co_return response;
  }

 private:
  /// Returns whether it has waited.
  Task<bool> wait_for_upload_quota(std::uint64_t ticket) {
    for (bool has_waited = false;; has_waited = true) {
      const Duration wait = controller_.get_upload_wait(ticket, Clock::now());
      if (wait == Duration::zero()) co_return has_waited;
      co_await sleep_for(std::min(wait, kMaxUploadSleep));
    }
  }

  Result<Duration> admit_request(const HttpRequest& request, TimePoint now) {
    return controller_.admit_request(request.options.request_class, now,
                                     absl::HashOf(request.url, request.headers), request.range_size,
                                     request.options.user);
  }

  std::unique_ptr<HttpTransport> inner_;
  AdmissionController& controller_;
  prometheus::Counter& refusal_count_ =
      get_counter("fenceline_store_refusals_total", "Store requests refused for lack of quota");
  prometheus::Counter& fill_count_ = get_counter("fenceline_store_fill_requests_total",
                                                 "Store requests that loaded the cache in advance");
};

}  // namespace

Deadline extend_for_quota(const RequestOptions& options) {
  const bool may_wait =
      is_background(options.request_class) || options.request_class == RequestClass::kUpload;
  return may_wait && options.deadline != kNoDeadline ? options.deadline + kMaxBackgroundWait
                                                     : options.deadline;
}

std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller) {
  return std::make_unique<AdmittingTransport>(std::move(inner), controller);
}

}  // namespace fenceline
