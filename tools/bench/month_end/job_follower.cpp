#include "bench/month_end/job_follower.h"

#include <ranges>

#include "bench/primary_client.h"
#include "bench/run_outcome.h"

namespace fenceline::bench {

JobFollower::JobFollower(const std::string& primary_dsn, const Dataset& dataset,
                         const WritePlan& plan, Measurement& measurement)
    : primary_dsn_(primary_dsn), dataset_(dataset), measurement_(measurement) {
  AnswerChecker& checker = measurement.get_checker();
  for (const Change& change : std::views::join(plan.sequences)) {
    checker.record_submission(change.content.table);
    pending_changes_.push_back(change);
  }
  for (std::uint32_t index = 0; index < plan.corrections.size(); ++index)
    checker.get_correction_log().record_submission(index);
}

Status JobFollower::follow_run(Deadline deadline) {
  RETURN_IF_ERROR(run_on_connections(primary_dsn_, 1, 1, [&](Connection& connection, std::size_t) {
    return poll_primary(connection, deadline);
  }));
  measurement_.get_read_load().stop_arrivals();
  ASSIGN_OR_RETURN(std::optional<RunOutcome> outcome, fetch_run_outcome(primary_dsn_));
  AnswerChecker& checker = measurement_.get_checker();
  CorrectionLog& corrections = checker.get_correction_log();
  if (!outcome || outcome->corrections.size() != corrections.get_corrections().size()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "client 0 has planned another run; give every client the same options");
  }
  measurement_.get_record().phases = std::move(outcome->phases);
  for (const auto& [table, commits] : std::views::enumerate(outcome->commits)) {
    for (const LsnBounds& bounds : commits) checker.record_commit(table, bounds);
  }
  for (const auto& [index, bounds] : std::views::enumerate(outcome->corrections))
    corrections.record_commit(index, bounds);
  return {};
}

Task<Status> JobFollower::poll_primary(Connection& connection, Deadline deadline) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  while (!has_outcome_) {
    if (Clock::now() > deadline)
      co_return make_error(ErrorCode::kTimeout, "client 0 has not stored the outcome of the run");
    // During a takeover, the last known position stays.
    const Status status = co_await fetch_progress(connection);
    if (!status && !is_retryable(status.error())) co_return status;
    co_await sleep_for(kPollInterval);
  }
  co_return Status();
}

Task<Status> JobFollower::fetch_progress(Connection& connection) {
  constexpr Duration kPollTimeout = std::chrono::seconds(2);
  CO_ASSIGN_OR_RETURN(const std::uint64_t lsn, co_await fetch_replay_lsn(connection, kPollTimeout));
  if (lsn == checked_lsn_) co_return Status();
  while (!pending_changes_.empty()) {
    const Change change = pending_changes_.front();
    CO_ASSIGN_OR_RETURN(const Generation generation,
                        co_await fetch_generation(connection, dataset_, change.content.table,
                                                  change.content.partition));
    if (generation == change.previous_generation) break;
    // Only the jobs' commits advance `min_lsn`, as in client 0.
    CO_ASSIGN_OR_RETURN(const std::uint64_t later_lsn,
                        co_await fetch_replay_lsn(connection, kPollTimeout));
    measurement_.get_read_load().announce_lsn(later_lsn);
    measurement_.get_traffic().announce_partition(change.content);
    pending_changes_.pop_front();
  }
  const std::string script = "SELECT id FROM bench_outcome WHERE id = 1";
  CO_ASSIGN_OR_RETURN(const std::string rows,
                      co_await connection.execute_script(script, make_deadline(kPollTimeout)));
  has_outcome_ = !rows.empty();
  checked_lsn_ = lsn;
  co_return Status();
}

}  // namespace fenceline::bench
