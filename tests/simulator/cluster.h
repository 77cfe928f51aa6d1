#pragma once

#include <deque>

#include "simulator/transaction_workload.h"

namespace fenceline::simulator {

/// The servers and the store of one simulation, without clients.
struct Cluster {
  Cluster(const Scenario& scenario, std::uint64_t seed, const ServerBehavior& behavior);
  ~Cluster();

  /// Runs actions until `is_finished`, the first violation, or the true time `deadline`.
  void run_until(Duration deadline, const auto& is_finished) {
    while (environment.scheduler.get_time() < deadline && !environment.checker.get_violation() &&
           !is_finished()) {
      environment.scheduler.run_next_action();
    }
  }

  /// Describes a server that is not at the end of the log, or a key that collection has left.
  std::optional<std::string> find_divergence() const;

  Environment environment;
  Store store{environment};
  /// The candidates, and then the replicas.
  std::vector<std::unique_ptr<Server>> servers;
  /// One for each server.
  std::deque<TransactionWorkload> workloads;
};

}  // namespace fenceline::simulator
