#include "store_emulator/performance_model.h"

#include <absl/hash/hash.h>
#include <absl/random/random.h>

#include <algorithm>
#include <cmath>

namespace fenceline::emulator {
namespace {

constexpr std::array<Profile, 4> kProfiles = {{
    {"fast"},
    {"s3", {30, 100}, {100, 200}, {100, 200}, 85e6, 3500},
    {"s3-cold", {30, 100}, {100, 200}, {100, 200}, 85e6, 3500, LatencyDistribution{90, 200}},
    {"slow-map", {30, 100}, {100, 200}, {3000, 3000}, 85e6, 3500},
}};

/// An object is cold after this long without a GET.
constexpr Duration kWarmPeriod = std::chrono::minutes(10);

/// The 99th percentile of the standard normal distribution.
constexpr double kNormalP99 = 2.3263;

Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

Duration sample_distribution(const LatencyDistribution& latency) {
  if (latency.p50_ms == 0) return {};
  thread_local absl::InsecureBitGen generator;
  const double sigma = std::log(latency.p99_ms / latency.p50_ms) / kNormalP99;
  return convert_seconds(latency.p50_ms / 1000 *
                         std::exp(sigma * absl::Gaussian<double>(generator)));
}

}  // namespace

const Profile* find_profile(std::string_view name) {
  const auto profile = std::ranges::find(kProfiles, name, &Profile::name);
  return profile == kProfiles.end() ? nullptr : &*profile;
}

bool PerformanceModel::admit_request() {
  int limit = request_limit_;
  if (limit == 0) limit = get_profile().requests_per_second;
  if (limit == 0) return true;
  constexpr Duration kBurstPeriod = std::chrono::seconds(1);
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  if (refill_time_ >= now + kBurstPeriod) return false;
  refill_time_ = std::max(refill_time_, now) + convert_seconds(1.0 / limit);
  return true;
}

Duration PerformanceModel::sample_get_latency(const Profile& profile, const S3Request& request,
                                              TimePoint now) {
  const auto is_cold = [&](const auto& entry) {
    return now - entry.second.read_time > kWarmPeriod;
  };
  const std::lock_guard lock(mutex_);
  if (now >= sweep_time_) {
    std::erase_if(object_reads_, is_cold);
    sweep_time_ = now + kWarmPeriod;
  }
  const auto [entry, is_new] = object_reads_.try_emplace(absl::HashOf(request.bucket, request.key));
  const bool was_cold = is_new || is_cold(*entry);
  ObjectReads& reads = entry->second;
  reads.read_time = now;
  if (!profile.cold_read_latency || (!was_cold && now >= reads.cold_read_end_time)) {
    return sample_distribution(profile.read_latency);
  }
  const Duration half_latency = sample_distribution(*profile.cold_read_latency) / 2;
  if (was_cold) {
    reads.shared_delay_end_time = now + half_latency;
    reads.cold_read_end_time = now + 2 * half_latency;
  }
  return std::max(reads.shared_delay_end_time - now, Duration::zero()) + half_latency;
}

Duration PerformanceModel::sample_latency(const S3Request& request, TimePoint now) {
  const Profile& profile = get_profile();
  if (request.method == Method::kGet) return sample_get_latency(profile, request, now);
  if (request.method == Method::kPut &&
      (request.key.ends_with(".table") || request.key.ends_with(".map"))) {
    return sample_distribution(profile.map_write_latency);
  }
  const bool is_write = request.method == Method::kPut || request.method == Method::kDelete;
  return sample_distribution(is_write ? profile.write_latency : profile.read_latency);
}

Duration PerformanceModel::get_transfer_time(std::size_t byte_count) const {
  const double bandwidth = get_profile().bytes_per_second;
  return bandwidth == 0 ? Duration() : convert_seconds(static_cast<double>(byte_count) / bandwidth);
}

}  // namespace fenceline::emulator
