#include "object_store/breaking_transport.h"

#include <mutex>

#include "common/event.h"
#include "common/exceptions.h"
#include "common/metrics.h"
#include "object_store/circuit_breaker.h"

namespace fenceline {
namespace {

constexpr Duration kCheckTimeout = std::chrono::seconds(2);

class BreakingTransport final : public HttpTransport {
 public:
  BreakingTransport(std::unique_ptr<HttpTransport> inner, std::string check_url,
                    std::function<bool()> is_exempt)
      : inner_(std::move(inner)),
        check_url_(std::move(check_url)),
        is_exempt_(std::move(is_exempt)) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const RequestClass request_class = request.options.request_class;
    const bool is_statement_read = request.method == "GET" &&
                                   request_class >= RequestClass::kMetadata &&
                                   request_class <= RequestClass::kScan;
    return is_statement_read && !is_exempt_() ? send_read(request) : send_and_record(request);
  }

 private:
  using PendingResponse = AsyncValue<Result<HttpResponse>>;

  Task<Result<HttpResponse>> send_and_record(const HttpRequest& request) {
    Result<HttpResponse> response = co_await inner_->send_request(request);
    // Admission control handles a store that throttles.
    if (response && (response->status < 500 || is_throttling_status(response->status))) {
      const std::scoped_lock lock(mutex_);
      breaker_.record_answer(Clock::now());
    }
    co_return response;
  }

  Task<> run_request(HttpRequest request, PendingResponse response) {
    response.set(co_await await_without_exceptions(send_and_record(request)));
  }

  Task<Result<HttpResponse>> send_read(const HttpRequest& request) {
    const Executor executor = co_await asio::this_coro::executor;
    // A scan may wait long for quota, so its wait starts no checks.
    const TimePoint start_time =
        is_background(request.options.request_class) ? TimePoint::max() : Clock::now();
    const bool is_probe = check_store(executor, start_time);
    if (!is_probe || admit_probe()) {
      const PendingResponse pending;
      spawn_task(executor, run_request(request, pending));
      Duration wait = is_probe ? CircuitBreaker::kProbeTimeout : CircuitBreaker::kCheckInterval;
      do {
        std::optional<Result<HttpResponse>> response = co_await pending.wait_until(
            make_deadline(std::exchange(wait, CircuitBreaker::kCheckInterval)));
        if (response) co_return *std::move(response);
      } while (!check_store(executor, start_time));
    }
    refusal_count_.Increment();
    co_return make_error(ErrorCode::kUnavailable,
                         "the store is not answering this server, so reads of data that is not "
                         "cached fail at once; retry later");
  }

  /// Sends a check if one is due, and returns whether the breaker is open.
  bool check_store(const Executor& executor, TimePoint start_time) {
    std::unique_lock lock(mutex_);
    const TimePoint now = Clock::now();
    const bool is_check_due = breaker_.admit_check(start_time, now);
    const bool is_open = breaker_.is_open(now);
    lock.unlock();
    if (is_check_due) {
      // It waits neither for quota nor behind transfers, and is not retried.
      HttpRequest check{.method = "GET",
                        .url = check_url_,
                        .options = {RequestClass::kLog, now + kCheckTimeout},
                        .is_idempotent = false};
      spawn_task(executor, run_request(std::move(check), {}));
    }
    return is_open;
  }

  bool admit_probe() {
    const std::scoped_lock lock(mutex_);
    return breaker_.admit_probe(Clock::now());
  }

  std::unique_ptr<HttpTransport> inner_;
  std::string check_url_;
  std::function<bool()> is_exempt_;
  std::mutex mutex_;
  CircuitBreaker breaker_;
  prometheus::Counter& refusal_count_ =
      get_counter("fenceline_store_outage_refusals_total",
                  "Store reads that failed early because the store was not answering");
};

}  // namespace

std::unique_ptr<HttpTransport> create_breaking_transport(std::unique_ptr<HttpTransport> inner,
                                                         std::string check_url,
                                                         std::function<bool()> is_exempt) {
  return std::make_unique<BreakingTransport>(std::move(inner), std::move(check_url),
                                             std::move(is_exempt));
}

}  // namespace fenceline
