#pragma once

#include <cstddef>
#include <cstdint>

#include "common/clock.h"

/// The state machines that route requests around slow replicas, and that pace background traffic.
/// They perform no I/O and read no clock. None is thread-safe. See journal/failover.md.
namespace fenceline {

/// Decides when a request is sent to a second owner too. The delay converges to the value at which
/// 1% of the requests are late and still answered first by their first owner. Requests to a faulty
/// owner are not among those, so they do not raise it.
class HedgePolicy {
 public:
  static constexpr double kMaxDelayFactor = 10;
  static constexpr double kMaxBurstCount = 256;

  explicit HedgePolicy(Duration min_delay) : min_delay_(min_delay) {}

  Duration get_delay() const;
  /// The delay as a multiple of `min_delay`.
  double get_delay_factor() const { return delay_factor_; }

  /// Records that the first owner answered a request for data with several copies.
  void record_reply(bool is_late);
  /// Each request earns a tenth of a hedge, so that hedges cannot double an overload.
  void record_request();
  [[nodiscard]] bool admit_hedge();

 private:
  Duration min_delay_;
  double delay_factor_ = 1;
  double token_count_ = kMaxBurstCount;
};

/// Ranks one peer below the other copies while hedges outrun it. A demotion lasts 1 s, and up to
/// 4 s if the peer is still slow afterwards.
class PeerRanking {
 public:
  bool is_demoted(TimePoint now) const { return now < demotion_end_time_; }

  void record_timely_reply();
  /// Records that another owner answered first. Returns whether that starts a demotion.
  bool record_lost_race(TimePoint now);

 private:
  /// The timely replies that must follow before the last lost race is forgotten.
  int probation_count_ = 0;
  int demotion_count_ = 0;
  TimePoint demotion_end_time_;
};

/// Detects that the reads of one source, the store or the disk, are slow, fail or do not end.
class StallDetector {
 public:
  enum class Outcome : std::uint8_t {
    kAnswered,
    kFailed,
    /// The read did not reach the source. It counts only if it exceeded the threshold.
    kRefused,
  };

  explicit StallDetector(Duration threshold) : threshold_(threshold) {}

  void record_start(TimePoint now);
  void record_end(TimePoint start_time, TimePoint now, Outcome outcome);
  bool is_stalled(TimePoint now) const;

 private:
  Duration threshold_;
  std::size_t pending_count_ = 0;
  /// The last answer, or the start of a read while none was pending.
  TimePoint progress_time_;
  /// The consecutive reads that failed or exceeded the threshold, and the end of the last one.
  std::size_t late_count_ = 0;
  TimePoint late_time_;
};

/// Limits the bytes per second of one direction of a replica's background traffic.
class ByteBudget {
 public:
  /// Bounds one wait, so that no peer's request times out. The bytes beyond it are not charged.
  static constexpr Duration kMaxWait = std::chrono::seconds(1);

  explicit ByteBudget(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  /// Returns how long a transfer of `byte_count` must wait. The rate falls with the square of
  /// `delay_factor`, which is that of the HedgePolicy, down to a sixteenth.
  [[nodiscard]] Duration reserve_bytes(std::size_t byte_count, double delay_factor, TimePoint now);

 private:
  double bytes_per_second_;
  /// When the reserved bytes will have been paid for.
  TimePoint end_time_;
};

}  // namespace fenceline
