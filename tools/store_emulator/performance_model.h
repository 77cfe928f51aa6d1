#pragma once

#include <atomic>
#include <mutex>

#include "store_emulator/s3_request.h"

namespace fenceline::emulator {

/// A log-normal distribution, or no latency if the median is 0.
struct LatencyDistribution {
  double p50_ms = 0;
  double p99_ms = 0;
};

struct Profile {
  std::string_view name;
  LatencyDistribution read_latency;
  LatencyDistribution write_latency;
  /// Applies to the PUT of a table version or a partition map page.
  LatencyDistribution map_write_latency;
  /// For each connection; 0 is unlimited.
  double bytes_per_second = 0;
  /// For all clients together; 0 is unlimited.
  int requests_per_second = 0;
};

/// Returns null if there is no profile of that name.
const Profile* find_profile(std::string_view name);

/// The latency, bandwidth and rate limit of the current profile. Thread-safe.
class PerformanceModel {
 public:
  explicit PerformanceModel(const Profile& profile) : profile_(&profile) {}

  const Profile& get_profile() const { return *profile_; }
  void set_profile(const Profile& profile) { profile_ = &profile; }
  /// Replaces the rate limit of every profile. 0 restores them.
  void set_request_limit(int requests_per_second) { request_limit_ = requests_per_second; }

  /// Returns false if the request exceeds the rate limit. A burst may use one second's requests.
  bool admit_request();
  Duration sample_latency(const S3Request& request) const;
  Duration get_transfer_time(std::size_t byte_count) const;

 private:
  std::atomic<const Profile*> profile_;
  std::atomic<int> request_limit_ = 0;
  std::mutex mutex_;
  /// When the token bucket is full again.
  TimePoint refill_time_;
};

}  // namespace fenceline::emulator
