#include "pool_simulator/simulation.h"

#include <list>
#include <ranges>

#include "pool_simulator/server.h"
#include "pool_simulator/virtual_time.h"

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kFaultInterval = 100ms;
/// A new primary sends the first membership after 5 s.
constexpr Duration kMembershipDelay = 5500ms;
constexpr Duration kFaultDuration = 6s;
/// Follows the end of the last fault: a new membership, and a probe of each bypassed owner.
constexpr Duration kRecoveryDuration = kMembershipDelay + 3s;
constexpr Duration kDrainTimeout = 120s;
constexpr std::size_t kMaxServerCount = 8;
/// Reads choose among this many blocks, which move on by one for each `kBlockInterval`.
constexpr std::size_t kWorkingSetSize = 16;
constexpr Duration kBlockInterval = 10ms;

class Simulation {
 public:
  explicit Simulation(Environment& environment) : environment_(environment) {}

  void run_phases() {
    while (server_count_ <= environment_.scenario.replica_count) start_server(server_count_++);
    advance_time(kMembershipDelay);
    run_workload(kFaultDuration, environment_.scenario.scan_share);
    environment_.trace_event("faults stop");
    environment_.faults = {};
    for (Server& server : servers_) server.restore_members();
    run_workload(environment_.scenario.faults.max_duration + kRecoveryDuration, 0);
    wait_for_idle_store();
    check_ownership();
    check_overload();
    if (environment_.scenario.ends_without_primary) check_overload_without_primary();
    check_termination();
  }

 private:
  void start_server(std::size_t index) {
    environment_.trace_event("server={} starts", index);
    servers_.emplace_back(environment_, network_, index);
  }

  std::vector<Server*> list_running_servers() {
    std::vector<Server*> running;
    for (Server& server : servers_) {
      if (server.is_running() && !server.is_paused()) running.push_back(&server);
    }
    return running;
  }

  void advance_time(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kPollInterval) {
      bool is_due = false;
      scheduler_.schedule_action(kPollInterval, [&] { is_due = true; });
      while (!is_due) scheduler_.run_next_action();
      for (Server& server : servers_) server.poll_tasks();
    }
  }

  void run_workload(Duration duration, double scan_share) {
    const double read_probability = 1.0 * kPollInterval / environment_.scenario.read_interval;
    for (Duration elapsed{}; elapsed < duration; elapsed += kPollInterval) {
      if (elapsed % kFaultInterval == Duration()) inject_faults();
      if (elapsed % kBlockInterval == Duration()) ++next_block_;
      for (Server& server : servers_) {
        if (!server.is_running() || server.is_paused() || !scheduler_.draw_chance(read_probability))
          continue;
        const RequestClass request_class = scheduler_.draw_chance(scan_share) ? RequestClass::kScan
                                           : scheduler_.draw_chance(0.1) ? RequestClass::kMetadata
                                                                         : RequestClass::kLookup;
        server.start_read(
            next_block_ - static_cast<std::uint32_t>(scheduler_.draw_index(kWorkingSetSize)),
            request_class);
      }
      advance_time(kPollInterval);
    }
  }

  void inject_faults() {
    const std::vector<Server*> running = list_running_servers();
    if (running.empty()) return;
    Server& server = *running[scheduler_.draw_index(running.size())];
    const Faults& faults = environment_.faults;
    const Duration duration = environment_.draw_fault_duration();
    const auto draw_fault = [&](double rate, std::string_view name) {
      if (!scheduler_.draw_chance(rate)) return false;
      environment_.trace_event("fault={} server={} duration_ms={}", name, server.get_index(),
                               duration / 1ms);
      ++environment_.statistics[name];
      return true;
    };
    if (draw_fault(faults.crash_rate, "crashes")) {
      // A machine that loses power closes no connection.
      server.stop_server(scheduler_.draw_chance(0.5) ? duration : Duration());
      scheduler_.schedule_action(duration,
                                 [this, index = server.get_index()] { start_server(index); });
    } else if (draw_fault(faults.pause_rate, "pauses")) {
      server.pause_server(duration);
    } else if (draw_fault(faults.partition_rate, "partitions")) {
      for (Server* receiver : running) {
        if (scheduler_.draw_chance(0.6))
          network_.block_link(server.get_host(), receiver->get_host(), duration);
      }
    } else if (draw_fault(faults.store_isolation_rate, "store_isolations")) {
      server.get_store().isolate_client(duration);
    } else if (server_count_ < kMaxServerCount && draw_fault(faults.join_rate, "joins")) {
      start_server(server_count_++);
    } else if (draw_fault(faults.disagreement_rate, "disagreements")) {
      std::vector<PoolMember> members;
      for (std::size_t index = 1; index < server_count_; ++index) {
        if (scheduler_.draw_chance(0.6)) members.push_back({make_address(index)});
      }
      server.set_members(members);
    }
  }

  /// Waits for the scans that are still queued for quota, and for the demands to decay.
  void wait_for_idle_store() {
    for (std::uint64_t count = ~0ULL;
         std::exchange(count, get_request_count()) != get_request_count();)
      advance_time(1s);
  }

  /// Omits the processes that have crashed, whose queued scans still make their attempts.
  std::uint64_t get_request_count() {
    std::uint64_t count = 0;
    for (Server& server : servers_)
      count += server.is_running() ? server.get_store().get_request_count() : 0;
    return count;
  }

  /// All replicas read each of some new blocks at once. That must take one store request for each
  /// block, and every replica must own some.
  void check_ownership() {
    constexpr std::uint64_t kBlockCount = 150;
    std::vector<Server*> replicas = list_running_servers();
    std::erase_if(replicas, [](const Server* server) { return server->get_index() == 0; });
    std::vector<std::uint64_t> earlier_counts;
    for (Server* replica : replicas)
      earlier_counts.push_back(replica->get_store().get_request_count());
    const std::uint64_t earlier_count = get_request_count();
    const std::uint64_t earlier_read_count = environment_.statistics["reads"];
    for (std::uint64_t step = 0; step < kBlockCount; ++step) {
      ++next_block_;
      for (Server* replica : replicas) replica->start_read(next_block_, RequestClass::kLookup);
      advance_time(10ms);
    }
    advance_time(500ms);
    const std::uint64_t request_count = get_request_count() - earlier_count;
    const std::uint64_t read_count = environment_.statistics["reads"] - earlier_read_count;
    if (request_count != kBlockCount || read_count != kBlockCount * replicas.size()) {
      environment_.report_violation(fmt::format(
          "no convergence: block_count={} replica_count={} gave read_count={} request_count={}",
          kBlockCount, replicas.size(), read_count, request_count));
    }
    for (const auto& [replica, count] : std::views::zip(replicas, earlier_counts)) {
      if (replica->get_store().get_request_count() > count) continue;
      environment_.report_violation(
          fmt::format("no convergence: server={} owns no block", replica->get_index()));
    }
  }

  void run_overload(Duration duration) {
    const std::vector<Server*> running = list_running_servers();
    for (Duration elapsed{}; elapsed < duration; elapsed += kPollInterval) {
      running[scheduler_.draw_index(running.size())]->start_read(++next_block_,
                                                                 RequestClass::kLookup);
      advance_time(kPollInterval);
    }
  }

  /// Under more than twice the sustainable load, the cluster must use most of the limit, and no
  /// more.
  void check_overload() {
    // Uses up the saved bursts.
    run_overload(1s);
    const std::uint64_t earlier_count = get_request_count();
    run_overload(1s);
    const auto request_count = static_cast<double>(get_request_count() - earlier_count);
    run_overload(environment_.scenario.extra_overload_duration);
    if (request_count > kRequestLimit || request_count < 0.7 * kRequestLimit) {
      environment_.report_violation(fmt::format(
          "request limit missed: request_count={} in 1 s of overload with request_limit={}",
          request_count, kRequestLimit));
    }
  }

  /// Only the store's 503s show this overload. They must bring the cluster back to the limit.
  void check_overload_without_primary() {
    for (Server* server : list_running_servers()) {
      if (server->get_index() == 0) server->stop_server({});
    }
    // The grants expire, the store's burst ends, and its 503s last for a second.
    run_overload(3s);
    const std::uint64_t earlier_count = environment_.statistics["throttled_requests"];
    run_overload(2s);
    const std::uint64_t excess_count =
        environment_.statistics["throttled_requests"] - earlier_count;
    environment_.trace_event("without a primary: excess_count={}", excess_count);
    // The shares grow between 503s, so that a store that has recovered is used again.
    if (static_cast<double>(excess_count) > 0.1 * 2 * kRequestLimit) {
      environment_.report_violation(fmt::format(
          "request limit exceeded without a primary: excess_count={} in 2 s with request_limit={}",
          excess_count, kRequestLimit));
    }
  }

  /// A task that waits without a timeout keeps its event loop from running out of work.
  void check_termination() {
    for (Server& server : servers_) server.stop_server({});
    for (Duration elapsed{}; elapsed < kDrainTimeout; elapsed += 100ms) {
      advance_time(100ms);
      if (std::ranges::all_of(servers_, &Server::is_idle)) return;
    }
    environment_.report_violation("read timeout: a task has not ended");
  }

  Environment& environment_;
  simulator::Scheduler& scheduler_ = environment_.scheduler;
  Network network_{environment_};
  /// Includes the processes that have crashed.
  std::list<Server> servers_;
  std::size_t server_count_ = 0;
  std::uint32_t next_block_ = kWorkingSetSize;
};

}  // namespace

simulator::SeedResult run_simulation(const Scenario& scenario, std::uint64_t seed, bool is_traced) {
  simulator::Scheduler scheduler(seed);
  Environment environment{scenario, scheduler, is_traced};
  run_in_virtual_time(scheduler, [&] { Simulation(environment).run_phases(); });
  environment.statistics["simulated_seconds"] =
      static_cast<std::uint64_t>(scheduler.get_time() / 1s);
  return {environment.violation, environment.statistics};
}

}  // namespace fenceline::pool_simulator
