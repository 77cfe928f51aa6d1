#pragma once

#include <absl/time/time.h>

#include <deque>
#include <functional>
#include <span>

#include "catalog/catalog.h"
#include "common/event.h"
#include "history/orphan_searcher.h"
#include "history/purge_request.h"
#include "replication/commit_log.h"
#include "replication/replication_status.h"

namespace fenceline {

struct HistoryStep;
struct PurgePlan;

struct HistoryOptions {
  Duration retention{};
  /// An object counts as lost once it has been missing or corrupt for this long.
  Duration damage_timeout = std::chrono::minutes(10);
  std::size_t segment_commit_count = 512;
  std::function<absl::Time()> read_wall_clock;
  /// Commits a version of the table without merged index segments.
  std::function<Task<Status>(TableEntry)> drop_merged_segments;
  /// Optional. Without it, no search for orphans runs.
  LogStateSource fetch_log_state;
  /// See `OrphanSearcher`.
  Duration orphan_search_interval = std::chrono::minutes(10);
};

/// Runs the steps of history_step.h, one at a time, while this server is the primary. It keeps no
/// progress but in the log, so any primary continues. Used from one single-threaded executor.
class HistoryKeeper {
 public:
  HistoryKeeper(const Catalog& catalog, ObjectReader& reader, ObjectWriter& writer, CommitLog& log,
                const ReplicationStatus& replication, HistoryOptions options)
      : catalog_(catalog),
        reader_(reader),
        writer_(writer),
        log_(log),
        replication_(replication),
        options_(std::move(options)) {}

  /// Waits for the poll interval or a purge, and runs the steps that are due. Call it in a loop.
  Task<> run_round();

  /// See `plan_purge`. Returns once the log has all its garbage. Errors: also kQueryCanceled, and
  /// those of a commit. Only after kCommitOutcomeUnknown can a version have ended.
  Task<Result<PurgeReport>> purge_history(PurgeRequest request);

 private:
  struct QueuedPurge {
    PurgeRequest request;
    AsyncValue<Result<PurgeReport>> result;
  };

  Task<Status> run_due_steps();
  /// Logs the result of a finished search for orphans, and starts the next one if it is due.
  Task<Status> advance_orphan_search();
  /// Drops merged segments, and changes nothing else.
  Task<Result<PurgePlan>> prepare_purge(const PurgeRequest& request);
  Task<Result<PurgeReport>> run_purge(const PurgeRequest& request);
  /// Logs `step` with the first part of `garbage`, and removes that part.
  Task<Status> commit_purge_step(HistoryStep step, std::span<const Garbage>& garbage);
  Task<Status> commit_proposal(CommitProposal proposal, std::shared_ptr<TransactionTicket> ticket);
  /// `ticket` has named the objects of `step`, or is null if there are none.
  Task<Status> commit_step(HistoryStep step, std::shared_ptr<TransactionTicket> ticket);

  const Catalog& catalog_;
  ObjectReader& reader_;
  ObjectWriter& writer_;
  CommitLog& log_;
  const ReplicationStatus& replication_;
  const HistoryOptions options_;
  /// The completed waits as the primary that the history's clock does not include yet.
  Duration waited_time_{};
  /// The waits since a release first met the damage that still prevents it.
  std::optional<Duration> damage_duration_;
  /// A purge interrupts the wait, and must not start it again.
  std::optional<Deadline> poll_deadline_;
  TimePoint next_warning_time_;
  OrphanSearcher orphan_searcher_{reader_, writer_, replication_, options_.fetch_log_state,
                                  options_.orphan_search_interval};
  std::deque<QueuedPurge> purge_requests_;
  std::shared_ptr<Event> purge_requested_ = std::make_shared<Event>();
};

}  // namespace fenceline
