#include "replication/replication_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "common/concurrency.h"
#include "common/metrics.h"
#include "replication/effect_executor.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 100ms;
constexpr Duration kWarningInterval = 10s;

Task<EffectResult> await_on(Executor executor, Task<EffectResult> task) {
  return asio::co_spawn(executor, std::move(task), asio::use_awaitable);
}

}  // namespace

ReplicationNode::ReplicationNode(ReplicationOptions options, IncarnationId incarnation,
                                 ReplicationServices services)
    : options_(std::move(options)), services_(std::move(services)) {
  subscriber_.emplace(get_executor(), services_.network, services_.cache, options_.log_delay,
                      std::bind_front(&ReplicationNode::handle_stream_message, this));
  services_.network.add_service(PeerService::kLogStream,
                                std::bind_front(&ReplicationNode::accept_follower, this));
  post_event([this, incarnation] {
    node_.emplace(queue_, options_.protocol, incarnation, static_cast<ProtocolObserver&>(*this));
    spawn_task(get_executor(), run_ticks());
  });
}

void ReplicationNode::post_event(std::function<void()> event) {
  asio::post(get_executor(), [this, event = std::move(event)] { apply_event(event); });
}

void ReplicationNode::apply_event(const std::function<void()>& event) {
  queue_.set_time(Clock::now());
  event();
  node_->finish_event();
  publish_state();
  for (auto& [id, effect] : queue_.take_effects()) {
    asio::post(get_executor(), [this, id, effect = std::move(effect)] {
      spawn_task(get_executor(), run_effect(id, effect));
    });
  }
}

void ReplicationNode::post_to_pipeline(Epoch epoch, std::function<void(CommitPipeline*)> event) {
  post_event([this, epoch, event = std::move(event)] {
    ProtocolNode::Term* term = node_->get_term();
    event(term != nullptr && term->pipeline.get_epoch() == epoch ? &term->pipeline : nullptr);
  });
}

Task<> ReplicationNode::run_effect(EffectId id, Effect effect) {
  const auto* write = std::get_if<WriteEffect>(&effect);
  const bool is_lease_write = write != nullptr && write->key == kLeaseKey;
  const bool is_snapshot_work = std::holds_alternative<ComputeEffect>(effect) ||
                                (write != nullptr && write->key.starts_with(kSnapshotPrefix));
  const SuspensionGuard::ClockReadings send_time = SuspensionGuard::read_clocks();
  Task<EffectResult> task =
      perform_effect(effect, services_.reader, services_.writer, options_.protocol.lease_period);
  if (is_snapshot_work) task = await_on(get_snapshot_executor(), std::move(task));
  const EffectResult result = co_await std::move(task);
  if (!result) log_failure(effect, result.error());
  if (is_lease_write && result)
    suspension_guard_.record_renewal(send_time, options_.protocol.get_lease_validity());
  apply_event([&] { queue_.complete_effect(id, result); });
}

void ReplicationNode::log_failure(const Effect& effect, const Error& error) {
  const auto warn = [&](std::string_view operation, std::string_view advice = "") {
    TimePoint& next_time = next_warning_times_[operation];
    if (Clock::now() < next_time) return;
    next_time = make_deadline(kWarningInterval);
    spdlog::warn("cannot {}: {}{}", operation, error.message, advice);
  };
  const auto* read = std::get_if<ReadEffect>(&effect);
  const auto* write = std::get_if<WriteEffect>(&effect);
  if (read == nullptr && write == nullptr) return warn("delete garbage");
  const std::string& key = read != nullptr ? read->key : write->key;
  if (key == kLeaseKey && error.code == ErrorCode::kTimeout)
    return warn("reach the lease", "; the store must answer within a third of --lease-period");
  // `run_ticks` reports failed reads, and a failed precondition is a step of the protocol.
  if (read != nullptr || error.code == ErrorCode::kPreconditionFailed) return;
  warn(key == kLeaseKey               ? "write the lease"
       : key.starts_with(kSlotPrefix) ? "append to the log"
                                      : "write a checkpoint");
}

/// Makes the protocol's state visible to other threads.
void ReplicationNode::publish_state() {
  const ProtocolNode::Term* term = node_->get_term();
  const Epoch epoch = term != nullptr ? term->pipeline.get_epoch() : Epoch();
  const std::scoped_lock lock(mutex_);
  if (epoch != last_transaction_.epoch) {
    spdlog::info("role={} epoch={} lsn={}", term != nullptr ? "primary" : "standby",
                 node_->get_log().get_state().get_epoch(), node_->get_log().get_state().lsn);
    last_transaction_ = {epoch};
    publisher_.close_all();
    // An overloaded owner must not be able to refuse the reads of a commit.
    if (term != nullptr) services_.set_cache_members({});
    if (term != nullptr) subscriber_->close_stream();
  }
  primary_expiry_ = node_->get_primary_expiry();
  is_takeover_imminent_ = node_->is_takeover_imminent();
  is_stepping_down_ = node_->is_stepping_down();
  if (node_->is_caught_up()) caught_up_.set();
}

Task<> ReplicationNode::run_ticks() {
  Status logged_status;
  while (true) {
    if (ProtocolNode::Term* term = node_->get_term()) lead_followers(*term);
    send_report();
    services_.catalog.release_replaced_versions();
    if (const Status& status = node_->get_read_status();
        status.has_value() != logged_status.has_value()) {
      if (!status) spdlog::warn("cannot read the log: {}", status.error().message);
      logged_status = status;
    }
    {
      const std::scoped_lock lock(mutex_);
      replicas_ = publisher_.get_replicas();
    }
    co_await sleep_for(kTickInterval);
  }
}

void ReplicationNode::lead_followers(ProtocolNode::Term& term) {
  Lsn oldest_pinned_lsn = services_.catalog.get_oldest_pinned_lsn();
  for (const ReplicaStatus& replica : publisher_.get_replicas()) {
    oldest_pinned_lsn = std::min(oldest_pinned_lsn, replica.oldest_pinned_lsn);
  }
  term.collector.set_oldest_pinned_lsn(oldest_pinned_lsn);
  if (get_role() != ServerRole::kPrimary) return;
  services_.admission.set_quota(
      publisher_.send_heartbeats(node_->get_log().get_state().next_slot, request_limit_,
                                 services_.admission.measure_usage(Clock::now())));
}

ChannelHandlers ReplicationNode::accept_follower(const std::shared_ptr<Channel>& channel) {
  const auto on_message = [this, channel](std::string_view bytes) {
    proto::FollowerReport report;
    if (!report.ParseFromString(bytes)) return channel->close();
    post_event([this, channel, report] {
      node_->get_term() != nullptr ? publisher_.handle_report(channel, report) : channel->close();
    });
  };
  return {on_message, [this, channel] {
            post_event([this, channel] { publisher_.remove_follower(channel); });
          }};
}

void ReplicationNode::publish_objects(const std::vector<StoredObject>& objects) {
  if (!options_.withholds_objects)
    publisher_.publish_objects(node_->get_log().get_state().next_slot, objects);
}

void ReplicationNode::publish_slot(const SharedBytes& slot) {
  publisher_.publish_slot(node_->get_log().get_state().next_slot - 1, slot);
}

void ReplicationNode::follow_primary(const std::string& address) {
  if (subscriber_->open_stream(address)) send_report();
}

void ReplicationNode::send_report() {
  const Lsn oldest_pinned_lsn = services_.catalog.get_oldest_pinned_lsn();
  if (!subscriber_->has_stream()) return;
  proto::FollowerReport report;
  report.set_name(options_.name);
  report.set_peer_address(options_.protocol.peer_address);
  report.set_is_candidate(options_.protocol.is_candidate);
  report.set_next_slot(node_->get_log().get_state().next_slot);
  report.set_replay_lsn(node_->get_log().get_state().lsn.value);
  report.set_oldest_pinned_lsn(oldest_pinned_lsn.value);
  const StoreUsage usage = services_.admission.measure_usage(Clock::now());
  report.set_demand(usage.demand);
  report.set_has_refusals(usage.has_refusals);
  report.set_is_throttled(usage.is_throttled);
  report.set_is_congested(usage.is_congested);
  subscriber_->send_report(report);
}

void ReplicationNode::handle_stream_message(const proto::StreamMessage& message) {
  apply_event([&] {
    if (message.has_heartbeat()) return handle_heartbeat(message.heartbeat());
    node_->get_log().add_durable_slot(SharedBytes(message.slot()));
  });
}

void ReplicationNode::handle_heartbeat(const proto::Heartbeat& heartbeat) {
  node_->handle_heartbeat(heartbeat.next_slot(), heartbeat.server_count());
  services_.admission.set_quota({heartbeat.quota(), heartbeat.burst_size()});
  if (!heartbeat.has_membership()) return;
  std::vector<NetworkAddress> members;
  for (const std::string& address : heartbeat.membership().replica_addresses()) {
    if (const auto member = parse_network_address(address)) members.push_back(*member);
  }
  services_.set_cache_members(members);
}

void ReplicationNode::handle_slot(const LogState& state, std::span<const Commit> commits) {
  static auto& replay_lsn = get_gauge("fenceline_replay_lsn", "The last commit that is visible");
  for (const Commit& commit : commits) services_.catalog.apply_commit(commit.lsn, commit.changes);
  replay_lsn.Set(static_cast<double>(state.lsn.value));
  std::vector<PendingChange> pending_changes;
  for (const auto& [sequence, intent] : state.pending_intents) {
    PendingChange& pending =
        pending_changes.emplace_back(TransactionId{state.get_epoch(), sequence});
    for (const proto::TableChange& change : intent.changes()) {
      if (const auto decoded = decode_change(change)) pending.changes.push_back(*decoded);
    }
    if (!std::ranges::contains(pending_changes_, pending.transaction, &PendingChange::transaction))
      std::ranges::for_each(pending.changes, services_.announce_change);
  }
  const std::scoped_lock lock(mutex_);
  pending_changes_ = std::move(pending_changes);
}

void ReplicationNode::handle_reset(const LogState& state) {
  std::vector<TableChange> tables;
  for (const auto& [id, entry] : state.tables) tables.push_back({id, {}, entry});
  services_.catalog.reset_tables(state.lsn, tables);
  handle_slot(state, {});
}

Task<Status> ReplicationNode::wait_until_caught_up(Deadline deadline) {
  const bool is_caught_up = co_await caught_up_.wait(deadline);
  if (is_caught_up) co_return Status();
  const auto get_status = [this] { return node_->get_read_status(); };
  CO_RETURN_IF_ERROR(co_await run_on(get_executor(), get_status));
  co_return make_error(ErrorCode::kTimeout, "the log is not yet read to its end");
}

Task<> ReplicationNode::step_down(Deadline deadline) {
  const AsyncValue<bool> has_started;
  post_event([this, has_started] {
    node_->step_down();
    publish_state();
    has_started.set(true);
  });
  co_await has_started.wait();
  while (is_stepping_down_ && Clock::now() < deadline) co_await sleep_for(10ms);
}

Result<std::shared_ptr<TransactionTicket>> ReplicationNode::begin_transaction() {
  const Lsn begin_lsn = services_.catalog.get_snapshot()->get_lsn();
  const std::scoped_lock lock(mutex_);
  if (get_role() != ServerRole::kPrimary) {
    return make_error(ErrorCode::kReadOnlyTransaction,
                      "cannot write on {}, which is not the primary; connect with "
                      "target_session_attrs=read-write",
                      options_.name);
  }
  ++last_transaction_.sequence;
  const TransactionId id = last_transaction_;
  // Posted under the lock, so that the pipeline sees the sequences in order.
  post_to_pipeline(id.epoch, [id, begin_lsn](CommitPipeline* pipeline) {
    if (pipeline != nullptr) pipeline->open_transaction(id.sequence, begin_lsn);
  });
  return std::shared_ptr<TransactionTicket>(
      new TransactionTicket{id}, [this](TransactionTicket* ticket) {
        const std::unique_ptr<TransactionTicket> owner(ticket);
        post_to_pipeline(ticket->id.epoch,
                         [sequence = ticket->id.sequence,
                          has_objects = ticket->has_objects.load()](auto* pipeline) {
                           if (pipeline != nullptr)
                             pipeline->close_transaction(sequence, has_objects);
                         });
      });
}

void ReplicationNode::propose_commit(TransactionId id, CommitProposal proposal) {
  proposal.sequence = id.sequence;
  post_to_pipeline(id.epoch, [proposal = std::move(proposal)](CommitPipeline* pipeline) mutable {
    if (pipeline != nullptr) return pipeline->propose_commit(std::move(proposal));
    proposal.on_decision(
        make_error(ErrorCode::kSerializationFailure,
                   "the transaction was not committed: this server is no longer the "
                   "primary; retry it"));
  });
}

void ReplicationNode::finish_uploads(TransactionId id, Status status) {
  post_to_pipeline(id.epoch, [id, status = std::move(status)](CommitPipeline* pipeline) {
    if (pipeline != nullptr) pipeline->finish_uploads(id.sequence, status);
  });
}

ServerRole ReplicationNode::get_role() const {
  if (!options_.protocol.is_candidate) return ServerRole::kReplica;
  const bool has_lease = Clock::now() < primary_expiry_.load() && !suspension_guard_.has_expired();
  return has_lease ? ServerRole::kPrimary : ServerRole::kStandby;
}

Task<Result<Lsn>> ReplicationNode::fetch_latest_lsn(Deadline deadline) {
  // Reading the store depends on no clock and on no primary, so the primary does it too.
  const AsyncValue<Result<Lsn>> result;
  post_event([this, result] {
    node_->get_log().read_to_end([this, result](const Status& status) {
      result.set(status.transform([this] { return node_->get_log().get_state().lsn; }));
    });
  });
  const std::optional<Result<Lsn>> lsn = co_await result.wait_until(deadline);
  if (lsn && *lsn) co_return **lsn;
  co_return make_error(ErrorCode::kSerializationFailure,
                       "cannot find the end of the log: {}; retry the statement",
                       lsn ? lsn->error().message : "timeout");
}

std::vector<ReplicaStatus> ReplicationNode::get_replicas() const {
  const std::scoped_lock lock(mutex_);
  return replicas_;
}

std::vector<PendingChange> ReplicationNode::get_pending_changes() const {
  const std::scoped_lock lock(mutex_);
  return pending_changes_;
}

}  // namespace fenceline
