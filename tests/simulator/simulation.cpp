#include "simulator/simulation.h"

#include "log/database_identity.h"
#include "simulator/cluster.h"
#include "simulator/history_faults.h"
#include "simulator/query_workload.h"

namespace fenceline::simulator {
namespace {

constexpr Duration kMaxTransactionInterval = 250ms;
constexpr Duration kConvergenceCheckInterval = 500ms;
constexpr Duration kConvergenceTimeout = 90s;

class Simulation {
 public:
  Simulation(const Scenario& scenario, std::uint64_t seed, const ServerBehavior& behavior,
             bool is_traced)
      : cluster_(scenario, seed, behavior), behavior_(behavior) {
    environment_.is_traced = is_traced;
  }

  SimulationResult run() {
    const Checker& checker = environment_.checker;
    add_foreign_keys(environment_);
    // A candidate reads `identity` before it replaces the lease.
    const std::string identity_key(kIdentityKey);
    environment_.bucket[identity_key].bytes = encode_identity({kIncarnation});
    environment_.checker.add_foreign_key(identity_key);
    if (environment_.scenario.lease_fault) schedule_lease_fault();
    run_clients();
    if (environment_.scenario.history_fault != HistoryFault::kReplacedSlots)
      cluster_.run_until(environment_.scenario.fault_duration, [] { return false; });
    environment_.scenario.history_fault ? inject_history_fault(cluster_, behavior_)
                                        : check_convergence();

    environment_.statistics["takeovers"] = checker.get_takeover_count();
    environment_.statistics["simulated_ms"] = scheduler_.get_time() / 1ms;
    return {checker.get_violation(), environment_.statistics, checker.get_log_checksum(),
            checker.get_max_commit_gap()};
  }

 private:
  void check_convergence() {
    Checker& checker = environment_.checker;
    environment_.trace_event("the faults stop");
    environment_.faults = {};
    environment_.statistics["store_requests_during_faults"] =
        environment_.statistics["store_requests"];
    const Duration deadline = environment_.scenario.fault_duration + kConvergenceTimeout;
    const Lsn fault_end_lsn = checker.get_lsn();
    const auto has_committed = [&] { return checker.get_acknowledged_lsn() > fault_end_lsn; };
    cluster_.run_until(deadline, has_committed);
    checker.expect(has_committed(), Promise::kConvergence, "commits do not resume");

    are_clients_running_ = false;
    std::optional<std::string> divergence;
    do {
      cluster_.run_until(scheduler_.get_time() + kConvergenceCheckInterval, [] { return false; });
      divergence = cluster_.find_divergence();
    } while (divergence && scheduler_.get_time() < deadline && !checker.get_violation());
    checker.expect(!divergence, Promise::kConvergence, "{}", divergence.value_or(""));
  }

  void schedule_lease_fault() {
    const Duration half_duration = environment_.scenario.fault_duration / 2;
    scheduler_.schedule_action(half_duration + scheduler_.draw_duration(half_duration), [this] {
      environment_.trace_event("the lease is deleted or corrupted");
      const std::string key(kLeaseKey);
      environment_.bucket[key].bytes = SharedBytes(std::string("corrupt"));
      if (environment_.scenario.lease_fault == LeaseFault::kDeletion)
        environment_.bucket.erase(key);
    });
  }

  Server& choose_server() {
    return *cluster_.servers[scheduler_.draw_index(cluster_.servers.size())];
  }

  void run_clients() {
    if (!are_clients_running_) return;
    // Each candidate gets the request, so that one that wrongly acts as the primary shows it.
    for (std::size_t index = 0; index < environment_.scenario.candidate_count; ++index) {
      cluster_.servers[index]->post_event(
          {}, [this, index] { cluster_.workloads[index].start_transaction(); });
    }
    Server& reader = choose_server();
    reader.post_event({}, [this, &reader] { start_query(environment_, behavior_, reader); });
    inject_cluster_faults();
    scheduler_.schedule_action(scheduler_.draw_duration(kMaxTransactionInterval),
                               [this] { run_clients(); });
  }

  void inject_cluster_faults() {
    const Faults& faults = environment_.faults;
    Server& server = choose_server();
    const auto isolate = [&](Duration& first, Duration& second) {
      environment_.count_event("isolations");
      environment_.trace_event("{} is isolated", server.get_name());
      (scheduler_.draw_chance(0.5) ? first : second) =
          scheduler_.get_time() + environment_.draw_fault_duration();
    };
    if (scheduler_.draw_chance(faults.store_outage_rate)) {
      environment_.count_event("store_outages");
      cluster_.store.start_outage();
    }
    if (scheduler_.draw_chance(faults.store_isolation_rate)) {
      isolate(server.store_isolation_end, server.slot_isolation_end);
    }
    if (scheduler_.draw_chance(faults.slot_rejection_rate)) {
      environment_.count_event("slot_rejections");
      environment_.trace_event("{} cannot write slots", server.get_name());
      server.slot_rejection_end = scheduler_.get_time() + 3 * environment_.draw_fault_duration();
    }
    if (scheduler_.draw_chance(faults.peer_isolation_rate)) {
      isolate(server.send_isolation_end, server.receive_isolation_end);
    }
    if (faults.checkpoint_damage_rate > 0 && !environment_.scenario.history_fault &&
        environment_.bucket.contains(kCheckpointKey) &&
        scheduler_.draw_chance(faults.checkpoint_damage_rate)) {
      environment_.count_event("damaged_checkpoints");
      environment_.trace_event("the checkpoint is damaged");
      environment_.bucket[std::string(kCheckpointKey)].bytes =
          SharedBytes(fmt::format("damaged at time_ns={}", scheduler_.get_time() / 1ns));
    }
    if (scheduler_.draw_chance(faults.step_down_rate)) {
      server.post_event({}, [&server] { server.get_node().step_down(); });
    }
  }

  Cluster cluster_;
  Environment& environment_ = cluster_.environment;
  Scheduler& scheduler_ = environment_.scheduler;
  const ServerBehavior& behavior_;
  bool are_clients_running_ = true;
};

}  // namespace

SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                const ServerBehavior& behavior, bool is_traced) {
  return Simulation(scenario, seed, behavior, is_traced).run();
}

}  // namespace fenceline::simulator
