#pragma once

#include <optional>

#include "common/clock.h"
#include "object_store/token_bucket.h"

namespace fenceline {

/// Decides when one server's reads stop waiting for the store.
///
/// Invariant: the breaker is open only while the store has answered no request of this server for
/// 1.6 s, although *checks* of another key were sent throughout the last 1.2 s.
///
/// The race: reads that hang cannot show whether the store is down, or only slow for their objects.
/// The checks can. They are sent only while reads wait, so a healthy or idle server sends none.
///
/// Deterministic; performs no I/O and reads no clock. Not thread-safe.
class CircuitBreaker {
 public:
  /// A waiting read calls `admit_check` and `is_open` at this interval.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
  /// How long a probe waits while the breaker stays open.
  static constexpr Duration kProbeTimeout = std::chrono::milliseconds(200);

  CircuitBreaker();

  /// The store has answered any request. Closes the breaker.
  void record_answer(TimePoint now);
  /// Returns whether to send a check for a read that has waited since `start_time`.
  [[nodiscard]] bool admit_check(TimePoint start_time, TimePoint now);
  bool is_open(TimePoint now) const;
  /// Returns whether a read is sent although the breaker is open. So the first statement after an
  /// outage succeeds even on a server with little traffic.
  [[nodiscard]] bool admit_probe(TimePoint now);

 private:
  bool has_recent_check(TimePoint now) const;

  TimePoint answer_time_;
  /// The first and the last check since `answer_time_`.
  std::optional<std::pair<TimePoint, TimePoint>> check_interval_;
  TokenBucket probes_;
  TimePoint probe_time_;
};

}  // namespace fenceline
