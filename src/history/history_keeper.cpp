#include "history/history_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"
#include "history/history_step.h"

namespace fenceline {
namespace {

constexpr Duration kUploadTimeout = std::chrono::seconds(20);
constexpr Duration kWarningInterval = std::chrono::minutes(1);

std::unexpected<Error> make_cancellation_error() {
  return make_error(ErrorCode::kQueryCanceled, "the purge was canceled");
}

/// A restore can bring back the files that the rewrite of a stale partition has replaced.
bool has_restore_after(const HistoryState& state, Lsn lsn) {
  return !state.restores.empty() && state.restores.back()->lsn() > lsn.value;
}

}  // namespace

Task<> HistoryKeeper::run_round() {
  static auto& failure_count = get_counter("fenceline_history_failures_total",
                                           "Failed attempts to store or expire the history");
  const auto count_failure = [this] {
    const bool is_primary = replication_.get_role() == ServerRole::kPrimary;
    if (is_primary) failure_count.Increment();
    return is_primary;
  };
  const Duration poll_interval = get_history_poll_interval(options_.retention);
  const bool was_primary = replication_.get_role() == ServerRole::kPrimary;
  if (!poll_deadline_ || !was_primary) poll_deadline_ = make_deadline(poll_interval);
  const bool has_request = co_await purge_requested_->wait(*poll_deadline_);
  if (has_request) {
    const QueuedPurge purge = std::move(purge_requests_.front());
    purge_requests_.pop_front();
    if (purge_requests_.empty()) purge_requested_ = std::make_shared<Event>();
    auto result = co_await run_purge(purge.request);
    purge.result.set(std::move(result));
  }
  const bool has_waited = !has_request || Clock::now() >= *poll_deadline_;
  if (has_waited) poll_deadline_.reset();
  if (has_waited && was_primary) {
    waited_time_ += poll_interval;
    if (damage_duration_) *damage_duration_ += poll_interval;
  }
  if (replication_.get_role() != ServerRole::kPrimary) {
    waited_time_ = {};
    damage_duration_.reset();
    orphan_searcher_.reset_schedule();
    co_return;
  }
  const Status search_status = co_await advance_orphan_search();
  if (!search_status && count_failure()) {
    spdlog::error(
        "cannot search for orphans, for which fenceline_erased_purges waits: {}; if that persists, "
        "run `fenceline verify`, and see docs/recovery.md",
        search_status.error().message);
  }
  const Status status = co_await run_due_steps();
  if (status || !count_failure() || Clock::now() < next_warning_time_) co_return;
  next_warning_time_ = make_deadline(kWarningInterval);
  spdlog::warn("cannot store or expire the history: {}", status.error().message);
}

Task<Status> HistoryKeeper::advance_orphan_search() {
  if (!options_.fetch_log_state) co_return Status();
  CO_ASSIGN_OR_RETURN(auto search, orphan_searcher_.take_finished_search());
  while (search) {
    std::optional<HistoryStep> step = plan_orphan_step(*catalog_.get_history(), *search);
    if (!step) break;
    CO_ASSIGN_OR_RETURN(const auto ticket, log_.begin_transaction());
    if (ticket->id.epoch != search->orphans.epoch) break;
    CO_RETURN_IF_ERROR(co_await commit_step(*std::move(step), ticket));
  }
  const Executor executor = co_await asio::this_coro::executor;
  orphan_searcher_.start_if_due(executor, *catalog_.get_history()->index,
                                options_.read_wall_clock());
  co_return Status();
}

Task<Status> HistoryKeeper::run_due_steps() {
  while (is_segment_due(*catalog_.get_history(), options_.segment_commit_count)) {
    CO_ASSIGN_OR_RETURN(const auto ticket, log_.begin_transaction());
    const HistoryReader reader(make_store_loader(reader_), catalog_);
    CO_ASSIGN_OR_RETURN(HistoryStep step, co_await plan_segment(reader, ticket->id));
    CO_RETURN_IF_ERROR(co_await commit_step(std::move(step), ticket));
    // The commits that have arrived meanwhile must not keep the other steps from running.
    const std::shared_ptr<const HistoryState> state = catalog_.get_history();
    if (!state->recent_commits.empty() &&
        Lsn{state->recent_commits[0]->lsn()} > reader.get_snapshot().get_lsn()) {
      break;
    }
  }
  if (waited_time_ >= get_expiry_interval(options_.retention)) {
    // After a failure the record can still appear, so its time is never added again.
    const Duration waited_time = std::exchange(waited_time_, {});
    const Lsn lsn = catalog_.get_snapshot()->get_lsn();
    if (const auto state = catalog_.get_history(); state->horizon_lsn < lsn) {
      HistoryStep step =
          plan_expiry(*state, lsn, waited_time, options_.read_wall_clock(), options_.retention);
      CO_RETURN_IF_ERROR(co_await commit_step(std::move(step), nullptr));
    }
  }
  const HistoryReader reader(make_store_loader(reader_), catalog_);
  if (reader.get_state().released_lsn == reader.get_state().horizon_lsn) co_return Status();
  Result<HistoryStep> step =
      co_await plan_release(reader, damage_duration_ >= options_.damage_timeout);
  if (!step) {
    if (!damage_duration_ && is_object_damage(step.error())) damage_duration_.emplace();
    co_return std::unexpected(step.error());
  }
  damage_duration_.reset();
  co_return co_await commit_step(*std::move(step), nullptr);
}

Task<Result<PurgeReport>> HistoryKeeper::purge_history(PurgeRequest request) {
  const auto result = purge_requests_.emplace_back(std::move(request)).result;
  purge_requested_->set();
  co_return co_await result.wait();
}

Task<Result<PurgePlan>> HistoryKeeper::prepare_purge(const PurgeRequest& request) {
  if (request.cancellation->is_canceled()) co_return make_cancellation_error();
  const HistoryReader reader(make_store_loader(reader_), catalog_);
  const bool has_transfers = options_.retention != Duration();
  CO_ASSIGN_OR_RETURN(PurgePlan plan, co_await plan_purge(reader, request.names, has_transfers));
  if (request.rewritten_lsn && !has_restore_after(reader.get_state(), *request.rewritten_lsn))
    plan.report.stale_partitions.clear();
  if (plan.merged_tables.empty() || !plan.report.stale_partitions.empty()) co_return plan;
  std::set<TableId> cleared_tables;
  for (const TableEntry& entry : plan.merged_tables) {
    if (request.cancellation->is_canceled()) co_return make_cancellation_error();
    CO_RETURN_IF_ERROR(co_await options_.drop_merged_segments(entry));
    cleared_tables.insert(entry.id);
  }
  const HistoryReader later_reader(make_store_loader(reader_), catalog_);
  CO_ASSIGN_OR_RETURN(
      plan, co_await plan_purge(later_reader, request.names, has_transfers, cleared_tables));
  const Lsn checked_lsn =
      std::max(request.rewritten_lsn.value_or(Lsn()), reader.get_snapshot().get_lsn());
  if (!has_restore_after(later_reader.get_state(), checked_lsn))
    plan.report.stale_partitions.clear();
  co_return plan;
}

Task<Result<PurgeReport>> HistoryKeeper::run_purge(const PurgeRequest& request) {
  Result<PurgePlan> prepared = co_await prepare_purge(request);
  if (!prepared && is_object_damage(prepared.error()))
    prepared.error().message +=
        "; if that persists, run `fenceline verify`, and see docs/recovery.md";
  CO_ASSIGN_OR_RETURN(PurgePlan plan, std::move(prepared));
  if (!plan.report.stale_partitions.empty()) co_return std::move(plan.report);
  require_orphan_search(*plan.step.update.mutable_index(), options_.read_wall_clock());
  // The first record ends the versions. Children precede their parents, so that a repetition of an
  // interrupted purge finds the objects that remain.
  std::vector<Garbage> garbage = std::exchange(plan.step.garbage, {});
  // A purge is complete once its batch has left the queue, whose earlier batches can have the
  // erased values. So it needs a batch.
  if (garbage.empty()) garbage.push_back(kPlaceholderGarbage);
  std::span<const Garbage> remaining(garbage);
  if (!request.cancellation->try_begin_commit()) co_return make_cancellation_error();
  CO_RETURN_IF_ERROR(co_await commit_purge_step(std::move(plan.step), remaining));
  Status status;
  if (request.describe_purge) {
    // A commit without changes needs no lock, so no writer can keep the purge out of the history.
    CommitProposal proposal{.description = request.describe_purge(plan.report.name)};
    status = co_await commit_proposal(std::move(proposal), nullptr);
  }
  while (status && !remaining.empty())
    status = co_await commit_purge_step(HistoryStep(*catalog_.get_history()), remaining);
  if (status) co_return std::move(plan.report);
  co_return make_error(ErrorCode::kCommitOutcomeUnknown,
                       "the purge has ended the former versions, but is incomplete: {}; repeat it",
                       status.error().message);
}

Task<Status> HistoryKeeper::commit_purge_step(HistoryStep step, std::span<const Garbage>& garbage) {
  const std::span part = garbage.first(std::min(garbage.size(), kMaxStepGarbageCount));
  garbage = garbage.subspan(part.size());
  step.update.set_has_purged_garbage(true);
  step.garbage.assign(part.begin(), part.end());
  return commit_step(std::move(step), nullptr);
}

Task<Status> HistoryKeeper::commit_step(HistoryStep step,
                                        std::shared_ptr<TransactionTicket> ticket) {
  for (const StoredObject& object : step.objects) {
    ticket->has_objects = true;
    const RequestOptions options{RequestClass::kUpload, make_deadline(kUploadTimeout)};
    const WriteCondition unconditional;
    CO_RETURN_IF_ERROR(co_await writer_.write_object(format_object_key(object.reference.id),
                                                     object.bytes, unconditional, options));
  }
  CommitProposal proposal{.garbage = std::move(step.garbage),
                          .history_update = step.update.SerializeAsString()};
  co_return co_await commit_proposal(std::move(proposal), std::move(ticket));
}

Task<Status> HistoryKeeper::commit_proposal(CommitProposal proposal,
                                            std::shared_ptr<TransactionTicket> ticket) {
  if (!ticket) {
    CO_ASSIGN_OR_RETURN(ticket, log_.begin_transaction());
  }
  const AsyncValue<Result<Lsn>> decision;
  proposal.on_decision = [decision](const Result<Lsn>& result) { decision.set(result); };
  log_.propose_commit(ticket->id, std::move(proposal));
  log_.finish_uploads(ticket->id, {});
  CO_RETURN_IF_ERROR(co_await decision.wait());
  co_return Status();
}

}  // namespace fenceline
