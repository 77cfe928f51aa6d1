#pragma once

#include <fmt/chrono.h>

#include <optional>
#include <string>

#include "pool_simulator/scenario.h"
#include "simulator/scheduler.h"
#include "simulator/seed_runner.h"

namespace fenceline::pool_simulator {

/// The store requests per second that the primary divides.
inline constexpr double kRequestLimit = 400;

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
  simulator::Statistics statistics;
  std::optional<std::string> violation;
};

}  // namespace fenceline::pool_simulator
