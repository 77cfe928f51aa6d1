#include "object_store/admission_control.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cmath>

#include "common/metrics.h"
#include "object_store/store_failure.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// Shares of the lookups' burst size that secondary classes leave to them. While the cluster is
// saturated, only hedges may use that burst.
constexpr double kMinFillForBackground = 0.75;
constexpr double kMinFillForHedges = 0.5;
constexpr double kMinSaturatedFillForHedges = 0.75;
/// Hedges then also leave this many tokens, because the burst of one of 200 servers has none to
/// spare.
constexpr double kMinSaturatedTokenCount = 20;
/// The shares of the lookups' burst and of the hedges' burst that second duplicates leave.
constexpr double kMinFillForSecondHedges = 0.85;
constexpr double kMinHedgeFillForSecondHedges = 0.5;
/// Background requests leave at most the tokens of this period. A server with a low rate and a
/// large burst size would otherwise admit none for many seconds, although its quota is unused.
constexpr Seconds kMaxLookupReservePeriod = 1s;
/// The burst of a secondary class. With the lookups' bursts it stays below 1 s of the limit.
constexpr Seconds kSecondaryBurstPeriod = 150ms;
/// Lookups that have used this share of their burst are short of quota.
constexpr double kShortageShare = 0.6;
constexpr std::size_t kRefusedHashCount = 16384;
/// About four row groups. See `StoreUsage::small_fill_demand`.
constexpr std::uint64_t kMaxSmallFillSize = 128 << 10;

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
constexpr Duration kMaxBackgroundWait = 30s;
/// Above S3's p99.9 for a small read.
constexpr Duration kCongestedLatency = 250ms;

class AdmittingTransport final : public HttpTransport {
 public:
  AdmittingTransport(std::unique_ptr<HttpTransport> inner, AdmissionController& controller)
      : inner_(std::move(inner)), controller_(controller) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const RequestClass request_class = request.options.request_class;
    const TimePoint arrival_time = Clock::now();
    Result<Duration> wait = admit_request(request, arrival_time);
    // Each attempt counts as demand, so the quota of a class grows while its requests wait.
    while (!wait && is_background(request_class) &&
           Clock::now() - arrival_time < kMaxBackgroundWait) {
      co_await sleep_for(kMaxLookupWait / 2);
      wait = admit_request(request, Clock::now());
    }
    if (!wait) {
      refusal_count_.Increment();
      co_return std::unexpected(wait.error());
    }
    if (*wait > Duration::zero()) co_await sleep_for(*wait);
    if (request_class == RequestClass::kFill) fill_count_.Increment();
    std::optional<HttpRequest> delayed_request;
    if (is_background(request_class) && request.options.deadline != kNoDeadline) {
      delayed_request.emplace(request).options.deadline += Clock::now() - arrival_time;
    }
    const HttpRequest& admitted_request = delayed_request ? *delayed_request : request;
    const TimePoint send_time = Clock::now();
    Result<HttpResponse> response = co_await inner_->send_request(admitted_request);
    if (request_class == RequestClass::kLookup)
      controller_.record_lookup_latency(Clock::now() - send_time);
    if (response) {
      const std::optional<StoreFailure> failure = find_failure(request, *response);
      controller_.record_response(failure && failure->code == ErrorCode::kThrottled);
    }
    co_return response;
  }

 private:
  Result<Duration> admit_request(const HttpRequest& request, TimePoint now) {
    return controller_.admit_request(request.options.request_class, now,
                                     absl::HashOf(request.url, request.headers),
                                     request.range_size);
  }

  std::unique_ptr<HttpTransport> inner_;
  AdmissionController& controller_;
  prometheus::Counter& refusal_count_ =
      get_counter("fenceline_store_refusals_total", "Store requests refused for lack of quota");
  prometheus::Counter& fill_count_ = get_counter("fenceline_store_fill_requests_total",
                                                 "Store requests that loaded the cache in advance");
};

}  // namespace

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

double AdmissionController::RateMeter::update_rate(double elapsed_seconds) {
  if (elapsed_seconds <= 0) return rate;
  const double weight = -std::expm1(-elapsed_seconds / kDemandTimeConstant.count());
  return rate = std::lerp(rate, std::exchange(count, 0) / elapsed_seconds, weight);
}

void AdmissionController::set_quota(const StoreQuota& quota) {
  static auto& gauge = get_gauge("fenceline_store_quota", "Store reads per second granted");
  gauge.Set(quota.get_total_rate());
  const std::scoped_lock lock(mutex_);
  quota_ = quota;
  update_buckets();
}

void AdmissionController::update_buckets() {
  const double severity = std::clamp(
      (throttled_share_ - kLowThrottledShare) / (kHighThrottledShare - kLowThrottledShare), 0.0,
      1.0);
  const double usable_share = std::lerp(1.0, kMinUsableShare, severity);
  reads_.set_limits(std::max(kMinRate, quota_.rate * usable_share),
                    std::max(1.0, quota_.burst_size));
  const auto set_rate = [&](SecondaryClass& secondary, double rate) {
    // A capacity of 2 keeps the fraction of a token that arrives between two attempts.
    secondary.bucket.set_limits(rate * usable_share,
                                std::max(2.0, rate * kSecondaryBurstPeriod.count()));
  };
  set_rate(hedges_, quota_.secondary_rates.hedge);
  set_rate(fills_, quota_.secondary_rates.fill);
  set_rate(scans_, quota_.secondary_rates.scan);
  metadata_reserve_.set_limits(quota_.reserve_rate, quota_.reserve_rate);
  collection_reserve_.set_limits(quota_.reserve_rate, quota_.reserve_rate);
}

double AdmissionController::measure_lookup_deficit(TimePoint now) {
  const double deficit = reads_.measure_deficit(now);
  lent_token_count_ = std::min(lent_token_count_, deficit);
  return deficit - lent_token_count_;
}

StoreUsage AdmissionController::measure_usage(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const double elapsed = Seconds(now - measurement_time_).count();
  measurement_time_ = std::max(measurement_time_, now);
  StoreUsage usage = std::exchange(usage_, {});
  usage.demand = std::max(lookup_demand_.update_rate(elapsed),
                          measure_lookup_deficit(now) / kRefillPeriod.count());
  usage.distinct_demand = distinct_demand_.update_rate(elapsed);
  usage.secondary_demands = {hedges_.demand.update_rate(elapsed),
                             fills_.demand.update_rate(elapsed),
                             scans_.demand.update_rate(elapsed)};
  usage.small_fill_demand = small_fill_demand_.update_rate(elapsed);
  usage.reserved_usage = reserved_usage_.update_rate(elapsed);
  return usage;
}

void AdmissionController::record_response(bool is_throttled) {
  const std::scoped_lock lock(mutex_);
  usage_.is_throttled |= is_throttled;
  throttled_share_ = std::lerp(throttled_share_, is_throttled ? 1.0 : 0.0, kResponseWeight);
  update_buckets();
}

void AdmissionController::record_lookup_latency(Duration latency) {
  const std::scoped_lock lock(mutex_);
  // One slow read suffices. Waiting for a majority overshot; see journal/hedging.md.
  usage_.is_congested |= latency > kCongestedLatency;
}

std::optional<Duration> AdmissionController::admit_lookup(Duration max_wait, TimePoint now,
                                                          std::size_t request_hash) {
  measure_lookup_deficit(now);
  const bool has_hedge_token = is_short_of_quota(now) && hedges_.bucket.take_token(now);
  const std::optional<Duration> wait =
      has_hedge_token ? Duration::zero() : reads_.borrow_token(now, max_wait);
  if (!wait) refused_hashes_.resize(kRefusedHashCount);
  bool is_repeated = false;
  if (request_hash != 0 && !refused_hashes_.empty()) {
    std::size_t& refused_hash = refused_hashes_[request_hash % kRefusedHashCount];
    is_repeated = refused_hash == request_hash;
    if (!wait || is_repeated) refused_hash = wait ? 0 : request_hash;
  }
  ++lookup_demand_.count;
  if (!is_repeated) ++distinct_demand_.count;
  usage_.has_refusals |= !wait;
  return wait;
}

bool AdmissionController::is_short_of_quota(TimePoint now) {
  return measure_lookup_deficit(now) > kShortageShare * std::max(1.0, quota_.burst_size);
}

bool AdmissionController::lend_token(TimePoint now, double min_fill) {
  measure_lookup_deficit(now);
  if (!reads_.take_token(now, min_fill)) return false;
  ++lent_token_count_;
  return true;
}

bool AdmissionController::admit_background_request(SecondaryClass& secondary, TimePoint now) {
  ++secondary.demand.count;
  if (secondary.bucket.take_token(now)) return true;
  return !quota_.is_saturated &&
         lend_token(now,
                    std::min(kMinFillForBackground, reads_.compute_fill(kMaxLookupReservePeriod)));
}

Result<Duration> AdmissionController::admit_request(RequestClass request_class, TimePoint now,
                                                    std::size_t request_hash,
                                                    std::uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  if (request_class <= RequestClass::kUpload ||
      (request_class == RequestClass::kMetadata && metadata_reserve_.take_token(now)) ||
      (request_class == RequestClass::kCollection && collection_reserve_.take_token(now))) {
    ++reserved_usage_.count;
    return Duration::zero();
  }
  if (is_background(request_class)) {
    const bool is_large_fill =
        request_class == RequestClass::kFill && byte_count > kMaxSmallFillSize;
    if (request_class == RequestClass::kFill && !is_large_fill) ++small_fill_demand_.count;
    if (admit_background_request(request_class == RequestClass::kFill ? fills_ : scans_, now))
      return Duration::zero();
    // Ahead of the lookups, which do not wait for these tokens, because a block ends many misses.
    if (is_large_fill && hedges_.bucket.get_rate() > 0 && is_short_of_quota(now)) {
      if (const auto wait = hedges_.bucket.borrow_token(now, kMaxLookupWait)) return *wait;
    }
  } else {
    const Duration max_wait = (request_class == RequestClass::kMetadata ? 2 : 1) * kMaxLookupWait;
    if (const std::optional<Duration> wait = admit_lookup(max_wait, now, request_hash))
      return *wait;
  }
  return make_error(ErrorCode::kThrottled, "this server has used its quota={:.0f} requests/s",
                    reads_.get_rate());
}

bool AdmissionController::admit_hedge(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (throttled_share_ > kLowThrottledShare) return false;
  ++hedges_.demand.count;
  if (is_short_of_quota(now)) return false;
  if (hedges_.bucket.take_token(now)) return true;
  if (!quota_.is_saturated) return lend_token(now, kMinFillForHedges);
  return quota_.burst_size > kMinSaturatedTokenCount &&
         lend_token(now, std::max(kMinSaturatedFillForHedges,
                                  kMinSaturatedTokenCount / quota_.burst_size));
}

bool AdmissionController::admit_second_hedge(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // While first duplicates exceed their quota, they need the same tokens.
  if (hedges_.bucket.get_rate() < hedges_.demand.rate || is_short_of_quota(now)) return false;
  return hedges_.bucket.take_token(now, kMinHedgeFillForSecondHedges) ||
         (!quota_.is_saturated && lend_token(now, kMinFillForSecondHedges));
}

std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller) {
  return std::make_unique<AdmittingTransport>(std::move(inner), controller);
}

}  // namespace fenceline
