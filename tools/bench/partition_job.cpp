#include "bench/partition_job.h"

#include "bench/primary_client.h"

namespace fenceline::bench {

PartitionJob::PartitionJob(const Dataset& dataset, AnswerChecker& checker,
                           std::uint64_t initial_lsn, Duration attempt_timeout,
                           std::function<void(const CommitRecord&)> on_commit)
    : dataset_(dataset),
      checker_(checker),
      known_lsn_(initial_lsn),
      attempt_timeout_(attempt_timeout),
      on_commit_(std::move(on_commit)) {}

Task<Status> PartitionJob::attempt_commit(Connection& connection, const std::string& script,
                                          CommitRecord& record) {
  const Result<std::uint64_t> lsn = co_await fetch_lsn(connection, script, attempt_timeout_);
  ++record.attempt_count;
  if (lsn) {
    record.lsn = *lsn;
    co_return Status();
  }
  if (is_retryable(lsn.error()) || record.attempt_count == 1)
    co_return std::unexpected(lsn.error());

  // The script fails like this if an earlier attempt, whose outcome was unknown, has committed.
  connection.close();
  CO_RETURN_IF_ERROR(co_await connection.open(make_deadline(attempt_timeout_)));
  const PartitionContent& content = record.changes.back().content;
  CO_ASSIGN_OR_RETURN(
      const Generation generation,
      co_await fetch_generation(connection, dataset_, content.table, content.partition));
  if (generation != content.generation) co_return std::unexpected(lsn.error());
  CO_ASSIGN_OR_RETURN(record.lsn, co_await fetch_replay_lsn(connection));
  record.was_resolved_by_query = true;
  co_return Status();
}

Task<Status> PartitionJob::commit_together(Connection& connection,
                                           std::span<const Change> changes) {
  std::string script = "BEGIN; ";
  for (const Change& change : changes) {
    script += format_change(dataset_, change);
    checker_.record_submission(change.content.table);
  }
  script += " COMMIT; SELECT fenceline_commit_lsn()";
  const std::uint64_t earlier_lsn = known_lsn_;
  CommitRecord record{.changes = {changes.begin(), changes.end()}, .start_time = Clock::now()};
  const auto start_attempt = [&] { return attempt_commit(connection, script, record); };
  const Status status = co_await retry_operation(connection, start_attempt);
  if (!status) {
    co_return make_error(status.error().code, "cannot commit \"{}\": {}",
                         format_change(dataset_, changes.back()), status.error().message);
  }
  record.end_time = Clock::now();
  record.primary_port = connection.get_port();
  const LsnBounds bounds{record.was_resolved_by_query ? earlier_lsn + 1 : record.lsn, record.lsn};
  known_lsn_ = record.lsn;
  for (const Change& change : changes) checker_.record_commit(change.content.table, bounds);
  on_commit_(record);
  co_return Status();
}

Task<Status> PartitionJob::commit_separately(Connection& connection,
                                             std::span<const Change> changes) {
  for (const Change& change : changes) {
    CO_RETURN_IF_ERROR(co_await commit_together(connection, std::span(&change, 1)));
  }
  co_return Status();
}

}  // namespace fenceline::bench
