#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "object_store/http_transport.h"
#include "object_store/request_limit.h"

namespace fenceline {

/// One server's part of the store's request limit.
struct StoreQuota {
  /// Reads per second.
  double rate = 0;
  /// The reads that unused quota may accumulate to. It does not follow the demand, because a
  /// server's next reads are independent of its last ones.
  double burst_size = 0;
  /// Further reads per second that only collection may use, and as many for metadata.
  double reserve_rate = 0;
};

/// Divides `request_limit` requests per second among servers that ask for `demands`, the primary's
/// last. A share is held back for the log, the lease, uploads and the primary's reserves, and it
/// grows with their `reserved_usage` per second. The rest is divided max-min fairly. Half of what
/// remains is spread evenly, so that an idle server can start at once, and half by demand.
std::vector<StoreQuota> divide_request_limit(double request_limit, std::span<const double> demands,
                                             double reserved_usage);

/// Keeps one server's reads within its quota, or within a part of it while the store throttles
/// many of that server's requests. Thread-safe.
class AdmissionController {
 public:
  explicit AdmissionController(double initial_rate) { set_quota({initial_rate, initial_rate}); }

  void set_quota(const StoreQuota& quota);

  StoreUsage measure_usage(TimePoint now);
  void record_response(bool is_throttled);
  void record_congestion();

  /// Returns how long the request must wait. Errors: kThrottled if the wait would be too long.
  [[nodiscard]] Result<Duration> admit_request(RequestClass request_class, TimePoint now);
  /// Admits the duplicate of a read only on quota that not even scans use. It is not demand.
  [[nodiscard]] bool admit_hedge(TimePoint now);

 private:
  class TokenBucket {
   public:
    void set_limits(double rate, double capacity);
    void set_rate(double rate) { rate_ = rate; }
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

  double compute_read_rate() const;
  std::optional<Duration> take_quota(RequestClass request_class, TimePoint now);

  std::mutex mutex_;
  double granted_rate_ = 0;
  /// The moving average of the share of responses with status 503 or 429.
  double throttled_share_ = 0;
  TokenBucket reads_;
  TokenBucket metadata_reserve_;
  TokenBucket collection_reserve_;
  double read_count_ = 0;
  double reserved_count_ = 0;
  StoreUsage usage_;
  TimePoint measurement_time_;
};

/// Passes each attempt through `controller`, which must outlive the transport. The time that a
/// scan or a collection waits for quota does not count against its deadline.
std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller);

}  // namespace fenceline
