#include "object_store/hedging_transport.h"

#include <algorithm>
#include <array>

#include "common/event.h"
#include "common/exceptions.h"
#include "common/metrics.h"
#include "object_store/hedging_policy.h"

namespace fenceline {
namespace {

/// Bounds the duplicates that a period without slow reads can save up.
constexpr double kMaxCredit = 10;
constexpr std::size_t kMaxAttemptCount = 3;
/// A larger read spends most of its time on the transfer.
constexpr std::uint64_t kMaxHedgedSize = 2 << 20;

bool is_success(const Result<HttpResponse>& response) {
  return response && response->status / 100 == 2;
}

class HedgingTransport final : public HttpTransport {
 public:
  HedgingTransport(std::unique_ptr<HttpTransport> inner, AdmissionController& controller,
                   const HedgingOptions& options)
      : inner_(std::move(inner)), controller_(controller), options_(options) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const RequestClass request_class = request.options.request_class;
    const bool is_lookup =
        request_class == RequestClass::kMetadata || request_class == RequestClass::kLookup;
    return is_lookup && request.method == "GET" && request.range_size <= kMaxHedgedSize
               ? send_hedged(request)
               : inner_->send_request(request);
  }

 private:
  struct HedgedRead {
    HttpRequest request;
    TimePoint start_time = Clock::now();
    // Guarded by `mutex_`.
    int pending_count = 1;
    /// Of the attempts that have ended, in the order of their start. `Duration::max()` after a
    /// failure.
    std::array<std::optional<Duration>, kMaxAttemptCount> latencies;

    AsyncValue<Result<HttpResponse>> response;
  };

  Task<Result<HttpResponse>> send_hedged(const HttpRequest& request) {
    const Executor executor = co_await asio::this_coro::executor;
    if (!add_credit()) co_return co_await send_unhedged(request);
    const auto read = std::make_shared<HedgedRead>(request);
    spawn_task(executor, run_attempt(read, 0));
    if (options_.delay > Duration::zero()) {
      co_await read->response.wait_until(make_deadline(options_.delay));
    }
    for (std::size_t index = 1; index < kMaxAttemptCount && admit_duplicate(*read, index);
         ++index) {
      hedge_count_.Increment();
      spawn_task(executor, run_attempt(read, index));
    }
    co_return co_await read->response.wait();
  }

  Task<Result<HttpResponse>> send_unhedged(const HttpRequest& request) {
    const TimePoint start_time = Clock::now();
    Result<HttpResponse> response = co_await inner_->send_request(request);
    const std::scoped_lock lock(mutex_);
    if (is_success(response)) policy_.record_read(Clock::now() - start_time);
    co_return response;
  }

  Task<> run_attempt(std::shared_ptr<HedgedRead> read, std::size_t attempt_index) {
    Result<HttpResponse> response =
        co_await await_without_exceptions(inner_->send_request(read->request));
    std::unique_lock lock(mutex_);
    const Duration latency =
        is_success(response) ? Clock::now() - read->start_time : Duration::max();
    read->latencies[attempt_index] = latency;
    if (is_success(response) && attempt_index == 0) policy_.record_read(latency);
    const std::optional<Duration>& first_latency = read->latencies[0];
    const std::optional<Duration>& duplicate_latency = read->latencies[1];
    if (attempt_index <= 1 && first_latency && duplicate_latency)
      policy_.record_hedged_read(*first_latency, *duplicate_latency);
    const bool is_last = --read->pending_count == 0;
    lock.unlock();
    const bool is_throttled = response && is_throttling_status(response->status);
    const bool is_returned =
        (is_last || is_success(response)) && read->response.set(std::move(response));
    if (is_throttled && !is_returned) controller_.record_throttled_hedge();
  }

  /// Returns whether the credit suffices for a duplicate.
  bool add_credit() {
    const std::scoped_lock lock(mutex_);
    const bool is_adaptive = options_.is_adaptive && options_.delay == Duration::zero();
    const double useful_share = is_adaptive ? policy_.get_hedge_share() : 1;
    const double share = useful_share < 1 ? std::min(options_.share, useful_share) : options_.share;
    allows_second_duplicate_ = share > 1;
    credit_ = std::min(credit_ + share, kMaxCredit);
    return share > 0 && credit_ >= 1;
  }

  bool admit_duplicate(HedgedRead& read, std::size_t attempt_index) {
    const std::scoped_lock lock(mutex_);
    const bool is_second = attempt_index > 1;
    if (read.pending_count == 0 || credit_ < 1 || (is_second && !allows_second_duplicate_))
      return false;
    --credit_;
    if (is_second && !controller_.admit_second_hedge(Clock::now())) return false;
    if (!is_second && !controller_.admit_hedge(Clock::now(), read.request.options.user)) {
      refusal_count_.Increment();
      return false;
    }
    ++read.pending_count;
    return true;
  }

  std::unique_ptr<HttpTransport> inner_;
  AdmissionController& controller_;
  HedgingOptions options_;
  std::mutex mutex_;
  HedgingPolicy policy_;
  double credit_ = 0;
  bool allows_second_duplicate_ = false;
  prometheus::Counter& hedge_count_ =
      get_counter("fenceline_store_hedges_total", "Duplicates of store reads that were sent");
  prometheus::Counter& refusal_count_ = get_counter(
      "fenceline_store_hedge_refusals_total", "Duplicates that were not sent for lack of quota");
};

}  // namespace

std::unique_ptr<HttpTransport> create_hedging_transport(std::unique_ptr<HttpTransport> inner,
                                                        AdmissionController& controller,
                                                        const HedgingOptions& options) {
  if (options.share == 0) return inner;
  return std::make_unique<HedgingTransport>(std::move(inner), controller, options);
}

}  // namespace fenceline
