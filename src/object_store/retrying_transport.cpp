#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <random>

#include "common/metrics.h"
#include "object_store/http_transport.h"
#include "object_store/store_failure.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 1s;
/// Background requests have long deadlines, so their callers report a failure late or never.
constexpr Duration kBackgroundWarningDelay = 5s;
/// Uploads pause for this time after a throttled request of the log, so that its retry is admitted.
constexpr Duration kUploadPause = 200ms;

Duration draw_jitter(Duration limit) {
  thread_local std::minstd_rand random(std::random_device{}());
  return Duration(std::uniform_int_distribution<Duration::rep>(0, limit.count())(random));
}

/// An absent key, a failed precondition and a range beyond the object are answers, not refusals.
bool is_refusal(const StoreFailure& failure) {
  using enum ErrorCode;
  return failure.code != kNotFound && failure.code != kPreconditionFailed &&
         failure.code != kOutOfRange;
}

class RetryingTransport final : public HttpTransport {
 public:
  explicit RetryingTransport(std::unique_ptr<HttpTransport> inner) : inner_(std::move(inner)) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    std::optional<HttpRequest> retry;
    bool has_unanswered_attempt = false;
    TimePoint warning_time = request.options.request_class == RequestClass::kCollection
                                 ? make_deadline(kBackgroundWarningDelay)
                                 : TimePoint::max();
    for (Duration backoff = kMinBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
      if (request.options.request_class == RequestClass::kUpload) {
        const Duration pause = upload_resume_time_.load() - Clock::now();
        if (pause > Duration::zero()) co_await sleep_for(pause);
      }
      const HttpRequest& attempt = retry ? *retry : request;
      Result<HttpResponse> response = co_await inner_->send_request(attempt);
      if (!response && response.error().code == ErrorCode::kThrottled) co_return response;
      const std::optional<StoreFailure> failure =
          response ? find_failure(request, *response)
                   : StoreFailure{.is_transient = true, .description = response.error().message};
      const bool is_throttled = failure && failure->code == ErrorCode::kThrottled;
      if (request.options.request_class == RequestClass::kLog && is_throttled)
        upload_resume_time_ = make_deadline(kUploadPause);
      const bool has_failed = failure && failure->is_transient;
      // Every failure lengthens the back-off of all requests, and every success shortens it.
      const Duration shared = shared_backoff_;
      shared_backoff_ = has_failed ? std::min(shared + kMinBackoff, kMaxBackoff) : shared * 7 / 8;
      if (failure && is_refusal(*failure)) failure_count_.Increment();
      if (response) response->has_unanswered_attempt |= has_unanswered_attempt;
      if (!has_failed) co_return response;
      has_unanswered_attempt = !response || !is_throttled || response->has_unanswered_attempt;
      // Failed reads must not delay a commit or the lease.
      const bool is_reserved = request.options.request_class <= RequestClass::kUpload;
      const Duration delay = draw_jitter(is_reserved ? backoff : std::max(backoff, shared));
      if (!request.is_idempotent || make_deadline(delay) >= request.options.deadline) {
        co_return response;
      }
      if (Clock::now() >= warning_time) {
        warning_time = TimePoint::max();
        spdlog::warn("retrying store request {} {}: {}", request.method, request.url,
                     failure->description);
      }
      retry.emplace(request).needs_new_connection = !is_throttled;
      co_await sleep_for(delay);
    }
  }

 private:
  std::unique_ptr<HttpTransport> inner_;
  std::atomic<Duration> shared_backoff_{};
  std::atomic<TimePoint> upload_resume_time_;
  prometheus::Counter& failure_count_ =
      get_counter("fenceline_store_failures_total", "Store requests that failed or were throttled");
};

}  // namespace

std::unique_ptr<HttpTransport> create_retrying_transport(std::unique_ptr<HttpTransport> inner) {
  return std::make_unique<RetryingTransport>(std::move(inner));
}

}  // namespace fenceline
