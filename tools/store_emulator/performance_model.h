#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>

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
  /// If set, applies to the GET of an object that was not read in the last 10 minutes.
  std::optional<LatencyDistribution> cold_read_latency;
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
  /// Also records a GET, in every profile. The first half of a cold GET's latency is shared: a GET
  /// that overlaps it waits until that half has passed, and then for half of a cold latency of its
  /// own.
  Duration sample_latency(const S3Request& request, TimePoint now);
  Duration get_transfer_time(std::size_t byte_count) const;

 private:
  struct ObjectReads {
    /// The start of the newest GET.
    TimePoint read_time;
    /// The middle and the end of the latency of the newest GET that found the object cold.
    TimePoint shared_delay_end_time;
    TimePoint cold_read_end_time;
  };

  Duration sample_get_latency(const Profile& profile, const S3Request& request, TimePoint now);

  std::atomic<const Profile*> profile_;
  std::atomic<int> request_limit_ = 0;
  std::mutex mutex_;
  /// When the token bucket is full again.
  TimePoint refill_time_;
  /// By the hash of bucket and key.
  std::unordered_map<std::size_t, ObjectReads> object_reads_;
  /// When the entries of cold objects are next removed from `object_reads_`.
  TimePoint sweep_time_;
};

}  // namespace fenceline::emulator
