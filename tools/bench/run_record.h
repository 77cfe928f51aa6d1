#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/cluster.h"
#include "bench/partition_job.h"
#include "bench/residency.h"
#include "bench/samples.h"
#include "bench/zone_fault.h"

namespace fenceline::bench {

// The phases of a run, in order. Those from staging to after_job occur once for each job, and the
// last one once for each rate.
inline constexpr const char* kWarmUpPhase = "warm_up";
inline constexpr const char* kSteadyPhase = "steady";
inline constexpr const char* kStagingPhase = "staging";
inline constexpr const char* kJobPhase = "job";
inline constexpr const char* kAfterJobPhase = "after_job";
inline constexpr const char* kIsolatedChangesPhase = "isolated_changes";
inline constexpr const char* kRateStepPhase = "rate_step";
// In `month-end`, these follow the warm-up. The last one occurs only if a job, an export or an
// outage outlasts the peak.
inline constexpr const char* kBasePhase = "base";
inline constexpr const char* kPeakPhase = "peak";
inline constexpr const char* kOvertimePhase = "overtime";
// With a disturbance, these follow the base phase or the peak's ramp. Only `overload` has the
// first, and only `unused-indexes` the third.
inline constexpr const char* kCapacityPhase = "capacity";
inline constexpr const char* kControlPhase = "control";
inline constexpr const char* kIndexBuildPhase = "index_build";
inline constexpr const char* kDisturbancePhase = "disturbance";
inline constexpr const char* kRecoveryPhase = "recovery";

/// A moment of the run.
struct Mark {
  TimePoint time;
  StoreCounters store;
  /// The CPU time of this process; 0 for the clients after the first.
  double client_cpu_seconds = 0;
};

struct Phase {
  std::string name;
  /// The offered load in queries per second.
  double rate = 0;
  Mark start;
  Mark end;
};

struct IsolatedChange {
  bool is_daily = false;
  Duration duration;
  std::int64_t store_request_count = 0;
};

/// A job that ran beside the phases.
struct ConcurrentJob {
  TimePoint start_time;
  TimePoint staged_time;
  TimePoint end_time;
};

struct CorrectionRecord {
  std::uint64_t scheduled_count = 0;
  std::uint64_t retry_count = 0;
  /// For each committed correction, from its scheduled time to its acknowledgement.
  std::vector<float> waits_ms;
};

struct ExportRecord {
  TimePoint start_time;
  TimePoint end_time;
  /// Of the tables that were exported completely.
  std::uint64_t row_count = 0;
  std::uint32_t retry_count = 0;
  Status status;
};

struct UserSamples {
  std::string name;
  std::vector<Sample> samples;
};

struct DisturbanceRecord {
  std::vector<std::string> names;
  std::vector<UserSamples> other_users;
  /// At the start of the control, and at the end of the disturbance.
  PlanSize initial_plan_size;
  PlanSize final_plan_size;
  /// Of the pinned replicas, in lookups per second.
  std::optional<double> capacity;
  std::optional<std::uint32_t> reload_count;
};

/// The raw measurements of one run.
struct RunRecord {
  /// The samples are those of one of this many clients, which sent equal shares of the traffic.
  std::uint32_t client_count = 1;
  /// False for the clients after the first, which have no commits and no isolated changes.
  bool has_job = true;
  std::vector<Phase> phases;
  std::vector<Sample> samples;
  /// The transactions of the jobs, in the order in which they ended.
  std::vector<CommitRecord> commits;
  std::vector<IsolatedChange> isolated_changes;
  std::optional<TimePoint> fault_time;
  std::optional<ZoneOutage> zone_outage;
  /// Their numbers, from 1.
  std::vector<std::uint32_t> faulty_replicas;
  // Only `month-end` has these.
  std::vector<ConcurrentJob> concurrent_jobs;
  CorrectionRecord corrections;
  std::vector<ExportRecord> exports;
  DisturbanceRecord disturbance;
  /// The new partitions to which this client moved its traffic.
  std::uint32_t added_partition_count = 0;
  std::uint64_t violation_count = 0;
  /// Examples of wrong answers, and of errors of failed and of refused queries.
  std::vector<std::string> messages;
  /// Each names a part of the workload or of the fault that was not completed.
  std::vector<std::string> errors;

  /// Returns the first phase with `name`, or null.
  const Phase* find_phase(std::string_view name) const {
    const auto phase = std::ranges::find(phases, name, &Phase::name);
    return phase == phases.end() ? nullptr : &*phase;
  }
};

}  // namespace fenceline::bench
