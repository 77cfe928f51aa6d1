#include "simulator/server.h"

#include <algorithm>
#include <ranges>

namespace fenceline::simulator {
namespace {

constexpr Duration kTickInterval = 200ms;
constexpr Duration kMaxComputeDuration = 50ms;

void apply_changes(std::span<const TableChange> changes, CatalogSnapshot& snapshot) {
  for (const TableChange& change : changes) {
    snapshot.entries.erase(change.id);
    if (change.new_entry) snapshot.entries.emplace(change.id, *change.new_entry);
  }
}

EffectQueue& set_time(EffectQueue& queue, TimePoint now) {
  queue.set_time(now);
  return queue;
}

}  // namespace

Server::Process::Process(Server& server, const ProtocolOptions& options, TimePoint start_time)
    : node(set_time(queue, start_time), options, kIncarnation, server) {}

Server::Server(Environment& environment, Store& store, const ServerBehavior& behavior,
               const std::vector<std::unique_ptr<Server>>& servers)
    : environment_(environment),
      store_(store),
      behavior_(behavior),
      servers_(servers),
      index_(servers.size()),
      is_candidate_(index_ < environment.scenario.candidate_count),
      name_(fmt::format("{}-{}", is_candidate_ ? "candidate" : "replica", index_)),
      clock_rate_(1 + kMaxClockDrift * (2 * environment.scheduler.draw_fraction() - 1)) {
  environment.scheduler.schedule_action(environment.scheduler.draw_duration(100ms),
                                        [this] { start_process(); });
}

TimePoint Server::get_local_time() const {
  return clock_origin_ + Scheduler::scale_duration(get_true_time(), clock_rate_);
}

void Server::start_process() {
  environment_.trace_event("{} starts", name_);
  ++generation_;
  pause_end_ = {};
  clock_origin_ = TimePoint(environment_.scheduler.draw_duration(1h));
  ProtocolOptions options = environment_.scenario.protocol;
  options.peer_address = get_address();
  options.writer_id = get_writer_id();
  options.is_candidate = is_candidate_;
  if (const std::optional<StoreAlias> alias = environment_.scenario.store_alias) {
    options.store_relation = StoreRelation::kSame;
    options.store_location_hash = 1 + (index_ % 2);
    options.store_path_hash = alias == StoreAlias::kPath ? options.store_location_hash : 1;
  }
  process_ = std::make_unique<Process>(*this, options, get_local_time());
  apply_event([this] { run_tick(); });
}

void Server::post_event(Duration delay, Event event) {
  environment_.scheduler.schedule_action(
      delay, [this, generation = generation_, event = std::move(event)] mutable {
        if (!process_ || generation != generation_) return;
        if (!is_paused()) return apply_event(std::move(event));
        // After a pause, the events that are due run in any order.
        post_event(pause_end_ - get_true_time() + environment_.scheduler.draw_duration(5ms),
                   std::move(event));
      });
}

void Server::apply_event(Event event) {
  process_->queue.set_time(get_local_time());
  event();
  if (const auto& reason = process_->queue.get_stop_reason()) {
    environment_.trace_event("{} exits: {}", name_, *reason);
    environment_.checker.expect(environment_.checker.is_history_discarded(),
                                Promise::kSingleHistory, "{} exits on an intact bucket: {}", name_,
                                *reason);
    if (environment_.faults.non_atomic_slot_rate + environment_.faults.non_atomic_checkpoint_rate >
        0) {
      environment_.count_event("exits");
      environment_.scheduler.schedule_action(environment_.draw_fault_duration(),
                                             [this] { start_process(); });
    }
    return stop_process();
  }
  process_->node.finish_event();
  check_promises();
  for (auto& [id, effect] : process_->queue.take_effects()) perform_effect(id, std::move(effect));
  if (std::exchange(is_step_, false)) inject_step_faults();
}

void Server::perform_effect(EffectId id, Effect effect) {
  behavior_.intercept_effect(effect, get_node().get_log().get_state());
  const auto complete = [this, id, key = std::string(get_key(effect))](EffectResult result) {
    behavior_.intercept_result(key, result);
    process_->queue.complete_effect(id, result);
  };
  if (const auto* timer = std::get_if<TimerEffect>(&effect)) {
    return post_event(Scheduler::scale_duration(timer->delay, 1 / clock_rate_),
                      [complete] { complete({}); });
  }
  if (const auto* computation = std::get_if<ComputeEffect>(&effect)) {
    return post_event(environment_.scheduler.draw_duration(kMaxComputeDuration),
                      [complete, work = computation->work] {
                        work();
                        complete({});
                      });
  }
  if (std::holds_alternative<WriteEffect>(effect) && get_key(effect).starts_with(kSlotPrefix) &&
      environment_.scheduler.draw_chance(environment_.faults.slot_pause_rate)) {
    inject_pause();
    return post_event({}, [=, this] { send_request(effect, complete); });
  }
  send_request(std::move(effect), complete);
}

void Server::send_request(Effect effect,
                          std::move_only_function<void(const EffectResult&)> continuation) {
  environment_.checker.expect(is_candidate_ || std::holds_alternative<ReadEffect>(effect),
                              Promise::kReadOnlyReplicas, "{} does more than read", name_);
  is_step_ = true;
  const Duration slot_outage_end = std::holds_alternative<WriteEffect>(effect)
                                       ? std::max(slot_isolation_end, slot_rejection_end)
                                       : slot_isolation_end;
  const bool is_isolated =
      get_true_time() < store_isolation_end ||
      (get_true_time() < slot_outage_end && get_key(effect).starts_with(kSlotPrefix));
  auto reply = [this, generation = generation_, continuation = std::move(continuation)](
                   Duration delay, EffectResult result) mutable {
    if (generation != generation_) return;
    post_event(delay,
               [this, continuation = std::move(continuation), result = std::move(result)] mutable {
                 is_step_ = true;
                 continuation(result);
               });
  };
  store_.send_request(name_, std::move(effect), !is_isolated, std::move(reply));
}

void Server::inject_step_faults() {
  Scheduler& scheduler = environment_.scheduler;
  Faults& faults = environment_.faults;
  const bool is_crash_step =
      get_node().get_term() != nullptr && faults.crash_step && (*faults.crash_step)-- == 0;
  if (is_crash_step || scheduler.draw_chance(faults.crash_rate)) {
    environment_.trace_event("{} crashes", name_);
    environment_.count_event("crashes");
    stop_process();
    if (scheduler.draw_chance(0.3)) cache.clear();
    return scheduler.schedule_action(environment_.draw_fault_duration(),
                                     [this] { start_process(); });
  }
  if (scheduler.draw_chance(faults.pause_rate + (is_candidate_ ? 0 : faults.replica_pause_rate)))
    inject_pause();
  if (scheduler.draw_chance(faults.clock_jump_rate)) {
    environment_.count_event("clock_jumps");
    clock_origin_ += environment_.draw_fault_duration();
  }
}

void Server::inject_pause() {
  if (!is_paused()) pause_process(environment_.draw_fault_duration());
}

void Server::pause_process(Duration duration) {
  environment_.trace_event("{} pauses for {} ms", name_, duration / 1ms);
  environment_.count_event("pauses");
  pause_end_ = get_true_time() + duration;
  // The monotonic clock of a suspended machine stops.
  if (!environment_.scenario.has_accurate_clocks()) {
    clock_origin_ -= Scheduler::scale_duration(duration, clock_rate_);
  }
}

bool Server::is_primary() const { return get_local_time() < process_->node.get_primary_expiry(); }

bool Server::is_stale() {
  return get_node().get_staleness_tracker().get_staleness() >
         environment_.scenario.protocol.max_staleness;
}

CommitPipeline* Server::find_pipeline(Epoch epoch) {
  ProtocolNode::Term* term = get_node().get_term();
  return term != nullptr && term->pipeline.get_epoch() == epoch ? &term->pipeline : nullptr;
}

void Server::check_promises() {
  if (!get_node().is_caught_up()) return;
  Checker& checker = environment_.checker;
  const Lsn lsn = get_snapshot()->lsn;
  checker.expect(lsn >= served_lsn_, Promise::kFreshness, "{} moves from lsn={} back to lsn={}",
                 name_, served_lsn_, lsn);
  served_lsn_ = lsn;
  if (environment_.scenario.has_accurate_clocks()) check_staleness();
  if (is_primary() && environment_.scenario.has_accurate_clocks()) {
    checker.expect(lsn >= checker.get_acknowledged_lsn(), Promise::kFreshness,
                   "{} acts as the primary at lsn={}, but lsn={} is acknowledged", name_, lsn,
                   checker.get_acknowledged_lsn());
  }
}

void Server::check_staleness() {
  const StalenessTracker& tracker = get_node().get_staleness_tracker();
  const auto& confirmation = tracker.get_confirmation();
  if (!confirmation) return;
  if (std::exchange(process_->confirmation_time, confirmation->time) != confirmation->time) {
    process_->unknown_candidates.clear();
    if (confirmation->evidence == StalenessTracker::Evidence::kCandidatesWithoutStore) {
      environment_.count_event("confirmations_without_store");
      for (const auto& server : servers_) {
        if (server->is_candidate_ && !tracker.knows_candidate(server->get_address()))
          process_->unknown_candidates.insert(server->get_address());
      }
    }
  }
  environment_.staleness_checker.check_staleness(
      name_, get_snapshot()->lsn, tracker.get_staleness(), process_->unknown_candidates);
}

void Server::handle_slot(const LogState& state, std::span<const Commit> commits) {
  CatalogSnapshot snapshot{get_snapshot()->lsn, get_snapshot()->entries};
  for (const Commit& commit : commits) {
    snapshot.lsn = commit.lsn;
    apply_changes(commit.changes, snapshot);
  }
  install_snapshot(state, std::move(snapshot));
}

void Server::handle_reset(const LogState& state) {
  environment_.count_event("checkpoint_loads");
  install_snapshot(state, {state.lsn, state.tables});
}

void Server::install_snapshot(const LogState& state, CatalogSnapshot snapshot) {
  apply_changes(behavior_.get_early_changes(state), snapshot);
  for (const TableEntry& entry : snapshot.entries | std::views::values) {
    snapshot.versions[entry.name.name] = environment_.objects.get_object(entry.version);
  }
  environment_.checker.check_replay(state.next_slot, state.last_checksum, snapshot.lsn,
                                    snapshot.versions);
  process_->snapshot = std::make_shared<CatalogSnapshot>(std::move(snapshot));
}

std::shared_ptr<const CatalogSnapshot> Server::pin_snapshot() {
  process_->pinned_snapshots.push_back(get_snapshot());
  return get_snapshot();
}

Lsn Server::get_oldest_pinned_lsn() {
  auto& pinned = process_->pinned_snapshots;
  std::erase_if(pinned, [](const auto& snapshot) { return snapshot.expired(); });
  return (pinned.empty() ? get_snapshot() : pinned.front().lock())->lsn;
}

/// Messages are lost and reordered singly, which includes everything that TCP does.
bool Server::send_message(Server& receiver, Event on_receipt) {
  Scheduler& scheduler = environment_.scheduler;
  if (get_true_time() < std::max(send_isolation_end, receiver.receive_isolation_end) ||
      scheduler.draw_chance(environment_.faults.message_loss_rate)) {
    return false;
  }
  receiver.post_event(scheduler.draw_duration(environment_.scenario.max_stream_latency),
                      std::move(on_receipt));
  return true;
}

void Server::visit_followers(const std::function<void(Server&)>& visit) {
  for (const auto& [index, generation] : process_->followers) {
    Server& follower = *servers_[index];
    if (follower.is_running() && follower.generation_ == generation &&
        follower.process_->primary_address == get_address()) {
      visit(follower);
    }
  }
}

/// Closes the stream from any other address. Messages that are already in flight still arrive.
void Server::follow_primary(const std::string& address) {
  if (address.empty() && !process_->primary_address.empty())
    environment_.count_event("closed_streams");
  process_->primary_address = address;
  if (address.empty()) return;
  Server& primary = *servers_.at(std::stoul(address));
  send_message(primary, [&primary, index = index_, generation = generation_] {
    if (primary.get_node().get_term() != nullptr) primary.process_->followers[index] = generation;
  });
}

void Server::send_probe(const std::string& address, const proto::PositionProbe& probe) {
  Server& candidate = *servers_.at(std::stoul(address));
  // An answer returns on the connection of its probe, so it reaches no later process.
  const bool is_sent = send_message(candidate, [=, this, &candidate, generation = generation_] {
    if (generation != generation_) return;
    candidate.send_message(
        *this, std::bind_front(&Server::receive_answer, this, address,
                               candidate.get_node().get_staleness_tracker().answer_probe(probe)));
  });
  if (is_sent || !behavior_.ignores_silent_candidates()) return;
  proto::PositionAnswer answer;
  answer.set_send_time(probe.send_time());
  answer.set_state(proto::PositionAnswer::WITHOUT_STORE);
  post_event({}, std::bind_front(&Server::receive_answer, this, address, answer));
}

void Server::receive_answer(const std::string& address, proto::PositionAnswer answer) {
  behavior_.intercept_answer(answer, get_local_time());
  get_node().handle_answer(address, answer);
}

void Server::publish_objects(const std::vector<StoredObject>& objects,
                             const std::vector<TableChange>& /*changes*/) {
  if (environment_.scenario.withholds_objects) return;
  std::vector<const ModelObject*> streamed;
  streamed.reserve(objects.size());
  for (const StoredObject& object : objects)
    streamed.push_back(environment_.objects.get_object(object.reference));
  visit_followers([&](Server& follower) {
    send_message(follower, [&follower, streamed] {
      for (const ModelObject* object : streamed) follower.cache[object->key] = object;
    });
  });
}

void Server::publish_slot(const SharedBytes& slot) {
  visit_followers([&](Server& follower) {
    send_message(follower, [&follower, slot] {
      follower.get_node().get_stream_verifier().add_durable_slot(slot);
    });
  });
}

void Server::publish_unconfirmed_slot(const SharedBytes& slot) {
  visit_followers([&](Server& follower) {
    send_message(follower, [&follower, slot] {
      StreamVerifier& verifier = follower.get_node().get_stream_verifier();
      if (follower.behavior_.waits_for_confirmation()) return verifier.add_unconfirmed_slot(slot);
      verifier.add_durable_slot(slot);
    });
  });
}

void Server::publish_confirmation(Checksum slot_checksum) {
  visit_followers([&](Server& follower) {
    send_message(follower, [&follower, slot_checksum] {
      follower.get_node().get_stream_verifier().confirm_slot(slot_checksum);
    });
  });
}

void Server::run_tick() {
  if (!is_candidate_) return;
  post_event(kTickInterval, [this] { run_tick(); });
  ProtocolNode::Term* term = get_node().get_term();
  if (term == nullptr) return process_->followers.clear();
  Lsn oldest_pinned_lsn = get_oldest_pinned_lsn();
  std::vector<std::string> standbys;
  visit_followers([&](Server& follower) {
    if (follower.is_candidate_) {
      standbys.push_back(follower.get_address());
      get_node().get_staleness_tracker().add_candidate(standbys.back(), follower.get_writer_id());
    }
    oldest_pinned_lsn = std::min(oldest_pinned_lsn, follower.get_oldest_pinned_lsn());
    if (!is_primary()) return;
    send_message(follower, [&follower, next_slot = get_node().get_log().get_state().next_slot] {
      follower.get_node().handle_heartbeat(next_slot, follower.servers_.size());
    });
  });
  get_node().get_staleness_tracker().set_standbys(std::move(standbys));
  term->collector.set_oldest_pinned_lsn(oldest_pinned_lsn);
}

}  // namespace fenceline::simulator
