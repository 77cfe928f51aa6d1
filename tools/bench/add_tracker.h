#pragma once

#include <span>
#include <vector>

#include "bench/connection.h"
#include "bench/job_plan.h"
#include "bench/traffic.h"

namespace fenceline::bench {

/// Tells the traffic of a client that does not run the job about the partitions that the job adds.
/// An add has committed if its staging table, which the same transaction drops, is absent after its
/// job's staging has ended. The disappearance of any staging table of that job or a later one shows
/// that end. This reads only the primary's catalog. Not thread-safe.
class AddTracker {
 public:
  explicit AddTracker(Traffic& traffic) : traffic_(traffic) {}

  /// `sequences` are staged together, before `job` and after the jobs with a lower index.
  void track_job(std::uint32_t job, std::span<const ChangeSequence> sequences);

  /// `lsn` is the primary's position; nothing is queried if it is that of the last successful call.
  Task<> announce_committed_adds(Connection& connection, std::uint64_t lsn);

 private:
  struct PendingAdd {
    PartitionContent content;
    std::uint32_t job = 0;
    bool was_staged = false;
  };

  Traffic& traffic_;
  std::vector<PendingAdd> pending_adds_;
  std::uint32_t started_job_count_ = 0;
  std::uint64_t checked_lsn_ = 0;
};

}  // namespace fenceline::bench
