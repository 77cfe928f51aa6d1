#include "bench/benchmark.h"

#include <cstdlib>
#include <ranges>

#include "bench/add_tracker.h"
#include "bench/loader.h"
#include "bench/primary_client.h"
#include "bench/progress_display.h"
#include "bench/replica_counters.h"
#include "bench/run_outcome.h"
#include "bench/stored_state.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// Every change of a run.
struct ChangePlan {
  /// The sequences of each job, then the two of the isolated changes.
  std::vector<ChangeSequence> sequences;
  /// For each job, the index of its first sequence; then that of the first isolated one.
  std::vector<std::size_t> job_offsets;
  DatabaseState final_state;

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
  return {std::move(sequences), std::move(job_offsets), planner.get_final_state()};
}

/// Executes the phases of one run.
class BenchmarkRun {
 public:
  BenchmarkRun(const ClusterAddresses& cluster, const BenchmarkOptions& options,
               const Dataset& dataset, const DatabaseState& state)
      : cluster_(cluster),
        options_(options),
        dataset_(dataset),
        plan_(plan_changes(dataset, state, options)),
        traffic_(dataset, state, options.traffic),
        checker_(dataset, state, plan_.sequences, cluster.replica_dsns.size()),
        read_load_(dataset, traffic_, options.reads, checker_, samples_) {}

  Result<RunRecord> execute_run() {
    record_.client_count = options_.client_count;
    record_.has_job = options_.client_index == 0;
    RETURN_IF_ERROR(record_.has_job ? lead_run() : follow_run());
    read_load_.stop_arrivals();

    checker_.check_order();
    record_.samples = samples_.copy_samples();
    record_.added_partition_count = traffic_.get_added_partition_count();
    record_.violation_count = checker_.get_violation_count();
    record_.messages = checker_.get_violations();
    for (const Outcome outcome : {Outcome::kFailed, Outcome::kRefused}) {
      std::ranges::move(samples_.get_errors(outcome), std::back_inserter(record_.messages));
    }
    RETURN_IF_ERROR(check_final_state());
    return std::move(record_);
  }

 private:
  Status start_traffic() {
    ASSIGN_OR_RETURN(initial_lsn_, fetch_primary_lsn(cluster_.primary_dsn));
    return read_load_.start_arrivals(cluster_.replica_dsns, initial_lsn_,
                                     rate_ / options_.client_count,
                                     combine_hash(options_.seed, options_.client_index));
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
    phase_name_ = "traffic";
    const ProgressDisplay display([this] { return format_progress(); });
    AddTracker adds(traffic_);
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
    const ProgressDisplay display([this] { return format_progress(); });
    RETURN_IF_ERROR(hold_load(kWarmUpPhase, options_.warm_up_seconds));
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.store_profile));
    RETURN_IF_ERROR(hold_load(kSteadyPhase, options_.steady_seconds));
    for (std::uint32_t job = 0; job < options_.job_count; ++job) {
      RETURN_IF_ERROR(execute_phase(kStagingPhase, [&] {
        return load_staging_tables(dataset_, plan_.get_staged_sequences(job),
                                   {cluster_.primary_dsn, options_.job_connection_count});
      }));
      RETURN_IF_ERROR(
          execute_phase(kJobPhase, [&] { return execute_job(plan_.get_job_sequences(job)); }));
      RETURN_IF_ERROR(hold_load(kAfterJobPhase, options_.after_job_seconds));
    }
    RETURN_IF_ERROR(
        execute_phase(kIsolatedChangesPhase, [&] { return execute_isolated_changes(); }));
    for (const double rate : options_.step_rates) {
      read_load_.set_rate(rate_ = rate);
      RETURN_IF_ERROR(hold_load(kRateStepPhase, options_.step_seconds));
    }
    return {};
  }

  Result<Mark> make_mark() {
    const TimePoint time = Clock::now();
    ASSIGN_OR_RETURN(StoreCounters counters, fetch_store_counters(cluster_));
    replica_counters_.add_counts(counters);
    return Mark{time, counters};
  }

  /// Like `make_mark`, with the replicas' current counts. A replica may be down on purpose.
  Result<Mark> make_phase_mark() {
    if (const Status status = replica_counters_.refresh_counts(); !status) {
      fmt::println(stderr, "fenceline-bench: {}", status.error().message);
    }
    return make_mark();
  }

  Status execute_phase(const char* name, const std::function<Status()>& execute) {
    phase_name_ = name;
    ASSIGN_OR_RETURN(const Mark start,
                     record_.phases.empty() ? make_phase_mark() : record_.phases.back().end);
    RETURN_IF_ERROR(execute());
    ASSIGN_OR_RETURN(const Mark end, make_phase_mark());
    record_.phases.push_back({name, rate_, start, end});
    return {};
  }

  Status hold_load(const char* phase_name, double seconds) {
    return execute_phase(phase_name, [=] {
      std::this_thread::sleep_for(convert_from_seconds(seconds));
      return Status();
    });
  }

  Status execute_job(std::span<const ChangeSequence> sequences) {
    if (sequences.empty()) return {};
    PartitionJob job(dataset_, checker_, initial_lsn_,
                     [this](const CommitRecord& commit) { record_job_commit(commit); });
    if (options_.is_single_transaction) {
      const auto changes = std::ranges::to<std::vector>(std::views::join(sequences));
      return run_on_connections(cluster_.primary_dsn, 1, 1, [&](Connection& connection, auto) {
        return job.commit_together(connection, changes);
      });
    }
    return run_on_connections(cluster_.primary_dsn, options_.job_connection_count, sequences.size(),
                              [&](Connection& connection, std::size_t index) {
                                return job.commit_separately(connection, sequences[index]);
                              });
  }

  void announce_commit(const CommitRecord& commit) {
    read_load_.announce_change(commit.changes.back().content, commit.lsn);
    for (const Change& change : commit.changes) traffic_.announce_partition(change.content);
  }

  void record_job_commit(const CommitRecord& commit) {
    announce_commit(commit);
    std::unique_lock lock(commits_mutex_);
    record_.commits.push_back(commit);
    const std::size_t fault_index = options_.is_single_transaction ? 1 : options_.change_count / 3;
    if (options_.fault_command.empty() || record_.commits.size() != fault_index) return;
    record_.fault_time = Clock::now();
    lock.unlock();
    if (const int status = std::system(options_.fault_command.c_str()); status != 0) {
      fault_status_ =
          make_error(ErrorCode::kInternal, "--fault-command ended with wait status {}", status);
    }
  }

  Status execute_isolated_changes() {
    RETURN_IF_ERROR(fault_status_);
    const auto changes =
        std::ranges::to<std::vector>(std::views::join(plan_.get_isolated_sequences()));
    ASSIGN_OR_RETURN(Mark start, make_mark());
    Status mark_status;
    PartitionJob job(dataset_, checker_, initial_lsn_, [&](const CommitRecord& commit) {
      announce_commit(commit);
      mark_status =
          mark_status.and_then([&] { return make_mark(); }).transform([&](const Mark& end) {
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

  /// Records a violation for each acknowledged change that the primary does not show.
  Status check_final_state() {
    ASSIGN_OR_RETURN(const DatabaseState state,
                     fetch_database_state(cluster_.primary_dsn, dataset_));
    for (const auto& [table, partition, generation] : state.find_differences(plan_.final_state)) {
      ++record_.violation_count;
      record_.messages.push_back(
          fmt::format("after the run, {} of {} has generation={}, expected {}",
                      dataset_.get_partition_name(table, partition), dataset_.get_table_name(table),
                      generation, plan_.final_state.get_generation(table, partition)));
    }
    return {};
  }

  /// Describes the queries that ended since the previous call.
  std::string format_progress() {
    const std::vector<Sample> samples = samples_.copy_samples(displayed_sample_count_);
    displayed_sample_count_ += samples.size();
    std::vector<float> waits_ms;
    std::size_t retry_count = 0;
    std::size_t error_count = 0;
    for (const Sample& sample : samples) {
      if (sample.is_lookup()) waits_ms.push_back(sample.wait_ms);
      retry_count += sample.retry_count;
      error_count += sample.outcome == Outcome::kAnswered ? 0 : 1;
    }
    const Json waits = summarize_waits(std::move(waits_ms));
    const std::lock_guard lock(commits_mutex_);
    return fmt::format(
        "{:<16} {:6}/s  p50 {:.1f} ms  p99 {:.1f} ms  retries {}  errors {}  wrong {}  commits {}",
        phase_name_.load(), samples.size(), waits["p50_ms"].get<double>(),
        waits["p99_ms"].get<double>(), retry_count, error_count, checker_.get_violation_count(),
        record_.commits.size());
  }

  const ClusterAddresses& cluster_;
  const BenchmarkOptions& options_;
  const Dataset& dataset_;
  const ChangePlan plan_;
  Traffic traffic_;
  AnswerChecker checker_;
  SampleLog samples_;
  ReadLoad read_load_;
  ReplicaCounters replica_counters_{cluster_};

  double rate_ = options_.rate;
  std::uint64_t initial_lsn_ = 0;
  std::atomic<const char*> phase_name_ = kWarmUpPhase;
  std::size_t displayed_sample_count_ = 0;
  Status fault_status_;
  /// Guards `record_.commits` and `record_.fault_time`.
  std::mutex commits_mutex_;
  RunRecord record_;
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
  const Dataset dataset(options.dataset);
  ASSIGN_OR_RETURN(const DatabaseState state, fetch_database_state(cluster.primary_dsn, dataset));
  return BenchmarkRun(cluster, options, dataset, state).execute_run();
}

}  // namespace fenceline::bench
