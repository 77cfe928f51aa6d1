#pragma once

#include <fmt/chrono.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "pool_simulator/scenario.h"
#include "simulator/scheduler.h"
#include "simulator/seed_runner.h"

namespace fenceline::pool_simulator {

/// The store requests per second that the primary divides.
inline constexpr double kRequestLimit = 400;

/// The limit of the store emulator: a token bucket that holds one second's requests.
class StoreLimit {
 public:
  bool admit_request() {
    if (refill_time_ >= make_deadline(1s)) return false;
    refill_time_ =
        std::max(refill_time_, Clock::now()) + std::chrono::round<Duration>(1s / kRequestLimit);
    return true;
  }

 private:
  TimePoint refill_time_;
};

/// What all parts of one simulation share.
struct Environment {
  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_traced) return;
    fmt::println("{:>8} {}", std::chrono::round<std::chrono::milliseconds>(scheduler.get_time()),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// Keeps the first violation. The simulation continues, so that every task ends.
  void report_violation(const std::string& message) {
    trace_event("violation: {}", message);
    if (!violation) violation = message;
  }

  Duration draw_fault_duration() { return scheduler.draw_duration(faults.max_duration); }

  const Scenario& scenario;
  simulator::Scheduler& scheduler;
  bool is_traced = false;
  /// Those of `scenario`, until the faults stop.
  Faults faults = scenario.faults;
  /// The store answers 503 beyond it.
  StoreLimit store_limit;
  /// Counts only the requests of servers that are in contact with the primary.
  StoreLimit accounted_limit;
  /// By key, the times at which the store has throttled a request.
  std::map<std::string, std::vector<TimePoint>> throttling_times;
  /// By peer address, for the last process at each. Tells it that its report has arrived.
  std::map<std::string, std::function<void()>> report_observers;
  simulator::Statistics statistics;
  std::optional<std::string> violation;
};

}  // namespace fenceline::pool_simulator
