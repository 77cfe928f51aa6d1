#include "bench/measurement.h"

#include <cstdlib>
#include <ctime>
#include <ranges>

#include "bench/primary_client.h"
#include "bench/stored_state.h"

namespace fenceline::bench {

Measurement::Measurement(const ClusterAddresses& cluster, const BenchmarkOptions& options,
                         const Dataset& dataset, const DatabaseState& state, const WritePlan& plan)
    : cluster_(cluster),
      options_(options),
      dataset_(dataset),
      plan_(plan),
      traffic_(dataset, state, options.traffic),
      checker_(dataset, state, plan.sequences, cluster.replica_dsns.size(), plan.corrections),
      read_load_(dataset, options.reads, checker_, samples_) {}

Status Measurement::open_connections() {
  ASSIGN_OR_RETURN(initial_lsn_, fetch_primary_lsn(cluster_.primary_dsn));
  RETURN_IF_ERROR(read_load_.open_connections(cluster_.replica_dsns, initial_lsn_,
                                              combine_hash(options_.seed, options_.client_index)));
  start_time_ = Clock::now();
  return {};
}

QuerySource Measurement::make_mix_source() const {
  return [this](std::mt19937_64& random, TimePoint arrival_time, std::uint64_t newest_lsn) {
    return traffic_.draw_query(random, arrival_time - start_time_, newest_lsn);
  };
}

Status Measurement::refresh_residency() {
  ASSIGN_OR_RETURN(Residency residency, Residency::fetch_residency(cluster_.primary_dsn, dataset_));
  read_load_.set_residency(&residencies_.emplace_back(std::move(residency)));
  return {};
}

Status Measurement::configure_measured_store() const {
  if (options_.store_request_limit > 0)
    RETURN_IF_ERROR(set_store_request_limit(cluster_, options_.store_request_limit));
  return set_store_profile(cluster_, options_.store_profile);
}

Result<Mark> Measurement::make_mark() const {
  const TimePoint time = Clock::now();
  ASSIGN_OR_RETURN(StoreCounters counters, fetch_store_counters(cluster_));
  replica_counters_.add_counts(counters);
  return Mark{time, counters, static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
}

/// Like `make_mark`, with the replicas' current counts. A replica may be down on purpose.
Result<Mark> Measurement::make_phase_mark() {
  if (const Status status = replica_counters_.refresh_counts(); !status) {
    fmt::println(stderr, "fenceline-bench: {}", status.error().message);
  }
  return make_mark();
}

Status Measurement::execute_phase(const char* name, double rate,
                                  const std::function<Status()>& execute) {
  phase_name_ = name;
  ASSIGN_OR_RETURN(const Mark start,
                   record_.phases.empty() ? make_phase_mark() : record_.phases.back().end);
  RETURN_IF_ERROR(execute());
  ASSIGN_OR_RETURN(const Mark end, make_phase_mark());
  record_.phases.push_back({name, rate, start, end});
  return {};
}

Status Measurement::execute_job(std::span<const ChangeSequence> sequences) {
  if (sequences.empty()) return {};
  // A frozen primary keeps its connections open.
  const Duration attempt_timeout =
      options_.zone_fault.kind.empty()
          ? kPrimaryTimeout
          : convert_from_seconds(options_.reads.attempt_timeout_seconds);
  Status fault_status;
  PartitionJob job(dataset_, checker_, initial_lsn_, attempt_timeout,
                   [&](const CommitRecord& commit) {
                     announce_commit(commit);
                     if (record_job_commit(commit)) fault_status = start_fault(commit);
                   });
  const auto changes = std::ranges::to<std::vector>(std::views::join(sequences));
  const bool is_single = options_.is_single_transaction;
  RETURN_IF_ERROR(run_on_connections(
      cluster_.primary_dsn, options_.job_connection_count, is_single ? 1 : sequences.size(),
      [&](Connection& connection, std::size_t index) {
        return is_single ? job.commit_together(connection, changes)
                         : job.commit_separately(connection, sequences[index]);
      }));
  return fault_status;
}

void Measurement::announce_commit(const CommitRecord& commit) {
  read_load_.announce_change(commit.changes.back().content, commit.lsn);
  for (const Change& change : commit.changes) traffic_.announce_partition(change.content);
}

bool Measurement::record_job_commit(const CommitRecord& commit) {
  const std::lock_guard lock(commits_mutex_);
  record_.commits.push_back(commit);
  const std::size_t commits_per_job = options_.is_single_transaction ? 1 : options_.change_count;
  return options_.has_fault() &&
         record_.commits.size() ==
             (options_.fault_job - 1) * commits_per_job + (commits_per_job + 2) / 3;
}

Status Measurement::start_fault(const CommitRecord& commit) {
  record_.fault_time = Clock::now();
  if (!options_.zone_fault.kind.empty()) return zone_fault_.start_outage(commit.primary_port);
  const int status = std::system(options_.fault_command.c_str());
  if (status == 0) return {};
  return make_error(ErrorCode::kInternal, "--fault-command ended with wait status {}", status);
}

/// Records a violation for each acknowledged change that the primary does not show.
Status Measurement::check_final_state() {
  ASSIGN_OR_RETURN(const DatabaseState state, fetch_database_state(cluster_.primary_dsn, dataset_));
  for (const auto& [table, partition, generation] : state.find_differences(plan_.final_state)) {
    ++record_.violation_count;
    record_.messages.push_back(fmt::format("after the run, {} of {} has generation={}, expected {}",
                                           dataset_.get_partition_name(table, partition),
                                           dataset_.get_table_name(table), generation,
                                           plan_.final_state.get_generation(table, partition)));
  }
  return {};
}

std::string Measurement::format_progress() {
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

Result<RunRecord> Measurement::finish_run() {
  read_load_.stop_arrivals();
  read_load_.wait_for_outcomes();
  if (options_.store_request_limit > 0) RETURN_IF_ERROR(set_store_request_limit(cluster_, 0));
  std::ranges::copy(options_.reads.faulty_replicas, std::back_inserter(record_.faulty_replicas));
  record_.zone_outage = zone_fault_.end_outage();
  if (record_.zone_outage) {
    std::ranges::copy(record_.zone_outage->replica_numbers,
                      std::back_inserter(record_.faulty_replicas));
    std::ranges::copy(record_.zone_outage->errors, std::back_inserter(record_.errors));
  }

  checker_.check_order();
  record_.samples = samples_.copy_samples();
  record_.added_partition_count = traffic_.get_added_partition_count();
  record_.violation_count += checker_.get_violation_count();
  std::ranges::move(checker_.get_violations(), std::back_inserter(record_.messages));
  for (const Outcome outcome : {Outcome::kFailed, Outcome::kRefused}) {
    std::ranges::move(samples_.get_errors(outcome), std::back_inserter(record_.messages));
  }
  // After an incomplete job, which `errors` reports, the expected state is unknown.
  const auto commits = checker_.get_commits();
  if (std::ranges::distance(std::views::join(commits)) ==
      std::ranges::distance(std::views::join(plan_.sequences))) {
    const Status status = check_final_state();
    // A run that has failed already keeps its figures, even if the primary is gone.
    if (record_.errors.empty()) RETURN_IF_ERROR(status);
    if (!status) record_.errors.push_back("cannot read the final state: " + status.error().message);
  }
  return std::move(record_);
}

}  // namespace fenceline::bench
