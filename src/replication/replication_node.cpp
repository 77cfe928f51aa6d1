#include "replication/replication_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>

#include "common/assertion.h"
#include "common/compression.h"
#include "common/concurrency.h"
#include "common/metrics.h"
#include "common/server_time.h"
#include "replication/effect_executor.h"
#include "replication/quota_messages.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 100ms;
/// The announcements of this interval share one message to each replica.
constexpr Duration kAnnouncementDelay = 25ms;
/// A follower reads a larger slot from the store.
constexpr std::size_t kMaxUnconfirmedSlotSize = 128 << 20;
constexpr Duration kWarningInterval = 10s;
/// deploy/fenceline.service prevents a restart with it, which could join an unfinished restore.
constexpr int kForeignHistoryExitStatus = 3;
/// A server that is not cut off confirms its position several times within this interval.
constexpr Duration kMaxConfirmationInterval = 1s;
/// A backup that follows its source writes one confirmation each second.
constexpr Duration kMaxBackupPollInterval = 1s;
/// Each server sends two probes within this time.
constexpr Duration kDepartureDelay = 600ms;

Task<EffectResult> await_on(Executor executor, Task<EffectResult> task) {
  return asio::co_spawn(executor, std::move(task), asio::use_awaitable);
}

/// Returns the error of `result`, or that of decoding the lease or the checkpoint in it.
Status check_effect_result(const Effect& effect, const EffectResult& result) {
  RETURN_IF_ERROR(result);
  const auto* read = std::get_if<ReadEffect>(&effect);
  if (read == nullptr) return {};
  if (read->key == kLeaseKey) RETURN_IF_ERROR(decode_log_object<proto::Lease>(result->bytes));
  if (read->key == kCheckpointKey)
    RETURN_IF_ERROR(decode_log_object<proto::CheckpointPointer>(result->bytes));
  return {};
}

prometheus::Counter& get_garbage_failure_counter() {
  static auto& counter =
      get_counter("fenceline_garbage_failures_total", "Failed listings and deletions of garbage");
  return counter;
}

void publish_garbage_metrics(const GarbageQueue& garbage) {
  static auto& batch_count =
      get_gauge("fenceline_garbage_backlog_batches",
                "Transactions and failed deletions whose objects await collection");
  static auto& byte_count = get_gauge("fenceline_garbage_backlog_bytes",
                                      "Size of the list of garbage; commits fail at 256 MiB");
  batch_count.Set(static_cast<double>(garbage.size()));
  byte_count.Set(static_cast<double>(garbage.get_byte_count()));
}

/// Of the abandoned transactions from `first_ordinal` on. A sweep deletes only the keys that exist.
std::vector<std::string> list_swept_prefixes(const GarbageQueue& garbage,
                                             std::uint64_t first_ordinal) {
  std::vector<std::string> prefixes;
  for (std::uint64_t ordinal = std::max(first_ordinal, garbage.get_first_ordinal());
       ordinal < garbage.get_end_ordinal(); ++ordinal) {
    const proto::GarbageBatch batch = garbage.get_batch(ordinal - garbage.get_first_ordinal());
    if (!batch.is_swept()) continue;
    prefixes.push_back(format_key_prefix(
        TransactionId{Epoch{batch.abandoned_epoch()}, batch.abandoned_sequence()}));
  }
  return prefixes;
}

/// Every cached table and session belongs to the old history, so the process cannot continue.
[[noreturn]] void exit_on_foreign_history(const std::string& reason) {
  spdlog::critical(
      "stopping: {}. Complete the copy or the restore, run `fenceline reincarnate`, and start this "
      "server again",
      reason);
  spdlog::default_logger()->flush();
  std::_Exit(kForeignHistoryExitStatus);
}

/// `lease` carries the time of the backups from each primary to the next, on the corrected clock.
void store_backup_time(const StreamPublisher& publisher, LeaseKeeper& lease) {
  if (const std::optional<TimePoint> time = publisher.get_backup_time())
    lease.record_backup_time(get_server_time() - absl::FromChrono(Clock::now() - *time));
}

void load_backup_time(StreamPublisher& publisher, const LeaseKeeper& lease) {
  publisher.set_backup_time(lease.get_backup_time().transform([](absl::Time time) {
    return Clock::now() -
           std::max<Duration>(absl::ToChronoNanoseconds(get_server_time() - time), {});
  }));
}

}  // namespace

ReplicationNode::ReplicationNode(ReplicationOptions options, IncarnationId incarnation,
                                 ReplicationServices services)
    : options_(std::move(options)), services_(std::move(services)) {
  get_garbage_failure_counter();
  subscriber_.emplace(get_executor(), services_.network, services_.cache, options_.log_delay,
                      std::bind_front(&ReplicationNode::handle_stream_message, this));
  probe_transport_.emplace(get_executor(), services_.network,
                           std::bind_front(&ReplicationNode::handle_answer, this));
  post_event([this, incarnation] { start_protocol(incarnation); });
}

void ReplicationNode::start_protocol(IncarnationId incarnation) {
  node_.emplace(queue_, options_.protocol, incarnation, static_cast<ProtocolObserver&>(*this));
  services_.network.add_service(PeerService::kLogStream,
                                std::bind_front(&ReplicationNode::accept_follower, this));
  if (options_.protocol.is_candidate)
    probe_transport_->serve_probes(std::bind_front(&ReplicationNode::answer_probe, this));
  spawn_task(get_executor(), run_ticks());
  if (services_.unanswered_uploads) spawn_task(get_executor(), repeat_deletions());
  if (services_.backup_confirmations)
    spawn_task(get_executor(), follow_backup_confirmations(incarnation));
}

void ReplicationNode::post_event(std::function<void()> event) {
  asio::post(get_executor(), [this, event = std::move(event)] { apply_event(event); });
}

void ReplicationNode::apply_event(const std::function<void()>& event) {
  const auto [now, suspension] = staleness_clock_.start_event();
  queue_.set_time(now);
  queue_.set_wall_time(absl::FromChrono(std::chrono::system_clock::now()));
  if (services_.store_clock) queue_.set_store_time(services_.store_clock->find_time(now));
  if (suspension && node_) node_->get_staleness_tracker().add_suspension(*suspension);
  event();
  if (const auto& reason = queue_.get_stop_reason()) exit_on_foreign_history(*reason);
  node_->finish_event();
  publish_server_time(now);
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
      perform_effect(effect, services_.reader, services_.writer, options_.protocol.lease_period,
                     [this] { return get_role() == ServerRole::kPrimary; });
  if (is_snapshot_work) task = await_on(get_snapshot_executor(), std::move(task));
  const EffectResult result = co_await std::move(task);
  if (const Status status = check_effect_result(effect, result); !status)
    log_failure(effect, status.error());
  if (is_lease_write && result)
    suspension_guard_.record_renewal(send_time, options_.protocol.get_lease_validity());
  if (const auto* read = std::get_if<ReadEffect>(&effect);
      read != nullptr && read->key == kLeaseKey && result) {
    detect_cut_off(result->bytes);
  }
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
  if (read == nullptr && write == nullptr) {
    get_garbage_failure_counter().Increment();
    return warn("delete garbage");
  }
  const std::string& key = read != nullptr ? read->key : write->key;
  if (key == kLeaseKey && error.code == ErrorCode::kTimeout)
    return warn("reach the lease", "; the store must answer within a third of --lease-period");
  if (error.code == ErrorCode::kCorruptData || error.code == ErrorCode::kUnsupportedFormatVersion)
    return warn(key == kLeaseKey ? "decode the lease" : "decode the checkpoint");
  // `run_ticks` reports failed reads, and a failed precondition is a step of the protocol.
  if (read != nullptr || error.code == ErrorCode::kPreconditionFailed) return;
  warn(key == kLeaseKey               ? "write the lease"
       : key.starts_with(kSlotPrefix) ? "append to the log"
                                      : "write a checkpoint");
}

void ReplicationNode::publish_server_time(TimePoint event_time) {
  LeaseKeeper* lease = node_->get_lease();
  const std::optional<absl::Time> time = lease != nullptr && lease->get_epoch()
                                             ? lease->get_clock().find_corrected_time()
                                             : std::nullopt;
  correct_server_time(time, event_time);
  // A standby's clock is not corrected, so only a primary may convert the stored time.
  if (node_->get_term() == nullptr) {
    publisher_.set_backup_time(std::nullopt);
  } else if (lease != nullptr && !publisher_.get_backup_time()) {
    load_backup_time(publisher_, *lease);
  }
  // Commit times ascend, so one can be ahead of the clock. AS OF now() must still select it.
  const LogState& state = node_->get_log().get_state();
  if (node_->get_term() != nullptr)
    set_server_time_floor(
        state.history.find_last_commit_time(state.lsn).value_or(absl::UnixEpoch()));
  if (std::exchange(is_time_corrected_, time.has_value()) || !time) return;
  spdlog::warn(
      "the wall clock differs by {:.1f} s from the store's clock and from that of the earlier "
      "commits, which commits and now() follow instead; synchronize the clocks",
      absl::ToDoubleSeconds(absl::Now() - *time));
}

/// Makes the protocol's state visible to other threads.
void ReplicationNode::publish_state() {
  const StalenessTracker& tracker = node_->get_staleness_tracker();
  // The end of a backup's log can be arbitrarily far behind its database.
  if (!services_.backup_confirmations) staleness_clock_.publish_confirmation(tracker);
  knows_other_candidate_ = tracker.get_candidate_count() > 1;
  const ProtocolNode::Term* term = node_->get_term();
  const Epoch epoch = term != nullptr ? term->pipeline.get_epoch() : Epoch();
  const std::scoped_lock lock(mutex_);
  if (epoch != last_transaction_.epoch) {
    FENCELINE_ASSERT(term == nullptr || epoch > last_transaction_.epoch);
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
  if (node_->is_caught_up() && !awaits_backup_confirmation_) caught_up_.set();
}

Task<> ReplicationNode::run_ticks() {
  static auto& quota_gauge = get_gauge("fenceline_store_quota", "Store reads per second granted");
  Status logged_status;
  bool is_refusal_logged = false;
  while (true) {
    services_.admission.record_statements(take_statement_counts());
    if (ProtocolNode::Term* term = node_->get_term()) send_heartbeats(*term);
    send_report();
    quota_gauge.Set(services_.admission.get_total_rate(Clock::now()));
    log_staleness();
    if (!std::exchange(is_refusal_logged, node_->is_takeover_refused()) && is_refusal_logged) {
      spdlog::error(
          "not taking over: the holder of the expired lease has another --store or --endpoint, and "
          "did not record a stop. If both name the same store, start this server with "
          "--store-relation=same. If this store is a copy, run `fenceline reincarnate`, or start "
          "this server with --store-relation=copy");
    }
    services_.catalog.release_replaced_versions();
    if (const Status& status = node_->get_read_status();
        status.has_value() != logged_status.has_value()) {
      if (!status) spdlog::warn("cannot read the log: {}", status.error().message);
      logged_status = status;
    }
    if (node_->get_term() != nullptr) store_backup_time(publisher_, *node_->get_lease());
    {
      const std::scoped_lock lock(mutex_);
      replicas_ = publisher_.get_replicas();
      if (node_->get_term() != nullptr) {
        sql_addresses_ = {options_.sql_address};
        for (const ReplicaStatus& replica : replicas_)
          sql_addresses_.push_back(replica.sql_address);
        publisher_.set_sql_addresses(sql_addresses_);
      }
      backup_time_ = node_->get_term() != nullptr ? publisher_.get_backup_time() : std::nullopt;
    }
    co_await sleep_for(kTickInterval);
  }
}

/// Garbage never becomes live again, except in a restore, which a valid lease excludes.
Task<> ReplicationNode::repeat_deletions() {
  for (std::uint64_t next_ordinal = 0;; co_await sleep_for(kTickInterval)) {
    const GarbageQueue& garbage = node_->get_log().get_state().garbage;
    const std::uint64_t first_ordinal = std::exchange(next_ordinal, garbage.get_end_ordinal());
    if (get_role() != ServerRole::kPrimary) continue;
    services_.unanswered_uploads->record_deletion(list_swept_prefixes(garbage, first_ordinal),
                                                  Clock::now());
    DeleteEffect deletion{services_.unanswered_uploads->take_due_keys(Clock::now())};
    std::erase_if(deletion.keys, [](const std::string& key) { return !parse_object_key(key); });
    if (deletion.keys.empty()) continue;
    const Effect effect = std::move(deletion);
    const EffectResult result = co_await perform_effect(effect, services_.reader, services_.writer,
                                                        options_.protocol.lease_period);
    if (!result) log_failure(effect, result.error());
  }
}

Task<> ReplicationNode::follow_backup_confirmations(IncarnationId incarnation) {
  const Duration interval =
      options_.protocol.has_staleness_limit()
          ? std::min(options_.protocol.max_staleness / 16, kMaxBackupPollInterval)
          : kMaxBackupPollInterval;
  while (!node_->is_caught_up()) co_await sleep_for(10ms);
  for (std::optional<BackupConfirmation> pending;; co_await sleep_for(interval)) {
    const auto found = co_await services_.backup_confirmations->find_new_confirmation(incarnation);
    if (found && *found) pending = *found;
    if (pending && node_->get_log().get_state().next_slot < pending->next_slot)
      std::ignore = co_await fetch_latest_lsn(make_deadline(kMaxConfirmationInterval));
    apply_event([&] {
      awaits_backup_confirmation_ = false;
      if (!pending || node_->get_log().get_state().next_slot < pending->next_slot) return;
      staleness_clock_.publish_confirmation_time(pending->time);
      pending.reset();
    });
  }
}

void ReplicationNode::log_staleness() {
  const bool has_searched_backup = services_.backup_confirmations && !awaits_backup_confirmation_;
  if (!staleness_clock_.is_confirmed() && !has_searched_backup) return;
  const Status status = check_staleness();
  if (std::exchange(is_logged_as_stale_, !status) == !status) return;
  if (!status) return spdlog::warn("refusing queries: {}", status.error().message);
  spdlog::info("answering queries again: lsn={}", node_->get_log().get_state().lsn);
}

void ReplicationNode::send_heartbeats(ProtocolNode::Term& term) {
  Lsn oldest_pinned_lsn = services_.catalog.get_oldest_pinned_lsn();
  std::vector<std::string> standbys;
  for (const ReplicaStatus& replica : publisher_.get_replicas()) {
    oldest_pinned_lsn = std::min(oldest_pinned_lsn, replica.oldest_pinned_lsn);
    if (replica.role == ServerRole::kStandby) standbys.push_back(replica.peer_address);
  }
  node_->get_staleness_tracker().set_standbys(std::move(standbys));
  term.collector.set_oldest_pinned_lsn(oldest_pinned_lsn);
  term.collector.set_held_ordinal(publisher_.get_held_ordinal());
  const StoreUsage usage = services_.admission.measure_usage(Clock::now());
  if (get_role() != ServerRole::kPrimary) return;
  const StoreQuota quota = publisher_.send_heartbeats(
      node_->get_log().get_state().next_slot, quota_divider_, usage, excludes_refill_pause());
  services_.admission.set_quota(quota, Clock::now());
}

ChannelHandlers ReplicationNode::accept_follower(const std::shared_ptr<Channel>& channel) {
  const auto on_message = [this, channel](std::string_view bytes) {
    proto::FollowerReport report;
    if (!report.ParseFromString(bytes)) return channel->close();
    post_event([this, channel, report] {
      StalenessTracker& tracker = node_->get_staleness_tracker();
      // Only a lease holder sends member lists, but this standby can take over from any server.
      if (report.is_candidate()) tracker.add_candidate(report.peer_address(), report.writer_id());
      if (report.is_candidate() && report.is_departing())
        tracker.record_stop(report.peer_address(), report.writer_id());
      node_->get_term() != nullptr ? publisher_.handle_report(channel, report) : channel->close();
    });
  };
  return {on_message, [this, channel] {
            post_event([this, channel] { publisher_.remove_follower(channel); });
          }};
}

void ReplicationNode::publish_objects(const std::vector<StoredObject>& objects,
                                      const std::vector<TableChange>& changes) {
  if (options_.withholds_objects) return;
  publisher_.publish_objects(
      node_->get_log().get_state().next_slot,
      encode_streamed_objects(objects, changes, services_.cache.get_memory()));
}

void ReplicationNode::publish_slot(const SharedBytes& slot) {
  publisher_.publish_slot(node_->get_log().get_state().next_slot - 1, slot);
}

void ReplicationNode::publish_unconfirmed_slot(const SharedBytes& slot) {
  publisher_.publish_unconfirmed_slot(node_->get_log().get_state().next_slot, slot);
}

void ReplicationNode::publish_confirmation(Checksum slot_checksum) {
  publisher_.publish_confirmation(node_->get_log().get_state().next_slot - 1, slot_checksum);
}

Task<> ReplicationNode::announce_object(ObjectReference object, bool is_rewrite) {
  if (!publisher_.queue_announcement(object, is_rewrite)) co_return;
  co_await sleep_for(kAnnouncementDelay);
  publisher_.send_announcements();
}

void ReplicationNode::follow_primary(const std::string& address) {
  if (address.empty()) {
    subscriber_->close_stream();
  } else if (!subscriber_->open_stream(address)) {
    return;
  }
  send_report();
  const std::scoped_lock lock(mutex_);
  primary_address_ = address;
}

/// A probe or a report makes a candidate known, so it must announce its stop.
void ReplicationNode::record_contact() {
  if (!options_.protocol.is_candidate) return;
  last_probe_time_ = Clock::now();
  if (first_contact_time_.load() == TimePoint()) first_contact_time_ = Clock::now();
}

void ReplicationNode::send_probe(const std::string& address, const proto::PositionProbe& probe) {
  record_contact();
  probe_transport_->send_probe(address, probe);
}

proto::PositionAnswer ReplicationNode::answer_probe(const proto::PositionProbe& probe) {
  last_probe_time_ = Clock::now();
  proto::PositionAnswer answer;
  apply_event([&] {
    StalenessTracker& tracker = node_->get_staleness_tracker();
    if (probe.has_candidate())
      tracker.add_candidate(probe.candidate().peer_address(), probe.candidate().writer_id());
    answer = tracker.answer_probe(probe);
  });
  answer.set_excludes_refill_pause(excludes_refill_pause());
  return answer;
}

bool ReplicationNode::excludes_refill_pause() const {
  return !has_reached_predecessor_ && !services_.cache.get_pool().get_plan()->is_refill_paused;
}

void ReplicationNode::handle_answer(const std::string& address,
                                    const proto::PositionAnswer& answer) {
  if (!answer.excludes_refill_pause() && (answer.state() == proto::PositionAnswer::LEASE_HOLDER ||
                                          answer.state() == proto::PositionAnswer::DEPARTING))
    has_reached_predecessor_ = true;
  apply_event([&] { node_->handle_answer(address, answer); });
}

void ReplicationNode::send_report() {
  const Lsn oldest_pinned_lsn = services_.catalog.get_oldest_pinned_lsn();
  if (!subscriber_->has_stream()) return;
  record_contact();
  proto::FollowerReport report;
  report.set_name(options_.name);
  report.set_zone(options_.zone);
  report.set_sql_address(options_.sql_address);
  report.set_staleness_ms(static_cast<std::uint64_t>(std::max(get_staleness(), Duration()) / 1ms));
  report.set_peer_address(options_.protocol.peer_address);
  report.set_is_candidate(options_.protocol.is_candidate);
  report.set_writer_id(options_.protocol.writer_id);
  report.set_is_departing(node_->get_staleness_tracker().is_departing());
  report.set_can_stage(options_.can_stage);
  if (services_.get_copied_lsn) report.set_copied_lsn(services_.get_copied_lsn().value);
  report.set_next_slot(node_->get_log().get_state().next_slot);
  report.set_replay_lsn(node_->get_log().get_state().lsn.value);
  report.set_oldest_pinned_lsn(oldest_pinned_lsn.value);
  encode_usage(services_.admission.measure_usage(Clock::now()), report);
  subscriber_->send_report(report);
}

void ReplicationNode::handle_stream_message(const proto::StreamMessage& message) {
  for (const proto::Announcement& encoded : message.announcements()) {
    const Result<Announcement> announcement = decode_announcement(encoded);
    if (announcement && services_.on_announcement) services_.on_announcement(*announcement);
  }
  apply_event([&] {
    if (message.has_heartbeat()) handle_heartbeat(message.heartbeat());
    if (message.has_unconfirmed_slot()) handle_unconfirmed_slot(message.unconfirmed_slot());
    if (message.has_confirmed_slot_checksum())
      node_->get_stream_verifier().confirm_slot(Checksum{message.confirmed_slot_checksum()});
    if (!message.slot().empty())
      node_->get_stream_verifier().add_durable_slot(SharedBytes(message.slot()));
  });
}

void ReplicationNode::handle_unconfirmed_slot(const proto::UnconfirmedSlot& slot) {
  if (slot.size() > kMaxUnconfirmedSlotSize) return;
  if (auto bytes = decompress_bytes(slot.compressed_content(), slot.size()))
    node_->get_stream_verifier().add_unconfirmed_slot(SharedBytes(*std::move(bytes)));
}

void ReplicationNode::detect_cut_off(const SharedBytes& lease_bytes) {
  if (services_.admission.has_grant(Clock::now())) return;
  const Result<proto::Lease> lease = decode_log_object<proto::Lease>(lease_bytes);
  if (!lease || lease->holder_id() == options_.protocol.writer_id ||
      !cut_off_detector_.record_lease(Epoch{lease->epoch()}, lease->renewal_count(),
                                      lease->is_released())) {
    return;
  }
  services_.admission.record_cut_off(make_deadline(2 * options_.protocol.lease_period),
                                     Clock::now());
}

void ReplicationNode::handle_heartbeat(const proto::Heartbeat& heartbeat) {
  if (!heartbeat.excludes_refill_pause()) has_reached_predecessor_ = true;
  // A heartbeat that was queued before the takeover must not restore the members of the pool.
  if (const auto* term = node_->get_term(); term != nullptr && !term->pipeline.is_superseded())
    return;
  node_->handle_heartbeat(heartbeat.next_slot(), heartbeat.server_count());
  services_.admission.set_quota(decode_quota(heartbeat), Clock::now());
  cut_off_detector_.record_heartbeat(node_->get_log().get_state().get_epoch());
  if (services_.on_copied_lsn) services_.on_copied_lsn(Lsn{heartbeat.copied_lsn()});
  if (!heartbeat.sql_addresses().empty()) {
    const std::scoped_lock lock(mutex_);
    sql_addresses_.assign(heartbeat.sql_addresses().begin(), heartbeat.sql_addresses().end());
  }
  if (!heartbeat.has_membership()) return;
  std::vector<PoolMember> members;
  const proto::Membership& membership = heartbeat.membership();
  for (const auto& [text, zone] :
       std::views::zip(membership.replica_addresses(), membership.replica_zones())) {
    if (const auto address = parse_network_address(text)) members.emplace_back(*address, zone);
  }
  services_.set_cache_members(members);
}

void ReplicationNode::handle_slot(const LogState& state, std::span<const Commit> commits) {
  static auto& replay_lsn = get_gauge("fenceline_replay_lsn", "The last commit that is visible");
  if (services_.on_slot) services_.on_slot(state, commits);
  services_.catalog.set_history(state.history);
  for (const Commit& commit : commits) services_.catalog.apply_commit(commit.lsn, commit.changes);
  FENCELINE_ASSERT(services_.catalog.get_snapshot()->get_lsn() == state.lsn);
  replay_lsn.Set(static_cast<double>(state.lsn.value));
  publish_garbage_metrics(state.garbage);
  std::vector<PendingChange> pending_changes;
  for (const auto& [sequence, intent] : state.pending_intents) {
    PendingChange& pending =
        pending_changes.emplace_back(TransactionId{state.get_epoch(), sequence});
    pending.time = intent.time();
    for (const proto::TableChange& change : intent.changes()) {
      if (const auto decoded = decode_change(change)) pending.changes.push_back(*decoded);
    }
  }
  const std::scoped_lock lock(mutex_);
  pending_changes_ = std::move(pending_changes);
}

void ReplicationNode::handle_reset(const LogState& state) {
  FENCELINE_ASSERT(services_.catalog.get_snapshot()->get_lsn() <= state.lsn);
  std::vector<TableChange> tables;
  for (const auto& [id, entry] : state.tables) tables.push_back({id, {}, entry});
  // As in `handle_slot`, the observer runs before the catalog changes.
  if (services_.on_slot) services_.on_slot(state, {});
  services_.catalog.set_history(state.history);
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

Task<> ReplicationNode::wait_for_last_probes() const {
  const TimePoint now = Clock::now();
  if (now >= last_probe_time_.load() + kMaxConfirmationInterval) co_return;
  // The others take as long to learn of a new candidate from the primary.
  const TimePoint discovery_time = first_contact_time_.load() + kDepartureDelay;
  co_await sleep_for(std::max(now, discovery_time) + kDepartureDelay - now);
}

Task<bool> ReplicationNode::expire_commits() {
  const AsyncValue<bool> has_commits;
  post_event([this, has_commits] { has_commits.set(node_->expire_commits()); });
  co_return co_await has_commits.wait();
}

void ReplicationNode::accept_store() {
  post_event([this] { node_->accept_store(); });
}

void ReplicationNode::withdraw_candidacy() {
  post_event([this] { node_->withdraw_candidacy(); });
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
  const auto announce = [this](const ObjectReference& object, bool is_rewrite) {
    spawn_task(get_executor(), announce_object(object, is_rewrite));
  };
  return std::shared_ptr<TransactionTicket>(
      new TransactionTicket{.id = id, .announce_object = announce},
      [this](TransactionTicket* ticket) {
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

Status ReplicationNode::check_staleness() const {
  const ProtocolOptions& protocol = options_.protocol;
  if (!protocol.has_staleness_limit()) return {};
  const bool is_confirmed = staleness_clock_.is_confirmed();
  const Duration staleness = get_staleness();
  if (is_confirmed && staleness <= protocol.max_staleness) return {};
  if (services_.backup_confirmations) {
    return make_error(ErrorCode::kSerializationFailure,
                      "{} serves a backup that may lack commits of its source: staleness_ms={}, "
                      "max_staleness_ms={}; run `fenceline backup --follow`, or serve a stopped "
                      "backup with --max-staleness=0",
                      options_.name, is_confirmed ? std::to_string(staleness / 1ms) : "unknown",
                      protocol.max_staleness / 1ms);
  }
  return make_error(ErrorCode::kSerializationFailure,
                    "{} has not confirmed its log position with the store or the candidates: "
                    "staleness_ms={}, max_staleness_ms={}; retry on another server",
                    options_.name, staleness / 1ms, protocol.max_staleness / 1ms);
}

Task<Status> ReplicationNode::wait_for_confirmation() const {
  const Deadline deadline = staleness_clock_.get_publication_time() + kMaxConfirmationInterval;
  while (!check_staleness() && Clock::now() < deadline) co_await sleep_for(10ms);
  co_return check_staleness();
}

Task<> ReplicationNode::run_log_pass() {
  if (last_log_pass_) co_await last_log_pass_->wait_until(kNoDeadline);
  while (!services_.admission.admit_log_pass(Clock::now()))
    co_await sleep_for(AdmissionController::kPacedRetryInterval);
  post_event([this] {
    const AsyncValue<bool> has_ended = last_log_pass_.emplace();
    node_->get_log().read_to_end(
        [this, has_ended, results = std::exchange(latest_lsn_results_, {})](const Status& status) {
          for (const AsyncValue<Result<Lsn>>& result : results)
            result.set(status.transform([this] { return node_->get_log().get_state().lsn; }));
          has_ended.set(true);
        });
  });
}

Task<Result<Lsn>> ReplicationNode::fetch_latest_lsn(Deadline deadline) {
  // Reading the store depends on no clock and on no primary, so the primary does it too.
  const AsyncValue<Result<Lsn>> result;
  asio::post(get_executor(), [this, result] {
    latest_lsn_results_.push_back(result);
    if (latest_lsn_results_.size() == 1) spawn_task(get_executor(), run_log_pass());
  });
  const std::optional<Result<Lsn>> lsn = co_await result.wait_until(deadline);
  if (lsn && *lsn) co_return **lsn;
  co_return make_error(ErrorCode::kSerializationFailure,
                       "cannot find the end of the log: {}; retry the statement",
                       lsn ? lsn->error().message : "timeout");
}

Task<LogState> ReplicationNode::fetch_log_state() {
  const AsyncValue<LogState> result;
  post_event([this, result] { result.set(node_->get_log().get_state()); });
  co_return co_await result.wait();
}

Task<Status> ReplicationNode::confirm_unknown_outcomes() {
  const AsyncValue<bool> result;
  post_event([this, result] {
    node_->confirm_unknown_outcomes([result](bool is_recorded) { result.set(is_recorded); });
  });
  const bool is_recorded = co_await result.wait();
  if (is_recorded) co_return Status();
  co_return make_error(
      ErrorCode::kSerializationFailure,
      "`lease` does not record an earlier commit after timeout_ms={}; retry the transaction",
      options_.protocol.commit_timeout / 1ms);
}

std::vector<ReplicaStatus> ReplicationNode::get_replicas() const {
  const std::scoped_lock lock(mutex_);
  return replicas_;
}

std::optional<Duration> ReplicationNode::get_backup_lag() const {
  const std::scoped_lock lock(mutex_);
  return backup_time_.transform([](TimePoint time) { return Clock::now() - time; });
}

std::vector<std::string> ReplicationNode::get_sql_addresses() const {
  const std::scoped_lock lock(mutex_);
  return sql_addresses_;
}

std::string ReplicationNode::get_primary_address() const {
  const std::scoped_lock lock(mutex_);
  return primary_address_;
}

std::vector<PendingChange> ReplicationNode::get_pending_changes() const {
  const std::scoped_lock lock(mutex_);
  return pending_changes_;
}

}  // namespace fenceline
