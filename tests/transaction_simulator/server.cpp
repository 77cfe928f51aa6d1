#include "transaction_simulator/server.h"

#include "replication/effect_executor.h"

namespace fenceline::transaction_simulator {
namespace {

std::unexpected<Error> make_retry_error(std::string_view cause) {
  return make_error(ErrorCode::kSerializationFailure, "{}; retry the transaction", cause);
}

/// The workload drops a table only to create it again, so each commit has a new version.
TransactionId get_transaction_id(const Commit& commit) {
  const auto change = std::ranges::find_if(
      commit.changes, [](const TableChange& table) { return table.new_entry.has_value(); });
  FENCELINE_ASSERT(change != commit.changes.end());
  return change->new_entry->version.id.transaction;
}

}  // namespace

Server::Server(Environment& environment, Bucket& bucket, IsolationChecker& isolation_checker,
               StorageChecker& storage_checker, Runtime& runtime, ProtocolOptions options,
               const CacheOptions& cache_options)
    : environment_(environment),
      isolation_checker_(isolation_checker),
      storage_checker_(storage_checker),
      options_(std::move(options)),
      store_(environment, bucket),
      cache_(store_, nullptr, cache_options),
      transactions_(catalog_, cache_, store_, *this, lock_validator_, runtime, {}),
      services_{catalog_, cache_, &transactions_, *this, &planner_, runtime} {
  apply_event([this] {
    node_.emplace(queue_, options_, IncarnationId{1}, static_cast<ProtocolObserver&>(*this));
  });
}

void Server::apply_event(const std::function<void()>& event) {
  queue_.set_time(Clock::now());
  queue_.set_wall_time(absl::UnixEpoch() + absl::FromChrono(environment_.scheduler.get_time()));
  event();
  if (const auto& reason = queue_.get_stop_reason())
    return environment_.report_violation("{} has stopped: {}", options_.peer_address, *reason);
  node_->finish_event();
  for (auto& [id, effect] : queue_.take_effects()) {
    environment_.scheduler.schedule_action({}, [this, id, effect = std::move(effect)]() mutable {
      spawn_task(environment_.context.get_executor(), run_effect(id, std::move(effect)));
    });
  }
}

Task<> Server::run_effect(EffectId id, Effect effect) {
  if (environment_.is_stopping) co_return;
  const EffectResult result =
      co_await perform_effect(std::move(effect), store_, &store_, options_.lease_period);
  apply_event([&] { queue_.complete_effect(id, result); });
}

void Server::post_event(std::function<void()> event) {
  simulator::Scheduler& scheduler = environment_.scheduler;
  posted_events_.push_back(std::move(event));
  const Duration delay = scheduler.draw_duration(scheduler.draw_chance(0.02) ? 100ms : 1ms);
  scheduler.schedule_action(delay, [this] {
    apply_event(posted_events_.front());
    posted_events_.pop_front();
  });
}

void Server::post_to_pipeline(Epoch epoch, std::function<void(CommitPipeline*)> event) {
  post_event([this, epoch, event = std::move(event)] {
    ProtocolNode::Term* term = node_->get_term();
    event(term != nullptr && term->pipeline.get_epoch() == epoch ? &term->pipeline : nullptr);
  });
}

void Server::step_down() {
  post_event([this] { node_->step_down(); });
}

Result<std::shared_ptr<TransactionTicket>> Server::begin_transaction() {
  if (get_role() != ServerRole::kPrimary) {
    return make_error(ErrorCode::kReadOnlyTransaction, "{} is not the primary",
                      options_.peer_address);
  }
  const TransactionId id{node_->get_term()->pipeline.get_epoch(), ++transaction_count_};
  post_to_pipeline(id.epoch, [id, begin_lsn = get_lsn()](CommitPipeline* pipeline) {
    if (pipeline != nullptr) pipeline->open_transaction(id.sequence, begin_lsn);
  });
  const auto close_ticket = [this, id](TransactionTicket* ticket) {
    const bool has_objects = std::unique_ptr<TransactionTicket>(ticket)->has_objects;
    post_to_pipeline(id.epoch, [=](CommitPipeline* pipeline) {
      if (pipeline != nullptr) pipeline->close_transaction(id.sequence, has_objects);
    });
  };
  return std::shared_ptr<TransactionTicket>(new TransactionTicket{.id = id}, close_ticket);
}

void Server::plant_defect(CommitProposal& proposal) const {
  const Defect defect = environment_.defect;
  if (defect == Defect::kOmitsGarbage) proposal.garbage.clear();
  if (defect == Defect::kOmitsTransfers) proposal.description.clear();
  if (proposal.changes.empty()) return;
  if (const auto& entry = proposal.changes[0].new_entry;
      entry && defect == Defect::kDiscardsReferencedObject) {
    proposal.garbage.push_back({entry->version});
  }
  const auto decide = proposal.on_decision;
  if (defect == Defect::kAcknowledgesBeforeLease) proposal.on_durable = [decide] { decide(Lsn()); };
  proposal.on_decision = [decide, defect](const Result<Lsn>& result) {
    if (!result && defect == Defect::kAcknowledgesFailedCommit) return decide(Lsn());
    if (!result && defect == Defect::kDeniesUnknownOutcome)
      return decide(make_retry_error(result.error().message));
    decide(result);
  };
}

void Server::propose_commit(TransactionId id, CommitProposal proposal) {
  plant_defect(proposal);
  if (!check_slot_) isolation_checker_.record_proposal(id, proposal.process_ids);
  storage_checker_.record_proposal(id, proposal.garbage);
  proposal.sequence = id.sequence;
  post_to_pipeline(id.epoch, [proposal = std::move(proposal)](CommitPipeline* pipeline) mutable {
    if (pipeline != nullptr) return pipeline->propose_commit(std::move(proposal));
    proposal.on_decision(make_retry_error("the term has ended"));
  });
}

void Server::finish_uploads(TransactionId id, Status status) {
  if (environment_.defect == Defect::kIgnoresUploadFailure && !status &&
      status.error().code == ErrorCode::kSerializationFailure) {
    status = {};
  }
  post_to_pipeline(id.epoch, [=](CommitPipeline* pipeline) {
    if (pipeline != nullptr) pipeline->finish_uploads(id.sequence, status);
  });
}

ServerRole Server::get_role() const {
  return Clock::now() < node_->get_primary_expiry() ? ServerRole::kPrimary : ServerRole::kStandby;
}

Task<Result<Lsn>> Server::fetch_latest_lsn(Deadline deadline) {
  const AsyncValue<Status> read;
  post_event([this, read] {
    node_->get_log().read_to_end([read](const Status& status) { read.set(status); });
  });
  const std::optional<Status> status = co_await read.wait_until(deadline);
  if (status && *status) co_return get_lsn();
  co_return make_retry_error("cannot find the end of the log");
}

Task<Status> Server::confirm_unknown_outcomes() {
  const AsyncValue<bool> outcome;
  post_event([this, outcome] {
    node_->confirm_unknown_outcomes([outcome](bool is_recorded) { outcome.set(is_recorded); });
  });
  const bool is_recorded = co_await outcome.wait();
  if (is_recorded) co_return Status();
  co_return make_retry_error("`lease` does not record an earlier commit");
}

void Server::handle_slot(const LogState& state, std::span<const Commit> commits) {
  environment_.trace_event("{} applies slot={} epoch={} lsn={}", options_.peer_address,
                           state.next_slot - 1, state.get_epoch(), state.lsn);
  if (environment_.defect != Defect::kSkipsLockValidation)
    lock_validator_.observe_slot(state, commits);
  if (check_slot_) check_slot_(state, commits);
  catalog_.set_history(state.history);
  for (const Commit& commit : commits) {
    catalog_.apply_commit(commit.lsn, commit.changes);
    if (check_slot_ || commit.lsn <= isolation_checker_.get_last_lsn()) continue;
    const TransactionId id = get_transaction_id(commit);
    storage_checker_.check_commit(id, commit,
                                  isolation_checker_.apply_commit(id, state.next_slot - 1));
  }
  catalog_.release_replaced_versions();
  std::uint64_t& takeover_count = environment_.result.statistics["takeovers"];
  if (state.epochs.size() > takeover_count + 1) ++takeover_count;
}

void Server::handle_reset(const LogState& state) {
  std::vector<TableChange> tables;
  for (const auto& [id, entry] : state.tables) tables.push_back({id, {}, entry});
  handle_slot(state, {});
  catalog_.reset_tables(state.lsn, tables);
}

}  // namespace fenceline::transaction_simulator
