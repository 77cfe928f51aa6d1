#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "object_store/http_transport.h"
#include "object_store/request_limit.h"

namespace fenceline {

/// Divides `request_limit` requests per second among servers that ask for `demands`. A share is
/// held back for the log, the lease and uploads. The rest is divided max-min fairly, and whatever
/// remains unused is spread evenly, so that an idle server can start at once.
std::vector<double> divide_request_limit(double request_limit, std::span<const double> demands);

/// Keeps one server's reads within its quota. Thread-safe.
class AdmissionController {
 public:
  explicit AdmissionController(double initial_quota) : quota_(initial_quota) {}

  void set_quota(double requests_per_second);

  StoreUsage measure_usage(TimePoint now);
  void record_throttling();

  /// Returns how long the request must wait. Errors: kThrottled if the wait would be too long.
  [[nodiscard]] Result<Duration> admit_request(RequestClass request_class, TimePoint now);

 private:
  std::mutex mutex_;
  double quota_;
  /// When the requests admitted so far will have used up their quota.
  TimePoint next_free_time_;
  double request_count_ = 0;
  StoreUsage usage_;
  TimePoint measurement_time_;
};

/// Passes each attempt through `controller`, which must outlive the transport. The time that a
/// scan or a collection waits for quota does not count against its deadline.
std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller);

}  // namespace fenceline
