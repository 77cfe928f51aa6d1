#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "simulator/checker.h"
#include "simulator/seed_runner.h"
#include "simulator/staleness_checker.h"

namespace fenceline::simulator {

/// The state that all parts of one simulation share.
struct Environment {
  Environment(const Scenario& scenario, std::uint64_t seed) : scenario(scenario), scheduler(seed) {}

  void count_event(std::string_view name) { ++statistics[name]; }
  Duration draw_fault_duration() { return scheduler.draw_duration(faults.max_duration); }

  const Scenario scenario;
  /// Those of `scenario`, until the faults stop.
  Faults faults = scenario.faults;
  Scheduler scheduler;
  ObjectRegistry objects;
  Bucket bucket;
  Checker checker{scenario, scheduler, objects, bucket};
  StalenessChecker staleness_checker{scheduler, checker};
  Statistics statistics;
  /// Prints each store request and each fault of a server.
  bool is_traced = false;

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_traced) return;
    fmt::println("{:>6} ms  {}", scheduler.get_time() / 1ms,
                 fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace fenceline::simulator
