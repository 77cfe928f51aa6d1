#include "simulator/simulation.h"

#include "simulator/query_workload.h"
#include "simulator/transaction_workload.h"

namespace fenceline::simulator {
namespace {

constexpr Duration kMaxTransactionInterval = 250ms;
constexpr Duration kConvergenceCheckInterval = 500ms;
constexpr Duration kConvergenceTimeout = 90s;

class Simulation {
 public:
  Simulation(const Scenario& scenario, std::uint64_t seed, const ServerBehavior& behavior,
             bool is_traced)
      : environment_(scenario, seed), behavior_(behavior) {
    environment_.is_traced = is_traced;
    while (servers_.size() < scenario.candidate_count + scenario.replica_count) {
      servers_.push_back(std::make_unique<Server>(environment_, store_, behavior, servers_));
      workloads_.emplace_back(environment_, behavior, *servers_.back());
    }
  }

  ~Simulation() {
    for (const auto& server : servers_) server->stop_process();
  }

  SimulationResult run() {
    Checker& checker = environment_.checker;
    const Duration fault_end = environment_.scenario.fault_duration;
    run_clients();
    run_until(fault_end, [] { return false; });

    environment_.trace_event("the faults stop");
    environment_.faults = {};
    environment_.statistics["store_requests_during_faults"] =
        environment_.statistics["store_requests"];
    const Duration deadline = fault_end + kConvergenceTimeout;
    const Lsn fault_end_lsn = checker.get_lsn();
    const auto has_committed = [&] { return checker.get_acknowledged_lsn() > fault_end_lsn; };
    run_until(deadline, has_committed);
    checker.expect(has_committed(), Promise::kConvergence, "commits do not resume");

    are_clients_running_ = false;
    std::optional<std::string> divergence;
    do {
      run_until(scheduler_.get_time() + kConvergenceCheckInterval, [] { return false; });
      divergence = find_divergence();
    } while (divergence && scheduler_.get_time() < deadline && !checker.get_violation());
    checker.expect(!divergence, Promise::kConvergence, "{}", divergence.value_or(""));

    environment_.statistics["takeovers"] = checker.get_takeover_count();
    environment_.statistics["simulated_ms"] = scheduler_.get_time() / 1ms;
    return {checker.get_violation(), environment_.statistics, checker.get_log_checksum(),
            checker.get_max_commit_gap()};
  }

 private:
  void run_until(Duration deadline, const auto& is_finished) {
    while (scheduler_.get_time() < deadline && !environment_.checker.get_violation() &&
           !is_finished()) {
      scheduler_.run_next_action();
    }
  }

  Server& choose_server() { return *servers_[scheduler_.draw_index(servers_.size())]; }

  void run_clients() {
    if (!are_clients_running_) return;
    // Each candidate gets the request, so that one that wrongly acts as the primary shows it.
    for (std::size_t index = 0; index < environment_.scenario.candidate_count; ++index) {
      servers_[index]->post_event({}, [this, index] { workloads_[index].start_transaction(); });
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
      store_.start_outage();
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
    if (scheduler_.draw_chance(faults.step_down_rate)) {
      server.post_event({}, [&server] { server.get_node().step_down(); });
    }
  }

  std::optional<std::string> find_divergence() const {
    const Checker& checker = environment_.checker;
    if (store_.has_pending_write()) return "the servers do not stop writing";
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      Server& server = *servers_[index];
      if (!server.is_running() || !server.get_node().is_caught_up() ||
          server.get_snapshot()->lsn != checker.get_lsn()) {
        return fmt::format("{} does not reach lsn={}", server.get_name(), checker.get_lsn());
      }
      if (workloads_[index].has_pending_commit()) {
        return fmt::format("{} leaves a commit undecided", server.get_name());
      }
    }
    return checker.find_bucket_difference().transform([&](const std::string& key) {
      return fmt::format("the bucket {} {}", environment_.bucket.contains(key) ? "keeps" : "lacks",
                         key);
    });
  }

  Environment environment_;
  Scheduler& scheduler_ = environment_.scheduler;
  const ServerBehavior& behavior_;
  Store store_{environment_};
  std::vector<std::unique_ptr<Server>> servers_;
  std::deque<TransactionWorkload> workloads_;
  bool are_clients_running_ = true;
};

}  // namespace

SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                const ServerBehavior& behavior, bool is_traced) {
  return Simulation(scenario, seed, behavior, is_traced).run();
}

}  // namespace fenceline::simulator
