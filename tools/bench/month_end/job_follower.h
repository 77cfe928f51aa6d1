#pragma once

#include "bench/measurement.h"

namespace fenceline::bench {

/// Lets a client of `month-end` that writes nothing follow the writes of client 0. Not thread-safe.
class JobFollower {
 public:
  /// Construct it before the first query. It marks each planned write as submitted, so that only
  /// `AnswerChecker::check_order` can reject a write that was not yet committed.
  JobFollower(const std::string& primary_dsn, const Dataset& dataset, const WritePlan& plan,
              Measurement& measurement);

  /// Moves the traffic and `min_lsn` to each change of the jobs once the primary shows it. Blocks
  /// until client 0 has stored the run's outcome, and then records its phases and LSNs.
  /// Errors: kTimeout at `deadline`.
  [[nodiscard]] Status follow_run(Deadline deadline);

 private:
  Task<Status> poll_primary(Connection& connection, Deadline deadline);
  Task<Status> fetch_progress(Connection& connection);

  const std::string& primary_dsn_;
  const Dataset& dataset_;
  Measurement& measurement_;
  /// In the order of their commits.
  std::deque<Change> pending_changes_;
  std::uint64_t checked_lsn_ = 0;
  bool has_outcome_ = false;
};

}  // namespace fenceline::bench
