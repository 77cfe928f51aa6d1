#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <string>

#include "bench/answer_checker.h"
#include "bench/connection.h"

namespace fenceline::bench {

struct CommitRecord {
  /// The changes of the transaction, in order.
  std::vector<Change> changes;
  /// At or after the commit.
  std::uint64_t lsn = 0;
  TimePoint start_time;
  TimePoint end_time;
  std::uint32_t attempt_count = 0;
  /// True if the acknowledgement was lost, and a query showed that the transaction had committed.
  bool was_resolved_by_query = false;
  /// The SQL port of the primary.
  std::string primary_port;
};

/// Commits changes exactly once each, across crashes of the primary, and reports them to the
/// checker. Thread-safe.
class PartitionJob {
 public:
  /// `initial_lsn` is the primary's position. `on_commit` is called on the committing thread.
  /// A transaction without a reply after `attempt_timeout` is repeated on a new connection.
  PartitionJob(const Dataset& dataset, AnswerChecker& checker, std::uint64_t initial_lsn,
               Duration attempt_timeout, std::function<void(const CommitRecord&)> on_commit);

  /// Commits each change in a transaction of its own.
  Task<Status> commit_separately(Connection& connection, std::span<const Change> changes);
  /// Commits `changes` in one transaction. The last one must leave its partition with another
  /// generation than it had before the transaction.
  Task<Status> commit_together(Connection& connection, std::span<const Change> changes);

 private:
  Task<Status> attempt_commit(Connection& connection, const std::string& script,
                              CommitRecord& record);

  const Dataset& dataset_;
  AnswerChecker& checker_;
  /// The LSN of some acknowledged commit, usually the newest.
  std::atomic<std::uint64_t> known_lsn_;
  Duration attempt_timeout_;
  std::function<void(const CommitRecord&)> on_commit_;
};

}  // namespace fenceline::bench
