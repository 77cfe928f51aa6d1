#pragma once

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>

#include "common/task.h"
#include "simulator/scheduler.h"
#include "transaction_simulator/simulation.h"

namespace fenceline::transaction_simulator {

using namespace std::chrono_literals;

/// What all parts of one simulation share.
struct Environment {
  /// Wakes at the exact time, whereas `sleep_for` alone waits for the next tick.
  Task<> wait_for_delay(Duration delay) {
    scheduler.schedule_action(delay, [] {});
    co_await sleep_for(delay);
  }

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_traced) return;
    fmt::println("{:>10} us  {}", scheduler.get_time() / 1us,
                 fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// Appends one line to the result. The first violation ends the workload.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::string message = fmt::format(format, std::forward<Arguments>(arguments)...);
    trace_event("violation: {}", message);
    result.violation = result.violation ? *result.violation + "\n  " + message : message;
  }

  void count_event(std::string_view name) { ++result.statistics[name]; }

  simulator::Scheduler& scheduler;
  simulator::SeedResult& result;
  const bool is_traced;
  Defect defect = Defect::kNone;
  /// That a statement tries to lock its partitions, and otherwise that it waits for them.
  double escalation_probability = 0;
  bool has_slow_commits = false;
  /// Once set, faults and clients end.
  bool is_workload_over = false;
  /// Once set, the servers' protocol stops.
  bool is_stopping = false;
  asio::io_context context{1};
};

}  // namespace fenceline::transaction_simulator
