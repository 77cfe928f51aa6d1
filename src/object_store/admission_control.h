#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "object_store/http_transport.h"
#include "object_store/quota_division.h"

namespace fenceline {

/// Keeps one server's reads within its quota, or within a part of it while the store throttles
/// many of that server's requests. Thread-safe.
class AdmissionController {
 public:
  explicit AdmissionController(double initial_rate) { set_quota({initial_rate, initial_rate}); }

  void set_quota(const StoreQuota& quota);

  StoreUsage measure_usage(TimePoint now);
  void record_response(bool is_throttled);
  void record_lookup_latency(Duration latency);

  /// Returns how long the request must wait. Errors: kThrottled if the wait would be too long.
  /// `request_hash` identifies the bytes to read, or is 0 if they are unknown. `byte_count` matters
  /// only for the fill.
  [[nodiscard]] Result<Duration> admit_request(RequestClass request_class, TimePoint now,
                                               std::size_t request_hash = 0,
                                               std::uint64_t byte_count = UINT64_MAX);
  /// Admits the duplicate of a read only on quota that lookups do not need.
  [[nodiscard]] bool admit_hedge(TimePoint now);
  /// Admits a further duplicate only on quota that is about to expire, and counts no demand.
  [[nodiscard]] bool admit_second_hedge(TimePoint now);

 private:
  class TokenBucket {
   public:
    void set_limits(double rate, double capacity);
    double get_rate() const { return rate_; }
    /// Returns the share of the capacity that arrives in `period`.
    double compute_fill(std::chrono::duration<double> period) const {
      return rate_ * period.count() / capacity_;
    }
    /// Takes a token if `min_fill`, a share of the capacity, remains afterwards.
    bool take_token(TimePoint now, double min_fill = 0);
    /// Takes a token that arrives within `max_wait`, and returns the wait for it.
    std::optional<Duration> borrow_token(TimePoint now, Duration max_wait);
    /// Returns the tokens missing from a full bucket, which exceed the capacity while requests
    /// wait.
    double measure_deficit(TimePoint now);

   private:
    double rate_ = 0;
    double capacity_ = 0;
    double deficit_ = 0;
    TimePoint refill_time_;
  };

  /// A moving average of events per second.
  struct RateMeter {
    /// Folds `count`, the events of the last `elapsed_seconds`, into `rate`, and returns that.
    double update_rate(double elapsed_seconds);

    double count = 0;
    double rate = 0;
  };

  /// The quota and the demand of one of the `SecondaryRates`.
  struct SecondaryClass {
    TokenBucket bucket;
    RateMeter demand;
  };

  /// Sets the buckets' limits from `quota_` and `throttled_share_`.
  void update_buckets();
  std::optional<Duration> admit_lookup(Duration max_wait, TimePoint now, std::size_t request_hash);
  bool admit_background_request(SecondaryClass& secondary, TimePoint now);
  /// While this holds, the hedges' quota goes to the fill and the lookups. The primary would divide
  /// it likewise, but only after a delay, and not during a takeover.
  bool is_short_of_quota(TimePoint now);
  /// Takes a token of `reads_` for a secondary class, if the share `min_fill` remains afterwards.
  bool lend_token(TimePoint now, double min_fill);
  /// Returns the part of the deficit of `reads_` that lookups have caused.
  double measure_lookup_deficit(TimePoint now);

  std::mutex mutex_;
  StoreQuota quota_;
  /// The moving average of the share of responses with status 503 or 429.
  double throttled_share_ = 0;
  TokenBucket reads_;
  TokenBucket metadata_reserve_;
  TokenBucket collection_reserve_;
  SecondaryClass hedges_;
  SecondaryClass fills_;
  SecondaryClass scans_;
  /// The part of the deficit of `reads_` that secondary classes have caused. It is refilled last.
  double lent_token_count_ = 0;
  RateMeter lookup_demand_;
  RateMeter distinct_demand_;
  RateMeter small_fill_demand_;
  RateMeter reserved_usage_;
  /// A direct-mapped table of the hashes of refused lookups. Empty until the first refusal.
  std::vector<std::size_t> refused_hashes_;
  /// The flags since the last measurement.
  StoreUsage usage_;
  TimePoint measurement_time_;
};

/// Passes each attempt through `controller`, which must outlive the transport. The time that a
/// background request waits for quota does not count against its deadline.
std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller);

}  // namespace fenceline
