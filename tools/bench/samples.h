#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "bench/query.h"
#include "common/clock.h"

namespace fenceline::bench {

using Json = nlohmann::ordered_json;

enum class Outcome : std::uint8_t {
  kAnswered,
  /// Every attempt until the query's timeout ended with a retryable error.
  kRefused,
  /// An error that is not retryable.
  kFailed,
};

inline constexpr std::uint16_t kNoReplica = std::numeric_limits<std::uint16_t>::max();

struct Sample {
  TimePoint arrival_time;
  /// From the scheduled arrival to the outcome.
  float wait_ms = 0;
  QueryKind kind = QueryKind::kAccountLines;
  Outcome outcome = Outcome::kAnswered;
  std::uint16_t retry_count = 0;
  /// The index of the replica that got the first attempt; kNoReplica if there was no attempt.
  std::uint16_t first_replica = kNoReplica;
  bool has_refused_duplicate = false;
  /// The duplicate's answer canceled an attempt or a retry that was not yet sent. Its wait is
  /// unknown, so `wait_ms` is at least the query timeout, and each percentile is an upper bound.
  bool is_canceled = false;
  /// Until the answer to the duplicate in another zone, if there was one.
  float resent_wait_ms = std::numeric_limits<float>::infinity();
  /// The part of the wait before the client's thread started the query.
  float start_delay_ms = 0;
  /// See `Residency::is_resident`.
  bool is_resident = false;

  /// By the query or by its duplicate.
  bool is_answered() const {
    return outcome == Outcome::kAnswered || std::isfinite(resent_wait_ms);
  }
  /// Whether an attempt, not counting the duplicate's, was refused or lost its connection.
  bool is_retried() const { return retry_count > 0 || outcome == Outcome::kRefused; }
  float get_first_answer_wait_ms() const { return std::min(wait_ms, resent_wait_ms); }
  bool is_lookup() const {
    return kind <= QueryKind::kPeakAccountLines && kind != QueryKind::kReport;
  }
};

/// Keeps every sample, so that percentiles are exact. Thread-safe.
class SampleLog {
 public:
  void add_sample(const Sample& sample);
  /// Keeps the first few messages of each outcome.
  void add_error(Outcome outcome, std::string message);

  std::size_t get_sample_count() const;
  /// Returns the samples from `first_index` on, in the order in which they were added.
  std::vector<Sample> copy_samples(std::size_t first_index = 0) const;
  std::vector<std::string> get_errors(Outcome outcome) const;

 private:
  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
  std::map<Outcome, std::vector<std::string>> errors_;
};

/// `samples` is sorted by arrival time.
std::span<const Sample> select_arrivals(std::span<const Sample> samples, TimePoint start_time,
                                        TimePoint end_time);

/// Returns the count, the nearest-rank percentiles and the maximum of `waits_ms`.
Json summarize_waits(std::vector<float> waits_ms);

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline float convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<float, std::milli>(duration).count();
}

inline Duration convert_from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace fenceline::bench
