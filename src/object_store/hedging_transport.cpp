#include "object_store/hedging_transport.h"

#include <algorithm>

#include "common/event.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

/// Bounds the duplicates that a period without slow reads can save up.
constexpr double kMaxCredit = 10;

class HedgingTransport final : public HttpTransport {
 public:
  HedgingTransport(std::unique_ptr<HttpTransport> inner, AdmissionController& controller,
                   const HedgingOptions& options)
      : inner_(std::move(inner)), controller_(controller), options_(options) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const RequestClass request_class = request.options.request_class;
    const bool is_lookup =
        request_class == RequestClass::kMetadata || request_class == RequestClass::kLookup;
    return is_lookup && request.method == "GET" ? send_hedged(request)
                                                : inner_->send_request(request);
  }

 private:
  struct HedgedRead {
    HttpRequest request;
    std::atomic<int> pending_count = 1;
    AsyncValue<Result<HttpResponse>> response;
  };

  Task<Result<HttpResponse>> send_hedged(const HttpRequest& request) {
    const Executor executor = co_await asio::this_coro::executor;
    const auto read = std::make_shared<HedgedRead>(request);
    add_credit();
    spawn_task(executor, run_attempt(read));
    if (options_.delay > Duration::zero()) {
      co_await read->response.wait_until(make_deadline(options_.delay));
    }
    if (!read->response.is_set() && take_credit()) {
      hedge_count_.Increment();
      ++read->pending_count;
      spawn_task(executor, run_attempt(read));
    }
    co_return co_await read->response.wait();
  }

  Task<> run_attempt(std::shared_ptr<HedgedRead> read) {
    Result<HttpResponse> response = co_await inner_->send_request(read->request);
    const bool is_last = --read->pending_count == 0;
    if (is_last || (response && response->status / 100 == 2)) {
      read->response.set(std::move(response));
    }
  }

  void add_credit() {
    const std::scoped_lock lock(mutex_);
    credit_ = std::min(credit_ + options_.share, kMaxCredit);
  }

  bool take_credit() {
    const std::scoped_lock lock(mutex_);
    if (credit_ < 1 || !controller_.admit_hedge(Clock::now())) return false;
    --credit_;
    return true;
  }

  std::unique_ptr<HttpTransport> inner_;
  AdmissionController& controller_;
  HedgingOptions options_;
  std::mutex mutex_;
  double credit_ = 0;
  prometheus::Counter& hedge_count_ =
      get_counter("fenceline_store_hedges_total", "Store reads that were sent a second time");
};

}  // namespace

std::unique_ptr<HttpTransport> create_hedging_transport(std::unique_ptr<HttpTransport> inner,
                                                        AdmissionController& controller,
                                                        const HedgingOptions& options) {
  if (options.share == 0) return inner;
  return std::make_unique<HedgingTransport>(std::move(inner), controller, options);
}

}  // namespace fenceline
