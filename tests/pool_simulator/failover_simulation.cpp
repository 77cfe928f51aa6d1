#include "pool_simulator/failover_simulation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <ranges>

#include "pool_simulator/planned_server.h"
#include "pool_simulator/virtual_time.h"
#include "residency/range_handover.h"

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr std::size_t kInitialReplicaCount = 6;
constexpr int kEpisodeCount = 4;
/// Of each replica, in each poll interval. A tenth of the lookups read a block that no plan has.
constexpr double kLookupProbability = 0.06;
constexpr double kUnplannedShare = 0.1;
constexpr Duration kExchangeInterval = 1s;
constexpr Duration kStagingDuration = 300ms;
constexpr Duration kTakeoverDuration = 4s;
/// Covers the timeout of a silent plan channel, the grace period and the copies.
constexpr Duration kConvergenceTimeout = 60s;
constexpr Duration kUnlimitedDuration = 24h;

class FailoverSimulation {
 public:
  explicit FailoverSimulation(Environment& environment) : environment_(environment) {}
  /// Closing a channel uses the host of its other end, so all are closed before any is destroyed.
  ~FailoverSimulation() {
    for (PlannedServer& server : servers_) server.get_server().stop_server({});
  }

  void run_episodes() {
    while (server_count_ <= kInitialReplicaCount) start_server(server_count_++);
    run_workload(7s);
    constexpr std::array kEpisodes = {
        &FailoverSimulation::lose_zone, &FailoverSimulation::move_ranges,
        &FailoverSimulation::restart_replicas, &FailoverSimulation::degrade_replica,
        &FailoverSimulation::corrupt_hints};
    for (int episode = 0; wait_for_convergence() && episode < kEpisodeCount; ++episode) {
      database_.allows_misses = false;
      (this->*kEpisodes[scheduler_.draw_index(kEpisodes.size())])();
    }
  }

 private:
  /// Fault scenario: a zone is killed, frozen or cut off, perhaps with the primary.
  void lose_zone() {
    const std::size_t zone = scheduler_.draw_index(kZoneCount);
    const std::size_t kind = scheduler_.draw_index(3);
    record_episode(std::array{"killed_zones", "frozen_zones", "cut_off_zones"}[kind]);
    if (zone == 0) replace_primary();
    std::vector<PlannedServer*> lost = list_healthy_replicas();
    std::erase_if(lost,
                  [&](const auto* server) { return server->get_index() % kZoneCount != zone; });
    const auto set_fault_duration = [&](PlannedServer& server, Duration duration) {
      server.set_faulty(duration > Duration());
      if (kind == 1) return server.get_server().pause_server(duration);
      server.get_server().get_store().isolate_client(duration);
      network_.isolate_host(server.get_server().get_host(), duration);
    };
    // A delayed message cannot be released early, so the fault's duration is drawn in advance.
    const bool outlasts_grace_period = scheduler_.draw_chance(0.3);
    const Duration duration = outlasts_grace_period ? 35s : 1s + scheduler_.draw_duration(4s);
    for (PlannedServer* server : lost)
      kind == 0 ? stop_server(*server) : set_fault_duration(*server, duration);
    run_workload(duration - kPollInterval);
    if (outlasts_grace_period && !is_converged())
      environment_.report_violation(
          "no convergence: the copies of a lost zone were not made again");
    // The delayed requests of a zone that has bypassed everyone reach replicas without a copy.
    database_.allows_misses = kind != 0;
    run_workload(kind == 0 ? 0s : 3s);
    for (PlannedServer* server : lost)
      kind == 0 ? start_server(server->get_index()) : server->set_faulty(false);
  }

  /// Fault scenario: replicas join or one drains, and any server may die during the copies.
  void move_ranges() {
    std::vector<PlannedServer*> replicas = list_healthy_replicas();
    PlannedServer* drained = nullptr;
    if (replicas.size() > kInitialReplicaCount) drained = replicas.back();
    record_episode(drained != nullptr ? "drains" : "planned_joins");
    if (drained != nullptr) {
      primary_->request_drain(drained->get_id());
    } else {
      for (std::size_t count = 1 + scheduler_.draw_index(3); count > 0; --count)
        start_server(server_count_++);
    }
    run_workload(1s + scheduler_.draw_duration(2s));
    replicas = list_healthy_replicas();
    std::erase(replicas, drained);
    if (count_moving_ranges(*database_.plan) > 0) ++environment_.statistics["faults_during_moves"];
    scheduler_.draw_chance(0.3)
        ? replace_primary()
        : restart_server(draw_server(replicas), scheduler_.draw_duration(2 * kGracePeriod));
    if (drained == nullptr) return;
    const auto is_drained = [&] {
      return std::ranges::none_of(database_.plan->tables, [&](const auto& entry) {
        return owns_any_range(*entry.second, drained->get_id());
      });
    };
    if (!run_until(is_drained, "the drain does not end")) return;
    run_workload(2s);
    stop_server(*drained);
  }

  void restart_replicas() {
    record_episode("rolling_restarts");
    const std::uint64_t fill_count = count_stable_copies();
    for (PlannedServer* replica : list_healthy_replicas()) {
      restart_server(*replica, scheduler_.draw_duration(1s));
      // The others probe a bypassed owner once a second.
      run_workload(2500ms);
    }
    if (count_stable_copies() > fill_count)
      environment_.report_violation("a rolling restart moved ranges");
  }

  /// Fault scenario: one replica has a slow disk, a slow or lossy network, or no store.
  void degrade_replica() {
    constexpr Duration kMeasurementDuration = 3s;
    PlannedServer& replica = draw_server(list_healthy_replicas());
    const auto count_requests = [&] {
      const std::uint64_t earlier_count = replica.get_request_count();
      run_workload(kMeasurementDuration);
      return replica.get_request_count() - earlier_count;
    };
    const std::uint64_t normal_count = count_requests();
    const std::size_t kind = scheduler_.draw_index(4);
    record_episode(
        std::array{"slow_disks", "slow_networks", "lossy_networks", "lost_stores"}[kind]);
    const Duration delay = 70ms + scheduler_.draw_duration(300ms);
    Host& host = replica.get_server().get_host();
    replica.set_faulty(true);
    if (kind == 0) replica.set_disk_delay(delay);
    if (kind == 1 || kind == 2) host.set_extra_delay(delay, kind == 1 ? 1 : 0.2);
    if (kind == 3) replica.get_server().get_store().isolate_client(kUnlimitedDuration);
    run_workload(1s);
    if (const std::uint64_t count = count_requests(); kind < 2 && count > 15 + normal_count / 4) {
      environment_.report_violation(
          fmt::format("not routed around: server={} got request_count={}, and normally {}",
                      replica.get_index(), count, normal_count));
    }
    replica.set_disk_delay({});
    host.set_extra_delay({}, 0);
    replica.get_server().get_store().isolate_client({});
    run_workload(6s);
    replica.set_faulty(false);
    if (const std::uint64_t count = count_requests(); count + 15 < normal_count / 2) {
      environment_.report_violation(
          fmt::format("not used again: server={} got request_count={}, and normally {}",
                      replica.get_index(), count, normal_count));
    }
  }

  /// Fault scenario: plans and announcements are lost, stale, corrupt or wrong.
  void corrupt_hints() {
    database_.allows_misses = true;
    const std::size_t kind = scheduler_.draw_index(4);
    record_episode(
        std::array{"lost_plans", "stale_plans", "wrong_plans", "corrupt_plan_messages"}[kind]);
    announcement_fault_rate_ = 0.7;
    if (kind == 0) {
      replace_primary();
      database_.plan = std::make_shared<ResidencyPlan>();
    }
    if (kind == 1)
      database_.wrong_plan = earlier_plans_[scheduler_.draw_index(earlier_plans_.size())];
    if (kind == 2) database_.wrong_plan = draw_wrong_plan();
    if (kind == 3) {
      environment_.faults = {.reset_rate = 0.05,
                             .message_delay_rate = 0.02,
                             .reply_corruption_rate = 0.3,
                             .max_duration = 1s};
      start_server(server_count_++);
    }
    run_workload(kTakeoverDuration + 3s);
    environment_.faults = {};
    database_.wrong_plan = nullptr;
    announcement_fault_rate_ = 0;
    run_workload(3s);
  }

  /// Its owners may be unknown, drained, or in one zone.
  std::shared_ptr<const ResidencyPlan> draw_wrong_plan() {
    auto plan = std::make_shared<ResidencyPlan>();
    for (std::size_t table = 0; table < kTableCount; ++table) {
      TablePlan table_plan;
      const std::size_t first_index = scheduler_.draw_index(server_count_ + 2);
      for (std::size_t count = scheduler_.draw_index(4); count > 0; --count)
        table_plan.ranges[0].owners.push_back(
            compute_member_id(make_address(first_index + kZoneCount * count)));
      plan->tables[TableId{table}] = std::make_shared<TablePlan>(std::move(table_plan));
    }
    return plan;
  }

  /// Announces the blocks of a new version of a table, and commits it after the staging.
  void start_exchange() {
    const std::vector<PlannedServer*> replicas = list_healthy_replicas();
    const std::uint32_t first_block = next_block_;
    next_block_ += kBlocksPerTable;
    const auto draw_fault = [&] { return scheduler_.draw_chance(announcement_fault_rate_ / 3); };
    for (std::uint32_t block = first_block; block < next_block_; ++block) {
      const MemberId owner = draw_server(replicas).get_id();
      for (PlannedServer* replica : replicas) {
        Announcement announcement{make_block(block).reference, {owner}};
        if (draw_fault())
          announcement.owners[0] =
              compute_member_id(make_address(scheduler_.draw_index(kMaxServerCount)));
        if (draw_fault()) announcement.object.checksum.value ^= 1;
        if (!draw_fault()) replica->handle_announcement(announcement);
      }
    }
    const bool is_aborted = draw_fault();
    const std::size_t table = 2 * scheduler_.draw_index(kTableCount / 2) + 1;
    if (!is_aborted)
      scheduler_.schedule_action(kStagingDuration, [this, table, first_block] {
        database_.first_blocks[table] = first_block;
      });
  }

  void record_episode(std::string_view name) {
    environment_.trace_event("episode={}", name);
    ++environment_.statistics[name];
    earlier_plans_.push_back(database_.plan);
  }

  PlannedServer& draw_server(const std::vector<PlannedServer*>& servers) {
    return *servers[scheduler_.draw_index(servers.size())];
  }

  void start_server(std::size_t index) {
    environment_.trace_event("server={} starts", index);
    PlannedServer& server = servers_.emplace_back(environment_, network_, database_, index);
    if (index == 0) primary_ = &server;
  }

  void stop_server(PlannedServer& server) {
    environment_.trace_event("server={} stops", server.get_index());
    server.get_server().stop_server(scheduler_.draw_chance(0.3) ? 500ms : 0ms);
  }

  void restart_server(PlannedServer& server, Duration downtime) {
    stop_server(server);
    run_workload(downtime);
    start_server(server.get_index());
  }

  /// A standby takes over, at the same address.
  void replace_primary() {
    stop_server(*primary_);
    scheduler_.schedule_action(kTakeoverDuration, [this] { start_server(0); });
  }

  std::vector<PlannedServer*> list_healthy_replicas() {
    std::vector<PlannedServer*> replicas;
    for (PlannedServer& server : servers_) {
      if (server.get_index() != 0 && server.get_server().is_running() && !server.is_faulty())
        replicas.push_back(&server);
    }
    std::ranges::sort(replicas, {}, &PlannedServer::get_index);
    return replicas;
  }

  void run_workload(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kPollInterval) {
      if (scheduler_.get_time() % kExchangeInterval == Duration()) start_exchange();
      for (PlannedServer& server : servers_) {
        if (scheduler_.draw_chance(kLookupProbability)) start_lookup(server);
      }
      bool is_due = false;
      scheduler_.schedule_action(kPollInterval, [&] { is_due = true; });
      while (!is_due) scheduler_.run_next_action();
      for (PlannedServer& server : servers_) {
        if (server.get_server().is_running()) server.get_server().poll_tasks();
      }
    }
  }

  void start_lookup(PlannedServer& server) {
    if (!server.get_server().is_running() || server.is_faulty() || !server.get_pool().has_peers() ||
        server.get_pool().get_plan()->tables.empty())
      return;
    if (scheduler_.draw_chance(kUnplannedShare)) return server.start_lookup({}, next_block_++);
    const std::size_t table = scheduler_.draw_index(kTableCount);
    server.start_lookup(table,
                        database_.first_blocks[table] +
                            static_cast<std::uint32_t>(scheduler_.draw_index(kBlocksPerTable)));
  }

  bool run_until(const std::function<bool()>& predicate, std::string_view failure) {
    for (Duration elapsed{}; !predicate(); elapsed += 100ms) {
      if (environment_.violation) return false;
      if (elapsed > kConvergenceTimeout)
        environment_.report_violation(fmt::format("no convergence: {}", failure));
      run_workload(100ms);
    }
    return !environment_.violation;
  }

  /// The state must last, because the primary may not yet know of the latest change.
  bool wait_for_convergence() {
    std::optional<Duration> start_time;
    return run_until(
        [&] {
          if (!is_converged())
            start_time.reset();
          else if (!start_time)
            start_time = scheduler_.get_time();
          return start_time && scheduler_.get_time() > *start_time + 2s;
        },
        "a range lacks two healthy owners in different zones, or is still moving");
  }

  bool is_converged() {
    const std::vector<PlannedServer*> replicas = list_healthy_replicas();
    const auto knows_pool = [](PlannedServer* replica) { return replica->get_pool().has_peers(); };
    return primary_->get_server().is_running() && std::ranges::all_of(replicas, knows_pool) &&
           std::ranges::all_of(std::views::iota(0UZ, kTableCount), [&](std::size_t table) {
             return is_table_converged(table, replicas);
           });
  }

  bool is_table_converged(std::size_t table, const std::vector<PlannedServer*>& replicas) {
    const OwnedRange range = database_.plan->get_table_plan(TableId{table})->ranges[0];
    std::set<std::size_t> zones;
    for (PlannedServer* replica : replicas) {
      if (replica->get_pool().get_plan()->get_table_plan(TableId{table})->ranges[0] != range)
        return false;
      const std::uint32_t last_block = database_.first_blocks[table] + kBlocksPerTable - 1;
      const bool has_copy = !is_stable_block(last_block) ||
                            database_.disks[replica->get_index()].contains(last_block);
      if (std::ranges::contains(range.owners, replica->get_id()) && has_copy)
        zones.insert(replica->get_index() % kZoneCount);
    }
    return zones.size() == 2 && range.next_owners.empty();
  }

  std::uint64_t count_stable_copies() { return environment_.statistics["stable_fills"]; }

  Environment& environment_;
  simulator::Scheduler& scheduler_ = environment_.scheduler;
  Network network_{environment_};
  Database database_;
  /// Includes the processes that have stopped.
  std::list<PlannedServer> servers_;
  PlannedServer* primary_ = nullptr;
  std::size_t server_count_ = 0;
  std::uint32_t next_block_ = kTableCount * kBlocksPerTable;
  double announcement_fault_rate_ = 0;
  std::vector<std::shared_ptr<const ResidencyPlan>> earlier_plans_;
};

}  // namespace

simulator::SeedResult run_failover_simulation(std::uint64_t seed, bool is_traced, Defect defect) {
  // Corrupt plans are logged as warnings.
  spdlog::set_level(spdlog::level::err);
  const Scenario scenario{.has_memory_cache = false, .defect = defect};
  simulator::Scheduler scheduler(seed);
  Environment environment{scenario, scheduler, is_traced};
  run_in_virtual_time(scheduler, [&] { FailoverSimulation(environment).run_episodes(); });
  return {environment.violation, environment.statistics};
}

}  // namespace fenceline::pool_simulator
