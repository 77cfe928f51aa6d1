#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "capacity_simulator/changes.h"
#include "capacity_simulator/month_end_floor.h"
#include "residency/plan_encoding.h"
#include "residency/range_handover.h"

namespace fenceline::capacity_simulator {
namespace {

using namespace std::chrono_literals;

/// 200 queries/s beside 2,700.
constexpr double kDashboardShare = 0.074;
/// Two indexes on columns of random values.
constexpr double kUnusedIndexBytesPerByte = 0.5;

class Runner {
 public:
  Runner(const Configuration& configuration, Duration duration, Duration interval, bool has_refill)
      : configuration_(configuration),
        simulation_(configuration),
        duration_(duration),
        interval_(interval),
        has_refill_(has_refill) {}

  void run_cold_start() { run_intervals(duration_); }

  void run_steady_state() {
    warm_up();
    run_intervals(duration_);
  }

  void run_hourly_job() { run_commit(plan_hourly_job(configuration_.table_count)); }
  void run_new_month() { run_commit(plan_new_month(configuration_.table_count)); }
  void run_lost_replica() { run_loss(configuration_.replica_count); }
  void run_lost_zone() { run_loss(kZoneCount); }

  void run_dashboard() {
    warm_up();
    simulation_.set_dashboard_rate(kDashboardShare * configuration_.query_rate);
    run_intervals_and_lose_zone();
  }

  void run_unused_indexes() {
    warm_up();
    simulation_.add_unused_indexes(kUnusedIndexBytesPerByte);
    run_intervals_and_lose_zone();
  }

  void run_control() {
    warm_up();
    run_intervals_and_lose_zone();
  }

  void run_join() {
    warm_up();
    for (Replica& replica : simulation_.get_pool().get_replicas()) replica.is_alive = true;
    run_intervals(duration_);
  }

  /// Stops the replica once it owns nothing.
  void run_drain() {
    warm_up();
    simulation_.get_pool().get_replicas()[1].is_draining = true;
    const auto is_owned = [](const auto& entry) {
      return owns_any_range(*entry.second, MemberId{1});
    };
    for (Duration end = interval_;
         end <= duration_ && std::ranges::any_of(simulation_.get_plan().tables, is_owned);
         end += interval_)
      run_interval(end);
    simulation_.get_pool().lose_replica(1);
    print_interval("stopped", simulation_.run_for(interval_));
  }

  /// In each interval, another replica is down.
  void run_rolling_restart() {
    warm_up();
    std::deque<Replica>& replicas = simulation_.get_pool().get_replicas();
    for (Duration end = interval_; end <= duration_; end += interval_) {
      Replica& replica = replicas[static_cast<std::size_t>(end / interval_) % replicas.size()];
      replica.is_alive = false;
      run_interval(end);
      replica.is_alive = true;
    }
  }

  void print_planning_costs() const {
    fmt::println("The longest plan took {:.2f} s of real time. The complete plan has {} bytes.",
                 simulation_.get_max_planning_time().count(),
                 encode_plan_update(simulation_.get_plan(), nullptr).ByteSizeLong());
  }

 private:
  /// Leaves the planned data resident. The demand-filled cache stays almost empty.
  void warm_up() {
    for (int plan = 0; plan < 4; ++plan) {
      simulation_.complete_fill();
      simulation_.run_for(configuration_.plan_interval);
    }
    simulation_.complete_fill();
    print_interval("before", simulation_.run_for(interval_));
    simulation_.set_refill(has_refill_);
  }

  void run_commit(std::span<const PartitionChange> changes) {
    warm_up();
    print_interval("staging", run_changes(simulation_, changes, duration_));
    fmt::println("loaded before the commit: {:.1f}%", 100 * simulation_.get_staged_fraction());
    run_intervals(10 * interval_);
  }

  /// Completes the fill before each interval, which therefore shows the effect of the plan alone.
  void run_intervals_and_lose_zone() {
    for (Duration end = interval_; end <= duration_; end += interval_) {
      simulation_.complete_fill();
      run_interval(end);
    }
    for (std::size_t index = 1; index < configuration_.replica_count; index += kZoneCount)
      simulation_.get_pool().lose_replica(index);
    print_interval("no zone", simulation_.run_for(10s));
  }

  /// Loses every `stride`th replica.
  void run_loss(std::size_t stride) {
    warm_up();
    for (std::size_t index = 1; index < configuration_.replica_count; index += stride)
      simulation_.get_pool().lose_replica(index);
    run_intervals(duration_);
  }

  void run_intervals(Duration duration) {
    for (Duration end = interval_; end <= duration; end += interval_) run_interval(end);
  }

  void run_interval(Duration end) {
    print_interval(fmt::format("{:.0f} s", Seconds(end).count()), simulation_.run_for(interval_));
  }

  void print_interval(std::string_view label, const Statistics& statistics) {
    const FillState state = simulation_.get_pool().measure_fill_state();
    const double pool_bytes =
        configuration_.disk_bytes * static_cast<double>(configuration_.replica_count);
    fmt::println(
        "{:>8}  refused {:8.4f}%  p99 {:3} ms  GETs/query {:.4f}  hedges/s {:4.0f}  fill/s {:4.0f} "
        " "
        "planned {:4.1f}% (second copies {:4.1f}%)  held {:6.2f}% (popular {:6.2f}%)  moving {}",
        label, 100 * statistics.refused_count / statistics.query_count,
        statistics.compute_p99_milliseconds(), statistics.get_requests_per_query(),
        statistics.hedge_request_count / statistics.duration.count(),
        statistics.fill_request_count / statistics.duration.count(),
        100 * state.planned_bytes / pool_bytes, 100 * state.second_copy_bytes / pool_bytes,
        100 * state.all_fraction, 100 * state.popular_fraction,
        count_moving_ranges(simulation_.get_plan()));
    std::ignore = std::fflush(stdout);
  }

  Configuration configuration_;
  Simulation simulation_;
  Duration duration_;
  Duration interval_;
  bool has_refill_;
};

Configuration make_benchmark_configuration(double data_bytes, std::size_t table_count) {
  return {.data_bytes = data_bytes,
          .table_count = table_count,
          .scan_request_rate = 20,
          .disk_bytes = 128 << 20,
          .memory_bytes = 8 << 20,
          .plan_interval = 10s};
}

void print_month_end_floor() {
  fmt::println("accounts/unit  resident months  GETs/query and p99: healthy    without a zone");
  // A key, a page of 256 rows, and a row group.
  for (const std::uint32_t accounts_per_unit : {1, 13, 51}) {
    for (const std::uint32_t month_count : {2, 4, 6, 8}) {
      const auto [healthy, without_zone] = simulate_month_end_floor(
          {.accounts_per_unit = accounts_per_unit, .resident_month_count = month_count});
      fmt::println("{:13}  {:15}  {:20.4f} {:3} ms  {:9.4f} {:3} ms", accounts_per_unit,
                   month_count, healthy.requests_per_query, healthy.p99_milliseconds,
                   without_zone.requests_per_query, without_zone.p99_milliseconds);
    }
  }
}

int run_program(int argument_count, char** arguments) {
  const std::map<std::string, Configuration> profiles = {
      {"full-size", {}},
      {"pinebrook", make_benchmark_configuration(17.5e9, 9000)},
      {"large-partitions", make_benchmark_configuration(15.6e9, 1)}};
  const std::map<std::string, void (Runner::*)()> scenarios = {
      {"cold-start", &Runner::run_cold_start},
      {"steady", &Runner::run_steady_state},
      {"hourly-job", &Runner::run_hourly_job},
      {"new-month", &Runner::run_new_month},
      {"lost-replica", &Runner::run_lost_replica},
      {"lost-zone", &Runner::run_lost_zone},
      {"dashboard", &Runner::run_dashboard},
      {"unused-indexes", &Runner::run_unused_indexes},
      {"control", &Runner::run_control},
      {"join", &Runner::run_join},
      {"drain", &Runner::run_drain},
      {"rolling-restart", &Runner::run_rolling_restart}};
  std::string scenario;
  Configuration configuration;
  int seconds = 3600;
  int interval_seconds = 60;
  bool has_refill = true;
  CLI::App app("Simulates the pool in virtual time. See journal/residency-plan.md");
  constexpr const char* kFloorScenario = "month-end-floor";
  app.add_option("scenario", scenario, "month-end-floor ignores the options")
      ->required()
      ->check(CLI::IsMember(scenarios) | CLI::IsMember({kFloorScenario}));
  app.add_option_function<std::string>(
         "--profile", [&](const std::string& name) { configuration = profiles.at(name); },
         "Sets the defaults of the options below")
      ->check(CLI::IsMember(profiles));
  app.add_option("--seconds", seconds, "Of the scenario, or of its staging");
  app.add_option("--interval", interval_seconds, "The seconds of each line of output")
      ->check(CLI::PositiveNumber);
  app.add_flag("!--no-refill", has_refill, "Load nothing after the warm-up");
  app.add_option("--replicas", configuration.replica_count,
                 "A third of them join in the scenario join")
      ->check(CLI::Range(3, 10'000));
  app.add_option("--data-bytes", configuration.data_bytes);
  app.add_option("--disk-bytes", configuration.disk_bytes, "Of each replica");
  app.add_option("--memory-bytes", configuration.memory_bytes, "Extends the demand-filled cache");
  app.add_option("--index-share", configuration.index_bytes_per_byte, "Of a partition's bytes");
  app.add_option("--rate", configuration.query_rate, "Queries per second");
  app.add_option("--resident-share", configuration.planner.resident_share);
  app.add_option("--replicated-share", configuration.planner.replicated_share);
  app.add_option("--small-pool-metadata-share", configuration.planner.small_pool_metadata_share);
  app.add_flag("--rank-by-reads", configuration.ranks_by_reads,
               "Count repeated reads and hold every index, as release 4 did");
  app.add_option("--seed", configuration.seed);
  CLI11_PARSE(app, argument_count, arguments);

  if (scenario == "join")
    configuration.spare_replica_count = configuration.replica_count / kZoneCount;
  fmt::println("All figures are simulated.");
  if (scenario == kFloorScenario) {
    print_month_end_floor();
    return 0;
  }
  Runner runner(configuration, std::chrono::seconds(seconds),
                std::chrono::seconds(interval_seconds), has_refill);
  (runner.*scenarios.at(scenario))();
  runner.print_planning_costs();
  return 0;
}

}  // namespace
}  // namespace fenceline::capacity_simulator

int main(int argc, char** argv) { return fenceline::capacity_simulator::run_program(argc, argv); }
