#include "bench/benchmark.h"

#include <ranges>

#include "bench/add_tracker.h"
#include "bench/disturbance/disturbance.h"
#include "bench/loader.h"
#include "bench/measurement.h"
#include "bench/month_end/client_coordination.h"
#include "bench/month_end/corrections.h"
#include "bench/month_end/month_end_run.h"
#include "bench/primary_client.h"
#include "bench/progress_display.h"
#include "bench/run_outcome.h"
#include "bench/stored_state.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// `sequences` has those of each job, then the two of the isolated changes.
struct ChangePlan : WritePlan {
  /// For each job, the index of its first sequence; then that of the first isolated one.
  std::vector<std::size_t> job_offsets;

  std::span<const ChangeSequence> get_job_sequences(std::uint32_t job) const {
    return std::span(sequences).first(job_offsets[job + 1]).subspan(job_offsets[job]);
  }
  std::span<const ChangeSequence> get_isolated_sequences() const {
    return std::span(sequences).subspan(job_offsets.back());
  }
  /// The isolated changes are staged with the last job.
  std::span<const ChangeSequence> get_staged_sequences(std::uint32_t job) const {
    const bool is_last = job + 2 == job_offsets.size();
    return is_last ? std::span(sequences).subspan(job_offsets[job]) : get_job_sequences(job);
  }
};

ChangePlan plan_changes(const Dataset& dataset, const DatabaseState& state,
                        const BenchmarkOptions& options) {
  JobPlanner planner(dataset, state, options.seed);
  std::vector<ChangeSequence> sequences;
  std::vector<std::size_t> job_offsets = {0};
  for (std::uint32_t job = 0; job < options.job_count; ++job) {
    std::ranges::move(planner.plan_job(options.change_count), std::back_inserter(sequences));
    job_offsets.push_back(sequences.size());
  }
  for (const std::uint32_t table : {dataset.get_daily_table(), dataset.get_daily_table() - 1}) {
    sequences.push_back(planner.plan_table_changes(table, (options.isolated_change_count + 2) / 3));
  }
  return {{std::move(sequences), planner.get_final_state()}, std::move(job_offsets)};
}

/// Executes the phases of one run of any profile but `month-end`.
class BenchmarkRun {
 public:
  BenchmarkRun(const ClusterAddresses& cluster, const BenchmarkOptions& options,
               const Dataset& dataset, const DatabaseState& state)
      : cluster_(cluster),
        options_(options),
        dataset_(dataset),
        plan_(plan_changes(dataset, state, options)),
        measurement_(cluster, options, dataset, state, plan_) {}

  Result<RunRecord> execute_run() {
    record_.client_count = options_.client_count;
    record_.has_job = options_.client_index == 0;
    RETURN_IF_ERROR(record_.has_job ? lead_run() : follow_run());
    return measurement_.finish_run();
  }

 private:
  void set_rate(double rate) {
    rate_ = rate;
    read_load_.stop_arrivals();
    const std::uint64_t client_seed = combine_hash(options_.seed, options_.client_index);
    read_load_.start_arrivals(measurement_.make_mix_source(), rate / options_.client_count,
                              client_seed + record_.phases.size());
  }

  Status start_traffic() {
    RETURN_IF_ERROR(measurement_.open_connections());
    set_rate(options_.rate);
    return {};
  }

  Status lead_run() {
    RETURN_IF_ERROR(store_changed_partitions(cluster_.primary_dsn, plan_.sequences));
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.warm_up_store_profile));
    RETURN_IF_ERROR(start_traffic());
    RETURN_IF_ERROR(execute_phases());
    if (options_.client_count == 1) return {};
    return store_run_outcome(cluster_.primary_dsn,
                             {options_.seed, record_.phases, checker_.get_commits()});
  }

  /// Sends traffic until the first client has stored the run's outcome.
  Status follow_run() {
    // Only `check_order` can then reject a version that was not yet committed.
    for (const Change& change : std::views::join(plan_.sequences)) {
      checker_.record_submission(change.content.table);
    }
    RETURN_IF_ERROR(start_traffic());
    const TimePoint start_time = Clock::now();
    const ProgressDisplay display([this] { return measurement_.format_progress(); });
    AddTracker adds(measurement_.get_traffic());
    for (std::uint32_t job = 0; job < options_.job_count; ++job) {
      adds.track_job(job, plan_.get_staged_sequences(job));
    }
    std::optional<RunOutcome> outcome;
    while (!outcome || outcome->seed != options_.seed ||
           outcome->phases.back().end.time < start_time) {
      RETURN_IF_ERROR(run_on_connections(cluster_.primary_dsn, 1, 1, [&](auto& connection, auto) {
        return follow_primary(connection, adds, make_deadline(1s));
      }));
      ASSIGN_OR_RETURN(outcome, fetch_run_outcome(cluster_.primary_dsn));
    }
    record_.phases = std::move(outcome->phases);
    for (const auto& [table, commits] : std::views::enumerate(outcome->commits)) {
      for (const LsnBounds& bounds : commits) checker_.record_commit(table, bounds);
    }
    return {};
  }

  Task<Status> follow_primary(Connection& connection, AddTracker& adds, Deadline deadline) {
    while (Clock::now() < deadline) {
      // During a takeover, the last known position stays.
      if (const auto lsn = co_await fetch_replay_lsn(connection)) {
        read_load_.announce_lsn(*lsn);
        co_await adds.announce_committed_adds(connection, *lsn);
      }
      co_await sleep_for(10ms);
    }
    co_return Status();
  }

  Status execute_phases() {
    const ProgressDisplay display([this] { return measurement_.format_progress(); });
    RETURN_IF_ERROR(hold_load(kWarmUpPhase, options_.warm_up_seconds));
    RETURN_IF_ERROR(measurement_.configure_measured_store());
    RETURN_IF_ERROR(hold_load(kSteadyPhase, options_.steady_seconds));
    for (std::uint32_t job = 0; job < options_.job_count; ++job) {
      RETURN_IF_ERROR(execute_phase(kStagingPhase, [&] {
        return load_staging_tables(dataset_, plan_.get_staged_sequences(job),
                                   {cluster_.primary_dsn, options_.job_connection_count});
      }));
      RETURN_IF_ERROR(execute_phase(
          kJobPhase, [&] { return measurement_.execute_job(plan_.get_job_sequences(job)); }));
      RETURN_IF_ERROR(hold_load(kAfterJobPhase, options_.after_job_seconds));
    }
    RETURN_IF_ERROR(
        execute_phase(kIsolatedChangesPhase, [&] { return execute_isolated_changes(); }));
    for (const double rate : options_.step_rates) {
      set_rate(rate);
      RETURN_IF_ERROR(hold_load(kRateStepPhase, options_.step_seconds));
    }
    return {};
  }

  Status execute_phase(const char* name, const std::function<Status()>& execute) {
    return measurement_.execute_phase(name, rate_, execute);
  }

  Status hold_load(const char* phase_name, double seconds) {
    return execute_phase(phase_name, [=] {
      std::this_thread::sleep_for(convert_from_seconds(seconds));
      return Status();
    });
  }

  Status execute_isolated_changes() {
    const auto changes =
        std::ranges::to<std::vector>(std::views::join(plan_.get_isolated_sequences()));
    ASSIGN_OR_RETURN(Mark start, measurement_.make_mark());
    Status mark_status;
    PartitionJob job(
        dataset_, checker_, measurement_.get_initial_lsn(), kPrimaryTimeout,
        [&](const CommitRecord& commit) {
          measurement_.announce_commit(commit);
          mark_status =
              mark_status.and_then([&] { return measurement_.make_mark(); })
                  .transform([&](const Mark& end) {
                    record_.isolated_changes.push_back(
                        {commit.changes.back().content.table == dataset_.get_daily_table(),
                         commit.end_time - commit.start_time,
                         end.store.change_request_count - start.store.change_request_count});
                    start = end;
                  });
        });
    RETURN_IF_ERROR(run_on_connections(
        cluster_.primary_dsn, 1, 1,
        [&](Connection& connection, auto) { return job.commit_separately(connection, changes); }));
    return mark_status;
  }

  const ClusterAddresses& cluster_;
  const BenchmarkOptions& options_;
  const Dataset& dataset_;
  const ChangePlan plan_;
  Measurement measurement_;
  AnswerChecker& checker_ = measurement_.get_checker();
  ReadLoad& read_load_ = measurement_.get_read_load();
  RunRecord& record_ = measurement_.get_record();
  double rate_ = 0;
};

}  // namespace

Result<Json> load_dataset(const ClusterAddresses& cluster, const BenchmarkOptions& options) {
  const Dataset dataset(options.dataset);
  RETURN_IF_ERROR(set_store_profile(cluster, "fast"));
  RETURN_IF_ERROR(delete_dataset_parameters(cluster.primary_dsn));
  const TimePoint start_time = Clock::now();
  std::atomic<std::uint64_t> row_count = 0;
  const ProgressDisplay display([&] {
    return fmt::format("load  {} of about {} rows", row_count.load(), options.dataset.row_count);
  });
  RETURN_IF_ERROR(
      load_tables(dataset, {cluster.primary_dsn, options.load_connection_count, &row_count}));
  const double seconds = convert_to_seconds(Clock::now() - start_time);
  RETURN_IF_ERROR(store_dataset_parameters(cluster.primary_dsn, options.dataset));
  RETURN_IF_ERROR(set_store_profile(cluster, options.store_profile));
  ASSIGN_OR_RETURN(const std::uint64_t byte_count, fetch_stored_byte_count(cluster));
  return Json{
      {"estimated_rows", row_count.load()}, {"seconds", seconds}, {"stored_bytes", byte_count}};
}

Result<RunRecord> run_benchmark(const ClusterAddresses& cluster, const BenchmarkOptions& options) {
  if (cluster.replica_dsns.empty()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "a run needs at least one running replica");
  }
  if (options.client_index >= options.client_count) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--client-index={} must be below --clients={}", options.client_index,
                      options.client_count);
  }
  if (options.dataset.day_count == 0 && !options.is_month_end) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the loaded data has no daily table; run it with --profile month-end");
  }
  if (!options.zone_fault.kind.empty() && options.client_index == 0)
    RETURN_IF_ERROR(ZoneFault::check_cluster(cluster));
  if (options.client_index == 0) {
    RETURN_IF_ERROR(check_disturbed_cluster(cluster, options.disturbance));
  } else if (options.is_month_end) {
    RETURN_IF_ERROR(wait_for_run(cluster.primary_dsn, options));
  }
  const Dataset dataset(options.dataset);
  ASSIGN_OR_RETURN(const bool has_corrections, fetch_correction_flag(cluster.primary_dsn));
  if (has_corrections && (options.client_index == 0 || !options.is_month_end)) {
    RETURN_IF_ERROR(revert_corrections(cluster.primary_dsn, dataset));
    RETURN_IF_ERROR(store_correction_flag(cluster.primary_dsn, false));
  }
  ASSIGN_OR_RETURN(const DatabaseState state, fetch_database_state(cluster.primary_dsn, dataset));
  if (options.is_month_end) return run_month_end(cluster, options, dataset, state);
  return BenchmarkRun(cluster, options, dataset, state).execute_run();
}

}  // namespace fenceline::bench
