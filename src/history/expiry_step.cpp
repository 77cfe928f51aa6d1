#include <algorithm>

#include "history/history_step.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// The readings within one retention period are at most twice as many.
constexpr int kReadingIntervalCount = 512;

}  // namespace

Duration get_history_poll_interval(Duration retention) {
  return std::min<Duration>(get_expiry_interval(retention), 1s);
}

Duration get_expiry_interval(Duration retention) {
  return std::clamp<Duration>(retention / 16, 250ms, 10min);
}

HistoryStep plan_expiry(const HistoryState& state, Lsn lsn, Duration waited_time, absl::Time now,
                        Duration retention) {
  HistoryStep step(state);
  proto::HistoryIndex& index = *step.update.mutable_index();
  index.set_clock_ms(index.clock_ms() + waited_time / 1ms);
  const auto get_age = [&](const proto::ClockReading& reading) -> Duration {
    return std::chrono::milliseconds(index.clock_ms() - reading.clock_ms());
  };
  auto& readings = *index.mutable_clock_readings();
  if (readings.empty() || readings.rbegin()->lsn() < lsn.value) {
    // The commits of a removed reading expire with the next one.
    if (readings.size() >= 2 &&
        get_age(readings[readings.size() - 2]) < retention / kReadingIntervalCount) {
      readings.RemoveLast();
    }
    proto::ClockReading& reading = *readings.Add();
    reading.set_clock_ms(index.clock_ms());
    reading.set_time(absl::ToUnixMicros(now));
    reading.set_lsn(lsn.value);
  }
  const auto is_expired = [&](const proto::ClockReading& reading) {
    // A wall clock that was ahead at the reading must not retain its commits for ever.
    const bool has_wall_time_passed =
        now - absl::FromUnixMicros(reading.time()) >= absl::FromChrono(retention);
    return retention == Duration() || get_age(reading) - get_history_poll_interval(retention) >=
                                          (has_wall_time_passed ? retention : 2 * retention);
  };
  const auto first_retained = std::ranges::find_if_not(readings, is_expired);
  if (first_retained == readings.begin()) return step;
  step.update.set_horizon_lsn(std::prev(first_retained)->lsn());
  step.update.set_horizon_time(std::prev(first_retained)->time());
  readings.erase(readings.begin(), first_retained);
  return step;
}

}  // namespace fenceline
