#include "object_store/admission_control.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// Capacities of the buckets, in seconds of their rates. The store is assumed to allow 1 s.
constexpr double kLimitBurstSeconds = 0.75;
constexpr double kReadBurstSeconds = 0.4;
constexpr double kPacedBurstSeconds = 0.15;
/// Of the whole limit.
constexpr double kUploadBurstSeconds = 0.15;
constexpr double kMinReadCapacity = 4;
/// Keeps the fraction of a token that arrives between two attempts.
constexpr double kMinPacedCapacity = 2;
constexpr double kMinReadRate = 0.01;
/// The share of the capacity of `reads_` that only lookups and their first duplicates may use.
constexpr double kSpareFill = 0.5;

// Without a grant, all servers together assume these shares of the limit. The rest is for the
// reads of the log, which replace the stream, and for the takeover.
constexpr double kFallbackReadShare = 0.7;
constexpr PacedRates kFallbackPacedShares = {0.02, 0.02, 0.08, 0.01};
/// Of the whole limit, for the one server that checks the store without a grant.
constexpr double kFallbackStoreCheckShare = 0.75;
/// A paced request then takes this many spare tokens, because other servers may be borrowing them.
constexpr int kFallbackSpareCost = 3;
/// For a server that has never had a grant.
constexpr std::size_t kAssumedServerCount = 50;
/// Without a grant, a 503 lowers the paced rates to this share.
constexpr double kThrottledPacedShare = 0.25;
/// Only 503s that continue for this time limit the lookups.
constexpr Duration kMaxTransientThrottling = 1s;
/// Without a grant, the lookups' share doubles in each period after the last 503, and their limit
/// ends with the last period.
constexpr Seconds kRecoveryPeriod = 2s;
constexpr int kRecoveryPeriodCount = 4;

/// The limits of users last this long after the grant, or after the last evidence of a cut.
constexpr Duration kUserLimitLifetime = 15s;
/// The demand of uploads includes the rate that empties their queue in this time.
constexpr double kUploadQueueSeconds = 0.25;

// Between these shares of throttled responses, the usable share of a quota falls linearly from 1 to
// kMinUsableShare. Below them, retries add little load.
constexpr double kLowThrottledShare = 0.2;
constexpr double kHighThrottledShare = 0.4;
constexpr double kMinUsableShare = 0.1;
/// The weight of one response in the moving average of the throttled share.
constexpr double kResponseWeight = 1.0 / 32;
/// That average also decays with time, because a server that backs off gets few responses.
constexpr Seconds kThrottlingTimeConstant = 5s;

constexpr std::size_t kRefusedHashCount = 16384;
/// About four row groups. A smaller request of the fill saves about one miss.
constexpr std::uint64_t kMaxSmallFillSize = 128 << 10;
/// The absent slot after the last one, and `checkpoint`.
constexpr int kLogPassRequestCount = 2;

// A read that would wait longer is refused.
constexpr Duration kMaxLookupWait = 100ms;
constexpr Duration kMaxMetadataWait = 200ms;
constexpr Duration kMaxPrimaryWait = 5s;
/// Above S3's p99.9 for a small read.
constexpr Duration kCongestedLatency = 250ms;

PacedClass get_paced_class(RequestClass request_class) {
  if (request_class == RequestClass::kScan) return kPacedScan;
  return request_class == RequestClass::kFill ? kPacedFill : kPacedCollection;
}

std::unexpected<Error> make_refusal(UserId user, std::string_view quota_name, double rate) {
  return make_error(ErrorCode::kThrottled,
                    "{} has exceeded {}, quota={:.1f} requests/s on this server; retry later, read "
                    "less data that is not cached, or raise --store-request-limit",
                    user == UserId() ? "a read" : format_user_id(user), quota_name, rate);
}

}  // namespace

AdmissionController::AdmissionController(double request_limit)
    : configured_limit_(request_limit), quota_{.server_count = kAssumedServerCount} {
  apply_quota(compute_fallback_quota());
}

void AdmissionController::set_quota(const StoreQuota& quota, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  expiry_time_ = time_ + kGrantLifetime;
  cut_off_end_time_ = {};
  users_.set_rates(quota.user_rates, time_);
  StoreQuota common_quota = quota;
  common_quota.user_rates.clear();
  apply_quota(common_quota);
}

void AdmissionController::record_cut_off(TimePoint end_time, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  if (time_ < expiry_time_) return;
  cut_off_end_time_ = end_time;
  apply_quota(compute_fallback_quota());
}

double AdmissionController::get_total_rate(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  return std::reduce(quota_.paced_rates.begin(), quota_.paced_rates.end(),
                     quota_.read_rate + users_.get_total_rate());
}

bool AdmissionController::has_grant(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return now < expiry_time_;
}

bool AdmissionController::has_primary_grant(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return now < expiry_time_ && quota_.is_primary;
}

void AdmissionController::advance_time(TimePoint now) {
  if (now <= time_) return;
  const Seconds elapsed = now - std::exchange(time_, now);
  reads_.add_time(elapsed.count());
  limit_.add_time(elapsed.count());
  store_check_.add_time(elapsed.count());
  uploads_.add_time(elapsed.count());
  for (TokenBucket& bucket : paced_) bucket.add_time(elapsed.count());
  throttled_share_ *= std::exp(-elapsed / kThrottlingTimeConstant);
  if (throttling_interval_ &&
      time_ - throttling_interval_->second >= kRecoveryPeriodCount * kRecoveryPeriod)
    throttling_interval_.reset();
  if (time_ >= expiry_time_) apply_quota(compute_fallback_quota());
  if (time_ >= std::max(expiry_time_, cut_off_end_time_) + kUserLimitLifetime)
    users_.set_rates({}, time_);
}

StoreQuota AdmissionController::compute_fallback_quota() const {
  const double equal_rate = configured_limit_ / static_cast<double>(quota_.server_count);
  StoreQuota quota{.request_limit = configured_limit_,
                   .server_count = quota_.server_count,
                   .read_rate = kFallbackReadShare * equal_rate,
                   .is_primary = quota_.is_primary};
  for (const auto& [rate, share] : std::views::zip(quota.paced_rates, kFallbackPacedShares))
    rate = share * equal_rate * (throttling_interval_ ? kThrottledPacedShare : 1);
  if (time_ < cut_off_end_time_) {
    quota.read_rate = kCutOffReadShare * equal_rate;
    quota.is_overloaded = true;
    return quota;
  }
  if (!throttling_interval_) return quota;
  quota.is_overloaded = is_throttling_persistent();
  const double growth = std::exp2((time_ - throttling_interval_->second) / kRecoveryPeriod);
  quota.read_rate = std::min(quota.read_rate * growth, configured_limit_);
  return quota;
}

bool AdmissionController::is_throttling_persistent() const {
  return throttling_interval_ &&
         throttling_interval_->second - throttling_interval_->first > kMaxTransientThrottling;
}

void AdmissionController::apply_quota(const StoreQuota& quota) {
  quota_ = quota;
  const double severity = std::clamp(
      (throttled_share_ - kLowThrottledShare) / (kHighThrottledShare - kLowThrottledShare), 0.0,
      1.0);
  const bool limited_lookups = std::exchange(
      limits_lookups_, quota.is_overloaded || (severity > 0 && is_throttling_persistent()));
  // The whole cluster repays what was borrowed.
  if (limits_lookups_ && !limited_lookups) reads_.cancel_debt();
  usable_share_ = std::lerp(1.0, kMinUsableShare, severity);
  // A server's next reads are independent of its last ones, so an idle one keeps its capacity.
  const double equal_rate = quota.request_limit / static_cast<double>(quota.server_count);
  reads_.set_limits(
      std::max(quota.read_rate * usable_share_, kMinReadRate),
      std::max(std::max(quota.read_rate, equal_rate) * kReadBurstSeconds, kMinReadCapacity));
  limit_.set_limits(std::max(quota.request_limit, kMinReadRate),
                    std::max(quota.request_limit * kLimitBurstSeconds, kMinReadCapacity));
  for (const auto& [bucket, rate] : std::views::zip(paced_, quota.paced_rates))
    bucket.set_limits(rate * usable_share_, std::max(rate * kPacedBurstSeconds, kMinPacedCapacity));
  uploads_.set_limits(
      quota.upload_rate > 0 ? quota.upload_rate : kMinUploadShare * configured_limit_,
      std::max(configured_limit_ * kUploadBurstSeconds, kMinReadCapacity));
  const double check_rate = kFallbackStoreCheckShare * configured_limit_ *
                            (throttling_interval_ ? kThrottledPacedShare : 1);
  store_check_.set_limits(check_rate, std::max(check_rate * kPacedBurstSeconds, kMinPacedCapacity));
}

StoreUsage AdmissionController::measure_usage(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  const double elapsed = Seconds(time_ - std::exchange(measurement_time_, time_)).count();
  StoreDemand demand{.lookups = lookup_demand_.update_rate(elapsed),
                     .distinct_lookups = distinct_demand_.update_rate(elapsed),
                     .hedges = hedge_demand_.update_rate(elapsed),
                     .large_fills = large_fill_demand_.update_rate(elapsed),
                     .users = users_.measure_demands(elapsed),
                     .uploads = upload_demand_.update_rate(elapsed) +
                                std::max(-uploads_.get_token_count(), 0.0) / kUploadQueueSeconds};
  for (const auto& [rate, meter] : std::views::zip(demand.paced, paced_demands_))
    rate = meter.update_rate(elapsed);
  StoreActivity activity = std::exchange(activity_, {});
  // After a time without a primary, the requests of all that time would seem to be one burst.
  if (Seconds(elapsed) > 2 * kGrantLifetime)
    activity.essential_count = activity.lookup_count = activity.other_count =
        activity.throttled_count = 0;
  return {std::move(demand), activity};
}

void AdmissionController::record_response(bool is_throttled, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  activity_.is_throttled |= is_throttled;
  if (is_throttled) {
    ++activity_.throttled_count;
    const bool continues_interval = is_throttling_persistent() ||
                                    (throttling_interval_ && time_ - throttling_interval_->second <
                                                                 kMaxTransientThrottling / 2);
    throttling_interval_ = {continues_interval ? throttling_interval_.value().first : time_, time_};
  }
  throttled_share_ = std::lerp(throttled_share_, is_throttled ? 1.0 : 0.0, kResponseWeight);
  apply_quota(quota_);
}

void AdmissionController::record_throttled_hedge() {
  const std::scoped_lock lock(mutex_);
  ++activity_.throttled_count;
}

void AdmissionController::record_statements(const UserStatementCounts& counts) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [user, count] : counts) users_.record_statements(user, count);
}

void AdmissionController::record_lookup_latency(Duration latency) {
  const std::scoped_lock lock(mutex_);
  // One slow read suffices. Waiting for a majority overshot; see journal/hedging.md.
  activity_.is_congested |= latency > kCongestedLatency;
}

Result<Duration> AdmissionController::admit_lookup(RequestClass request_class,
                                                   std::size_t request_hash, UserId user) {
  const Duration max_wait = quota_.is_primary                          ? kMaxPrimaryWait
                            : request_class == RequestClass::kMetadata ? kMaxMetadataWait
                                                                       : kMaxLookupWait;
  const bool has_grant = time_ < expiry_time_;
  TokenBucket* user_bucket =
      users_.update_bucket(user, usable_share_ * (has_grant ? 1 : kCutOffReadShare), time_);
  TokenBucket& bucket = user_bucket != nullptr ? *user_bucket : limits_lookups_ ? reads_ : limit_;
  const std::optional<Duration> wait = bucket.reserve_token(max_wait);
  // Only a grant's `read_rate` excludes the limited users.
  if (wait && (user_bucket != nullptr ? !has_grant : !limits_lookups_)) reads_.borrow_token();
  if (wait) ++activity_.lookup_count;
  activity_.has_refusals |= !wait || *wait > kMaxMetadataWait;

  if (!wait) refused_hashes_.resize(kRefusedHashCount);
  bool is_repeated = false;
  if (request_hash != 0 && !refused_hashes_.empty()) {
    std::size_t& refused_hash = refused_hashes_[request_hash % kRefusedHashCount];
    is_repeated = refused_hash == request_hash;
    if (!wait || is_repeated) refused_hash = wait ? 0 : request_hash;
  }
  lookup_demand_.add_events();
  if (!is_repeated) distinct_demand_.add_events();
  users_.record_lookup(user, is_repeated);
  if (wait) return *wait;
  const std::string_view cause =
      user_bucket != nullptr ? "its share of the store's request limit"
      : time_ < cut_off_end_time_
          ? "the quota of store requests of a server that is cut off from the primary"
          : "the quota of store requests that all users share";
  return make_refusal(user, cause, bucket.get_rate());
}

bool AdmissionController::take_spare_token(double min_fill) {
  const bool is_store_busy = time_ < expiry_time_ ? throttled_share_ > kLowThrottledShare
                                                  : throttling_interval_.has_value();
  if (limits_lookups_ || is_store_busy) return false;
  return reads_.take_token(min_fill);
}

bool AdmissionController::admit_paced_requests(PacedClass paced_class, int request_count) {
  paced_demands_[paced_class].add_events(request_count);
  const bool has_own_token = paced_[paced_class].take_token();
  if (!has_own_token && !take_spare_token(kSpareFill)) return false;
  const int cost = has_own_token || time_ < expiry_time_ ? 1 : kFallbackSpareCost;
  (has_own_token ? paced_[paced_class] : reads_).remove_tokens(cost * request_count - 1);
  activity_.other_count += request_count;
  return true;
}

Result<Duration> AdmissionController::admit_request(RequestClass request_class, TimePoint now,
                                                    std::size_t request_hash,
                                                    std::uint64_t byte_count, UserId user) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  if (request_class == RequestClass::kLog && prepaid_log_count_ > 0) {
    --prepaid_log_count_;
    return Duration::zero();
  }
  if (request_class <= RequestClass::kUpload) {
    ++(request_class == RequestClass::kLog ? activity_.essential_count : activity_.other_count);
    if (time_ < store_check_end_time_) store_check_.remove_tokens(1);
    return Duration::zero();
  }
  if (!is_background(request_class)) return admit_lookup(request_class, request_hash, user);
  const PacedClass paced_class = get_paced_class(request_class);
  if (paced_class == kPacedFill && byte_count > kMaxSmallFillSize) large_fill_demand_.add_events();
  if (admit_paced_requests(paced_class)) return Duration::zero();
  return make_refusal(user, "the quota of store requests for scans and background work",
                      paced_[paced_class].get_rate());
}

std::uint64_t AdmissionController::queue_upload(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  upload_demand_.add_events();
  uploads_.remove_tokens(1);
  return ++last_upload_ticket_;
}

Duration AdmissionController::get_upload_wait(std::uint64_t ticket, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  const auto later_count = static_cast<double>(last_upload_ticket_ - ticket);
  const double missing_count = std::max(-uploads_.get_token_count() - later_count, 0.0);
  return std::chrono::ceil<Duration>(Seconds(missing_count / uploads_.get_rate()));
}

bool AdmissionController::admit_log_pass(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  if (!admit_paced_requests(kPacedLogRead, kLogPassRequestCount)) return false;
  prepaid_log_count_ = kLogPassRequestCount;
  return true;
}

bool AdmissionController::admit_store_check(int request_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  if (time_ < expiry_time_) {
    if (!admit_paced_requests(kPacedCollection, request_count)) return false;
  } else {
    store_check_end_time_ = time_ + kGrantLifetime;
    if (!store_check_.take_token()) return false;
    store_check_.remove_tokens(request_count - 1);
    activity_.other_count += request_count;
  }
  prepaid_log_count_ += request_count;
  return true;
}

bool AdmissionController::admit_hedge(TimePoint now, UserId user) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  if (users_.is_limited(user)) return false;
  hedge_demand_.add_events();
  if (!take_spare_token(0)) return false;
  ++activity_.other_count;
  return true;
}

bool AdmissionController::admit_second_hedge(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  if (!take_spare_token(kSpareFill)) return false;
  ++activity_.other_count;
  return true;
}

}  // namespace fenceline
