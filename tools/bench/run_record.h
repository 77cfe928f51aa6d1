#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/cluster.h"
#include "bench/partition_job.h"
#include "bench/samples.h"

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

/// A moment of the run.
struct Mark {
  TimePoint time;
  StoreCounters store;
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
  /// The new partitions to which this client moved its traffic.
  std::uint32_t added_partition_count = 0;
  std::uint64_t violation_count = 0;
  /// Examples of wrong answers, and of errors of failed and of refused queries.
  std::vector<std::string> messages;
};

}  // namespace fenceline::bench
