#pragma once

#include <functional>
#include <mutex>

#include "bench/options.h"
#include "bench/replica_counters.h"
#include "bench/run_record.h"

namespace fenceline::bench {

/// Every write of a run.
struct WritePlan {
  std::vector<ChangeSequence> sequences;
  DatabaseState final_state;
  std::vector<Correction> corrections;
};

/// The parts of a run that do not depend on its schedule: the clients, the checker, the job with
/// its fault, and the record. `execute_job` may run beside `execute_phase`.
class Measurement {
 public:
  /// `state` is the database's state before the run.
  Measurement(const ClusterAddresses& cluster, const BenchmarkOptions& options,
              const Dataset& dataset, const DatabaseState& state, const WritePlan& plan);

  Traffic& get_traffic() { return traffic_; }
  AnswerChecker& get_checker() { return checker_; }
  ReadLoad& get_read_load() { return read_load_; }
  SampleLog& get_samples() { return samples_; }
  RunRecord& get_record() { return record_; }
  /// Returns the primary's position at `open_connections`.
  std::uint64_t get_initial_lsn() const { return initial_lsn_; }
  bool has_zone_returned() const { return zone_fault_.has_returned(); }

  [[nodiscard]] Status open_connections();
  /// Returns a source of the queries of `TrafficOptions::mix`.
  QuerySource make_mix_source() const;

  /// Reads what the pool holds now, and classifies the portal's further lookups by that.
  [[nodiscard]] Status refresh_residency();
  /// Returns the result of the last `refresh_residency`.
  const Residency* get_residency() const { return &residencies_.back(); }

  /// Sets the store's profile and request limit to those of the measured phases.
  [[nodiscard]] Status configure_measured_store() const;
  /// Does not read the replicas' counters anew.
  [[nodiscard]] Result<Mark> make_mark() const;
  /// Records a phase from the end of the previous one until `execute` returns.
  [[nodiscard]] Status execute_phase(const char* name, double rate,
                                     const std::function<Status()>& execute);

  /// Commits the staged `sequences`, and starts the fault when it is due.
  [[nodiscard]] Status execute_job(std::span<const ChangeSequence> sequences);
  /// Moves the traffic to the commit's partitions, and reads them on a replica.
  void announce_commit(const CommitRecord& commit);

  /// Describes the queries that ended since the previous call.
  std::string format_progress();

  /// Ends the traffic and the fault, and makes the remaining checks. Call it last.
  [[nodiscard]] Result<RunRecord> finish_run();

 private:
  Result<Mark> make_phase_mark();
  /// Returns whether the fault is due.
  bool record_job_commit(const CommitRecord& commit);
  Status start_fault(const CommitRecord& commit);
  Status check_final_state();

  const ClusterAddresses& cluster_;
  const BenchmarkOptions& options_;
  const Dataset& dataset_;
  const WritePlan& plan_;
  Traffic traffic_;
  AnswerChecker checker_;
  SampleLog samples_;
  /// A client thread may still use an earlier one.
  std::deque<Residency> residencies_;
  ReadLoad read_load_;
  ReplicaCounters replica_counters_{cluster_};
  ZoneFault zone_fault_{cluster_, options_.zone_fault};

  TimePoint start_time_;
  std::uint64_t initial_lsn_ = 0;
  std::atomic<const char*> phase_name_ = "traffic";
  std::size_t displayed_sample_count_ = 0;
  /// Guards `record_.commits`.
  std::mutex commits_mutex_;
  RunRecord record_;
};

}  // namespace fenceline::bench
