#pragma once

#include <atomic>
#include <vector>

#include "bench/read_load.h"
#include "bench/run_record.h"

namespace fenceline::bench {

/// Plans `count` corrections of distinct invoices, in the recent months of `state` that `sequences`
/// do not change. Errors: kInvalidParameterValue if the dataset has too few such invoices.
[[nodiscard]] Result<std::vector<Correction>> plan_corrections(
    const Dataset& dataset, const DatabaseState& state, std::span<const ChangeSequence> sequences,
    std::size_t count, std::uint64_t seed);

/// Returns the INSERT and the UPDATE of `correction`, which must run in one transaction. They fail
/// with 23505 if they have committed before.
std::string format_correction(const Dataset& dataset, const Correction& correction,
                              Generation generation);

/// Undoes the corrections of earlier runs. Blocks.
[[nodiscard]] Status revert_corrections(const std::string& primary_dsn, const Dataset& dataset);

/// Commits the corrections of the checker's log, each exactly once, and reads each on a replica.
class CorrectionLoad {
 public:
  /// See `retry_operation` for `outage_duration`.
  CorrectionLoad(std::string primary_dsn, const Dataset& dataset, const DatabaseState& state,
                 AnswerChecker& checker, ReadLoad& read_load, Duration attempt_timeout,
                 Duration outage_duration);

  /// Schedules `rate` corrections each second from now, and blocks until `stop_corrections` has
  /// been called and those in progress have ended. `initial_lsn` is an earlier position of the
  /// primary.
  [[nodiscard]] Status execute_corrections(double rate, std::uint64_t initial_lsn);
  /// A correction that has not started is then omitted, even if it is overdue. Thread-safe.
  void stop_corrections() { stop_time_ = Clock::now(); }

  // Call these after `execute_corrections`.
  /// Reads each acknowledged correction on the primary, which is `primary_index` for the checker.
  [[nodiscard]] Status check_on_primary(std::uint32_t primary_index);
  CorrectionRecord make_record() const;

 private:
  struct Progress {
    bool is_submitted = false;
    std::uint32_t attempt_count = 0;
    /// Set once the correction is known to be committed.
    std::optional<LsnBounds> lsn;
    float wait_ms = 0;
  };

  TimePoint get_scheduled_time(std::size_t index) const;
  Query make_read_query(std::size_t index, std::uint64_t min_lsn) const;
  Task<Status> execute_correction(Connection& connection, std::size_t index);
  Task<Status> attempt_commit(Connection& connection, std::size_t index, std::uint64_t earlier_lsn);
  Task<Status> check_correction(Connection& connection, Execution execution);

  std::string primary_dsn_;
  const Dataset& dataset_;
  const DatabaseState& state_;
  AnswerChecker& checker_;
  CorrectionLog& log_;
  ReadLoad& read_load_;
  Duration attempt_timeout_;
  Duration outage_duration_;

  double rate_ = 0;
  TimePoint start_time_;
  std::atomic<TimePoint> stop_time_ = TimePoint::max();
  /// The LSN of some acknowledged commit, usually the newest.
  std::atomic<std::uint64_t> known_lsn_ = 0;
  /// By correction.
  std::vector<Progress> progress_;
};

}  // namespace fenceline::bench
