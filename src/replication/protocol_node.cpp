#include "replication/protocol_node.h"

#include <algorithm>

#include "common/assertion.h"
#include "log/log_audit.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A poll takes five requests, so servers without a stream send at most 150 requests/s in all.
constexpr Duration kPollIntervalPerServer = 34ms;
/// Each slot that a poll finds postpones the next read of the log, which adds at most 500
/// requests/s.
constexpr Duration kSlotReadIntervalPerServer = 2ms;
constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kHeartbeatTimeout = 500ms;
constexpr Duration kTakeoverTimeout = 5s;
/// A server that has never had a heartbeat does not know the size of its cluster. It assumes one
/// more server with each poll, up to this number.
constexpr std::size_t kMaxAssumedServerCount = 100;

}  // namespace

ProtocolNode::Term::Term(ProtocolNode& node)
    : pipeline(node.queue_, node.options_, node.log_, *node.lease_, node.observer_),
      checkpointer(node.queue_, node.options_, node.log_, *node.lease_, pipeline),
      collector(node.queue_, node.options_, node.log_, checkpointer, pipeline) {}

ProtocolNode::ProtocolNode(EffectQueue& queue, ProtocolOptions options, IncarnationId incarnation,
                           ProtocolObserver& observer)
    : queue_(queue),
      effects_(queue),
      options_(std::move(options)),
      observer_(observer),
      log_(queue, incarnation, *this),
      stream_verifier_(queue, options_, log_),
      staleness_tracker_(queue, options_, log_, observer, [this] { return get_primary_expiry(); }) {
  if (options_.is_candidate) queue.set_listing_delay(options_.listing_delay);
  log_.allow_snapshot_repair(options_.writer_id);
  poll_store();
}

TimePoint ProtocolNode::get_primary_expiry() const {
  return term_ && !is_stepping_down_ ? term_->pipeline.get_expiry() : TimePoint();
}

bool ProtocolNode::is_slot_write_overdue() const {
  const auto write_time = term_ ? term_->pipeline.get_write_time() : takeover_write_time_;
  return write_time && effects_.get_time() >= *write_time + options_.get_write_timeout();
}

void ProtocolNode::handle_slot(const LogState& state, std::span<const Commit> commits) {
  observer_.handle_slot(state, commits);
}

/// A contested slot that this server applied can differ from the one that became final.
void ProtocolNode::handle_reset(const LogState& state) {
  if (state.find_epoch_before(checked_position_.next_slot) == checked_position_.epoch)
    return observer_.handle_reset(state);
  effects_.stop_protocol("`checkpoint` has a history without the {} that this server applied",
                         format_slot_key(checked_position_.next_slot - 1));
}

void ProtocolNode::check_invariants() {
  const LogState& state = log_.get_state();
  const LogPosition previous =
      std::exchange(checked_position_, {state.next_slot, state.lsn, state.get_epoch()});
  FENCELINE_ASSERT(state.next_slot >= previous.next_slot);
  FENCELINE_ASSERT(state.lsn >= previous.lsn && state.get_epoch() >= previous.epoch);
  FENCELINE_ASSERT(state.next_slot > previous.next_slot ||
                   (state.lsn == previous.lsn && state.get_epoch() == previous.epoch));
  FENCELINE_ASSERT(last_term_epoch_ <= state.get_epoch());
  FENCELINE_ASSERT(lease_ || (!term_ && !is_taking_over_));
  FENCELINE_ASSERT(is_taking_over_ || !takeover_write_time_);
  FENCELINE_ASSERT(term_ || !is_stepping_down_);
  if (!term_) return;
  FENCELINE_ASSERT(is_caught_up_ && !is_taking_over_);
  FENCELINE_ASSERT(term_->pipeline.get_epoch() == last_term_epoch_);
}

void ProtocolNode::finish_event() {
  check_invariants();
  staleness_tracker_.update_confirmation();
  if (!lease_) {
    if (has_withdrawn_) staleness_tracker_.announce_departure();
    return;
  }
  // The write continues, and either lands or meets the successor's TAKEOVER.
  if (lease_->get_epoch() && is_slot_write_overdue()) lease_->release_lease();
  if (term_) {
    term_->checkpointer.finalize_contested_slot();
    const CommitPipeline& pipeline = term_->pipeline;
    // A slot in flight is left to reach its outcome, so that its clients get a definite answer.
    if ((pipeline.is_superseded() && !pipeline.is_writing()) ||
        (is_stepping_down_ && pipeline.is_idle())) {
      if (lease_->get_epoch() == pipeline.get_epoch())
        lease_->release_lease(!pipeline.is_superseded() && !lease_->has_contested_slot());
      term_.reset();
      is_stepping_down_ = false;
    }
  }
  if (has_withdrawn_) {
    lease_->stop_acquiring();
    if (!term_) staleness_tracker_.announce_departure();
    if (!term_ && lease_->get_epoch()) lease_->release_lease();
  }
  lease_->notify_waiters();
  if (!term_ && !is_taking_over_ && lease_->get_epoch()) take_over(*lease_->get_epoch());
}

void ProtocolNode::take_over(Epoch epoch) {
  FENCELINE_ASSERT(!term_ && !is_taking_over_ && !takeover_write_time_);
  is_taking_over_ = true;
  stream_verifier_.record_own_lease();
  read_with_lookahead(effects_, log_, [=, this](const Status& status) {
    // A read that ends after a successor's fence can include the late write that replaced it. The
    // next slot is not contested for that successor, so this fence must not go there.
    if (!status || (lease_->get_epoch() == epoch && effects_.get_time() >= lease_->get_expiry())) {
      // A candidate that reaches the lease but not the log must not keep the others out.
      if (effects_.get_time() >= lease_->get_acquisition_time() + kTakeoverTimeout) {
        lease_->release_lease();
      }
      return effects_.start_timer(kMinPollInterval, [this] { is_taking_over_ = false; });
    }
    if (lease_->get_epoch() != epoch || log_.get_state().get_epoch() >= epoch) {
      if (lease_->get_epoch() == epoch) lease_->release_lease();
      is_taking_over_ = false;
      return;
    }
    const proto::LogSlot slot =
        log_.get_state().make_takeover_slot(epoch, options_.writer_id, options_.peer_address);
    const SharedBytes bytes = encode_log_object(slot);
    takeover_write_time_ = effects_.get_time();
    // Without a recorded slot, `read_truncation_bound` can wait for the listing delay.
    const auto extend_timeout = [this, write_time = effects_.get_time()] {
      if (lease_->get_previous_lease().next_slot() == 0)
        takeover_write_time_ = write_time + options_.listing_delay;
    };
    const auto handle_outcome = [=, this](SlotOutcome outcome) {
      takeover_write_time_.reset();
      is_taking_over_ = false;
      if (outcome != SlotOutcome::kWritten) return;
      log_.add_durable_slot(bytes);
      if (log_.get_state().get_epoch() != epoch) return;
      FENCELINE_ASSERT(!term_ && epoch > last_term_epoch_);
      last_term_epoch_ = epoch;
      // The fence is contested if an earlier holder can have a write of this slot in flight.
      const proto::Lease& previous = lease_->get_previous_lease();
      if (previous.holder_id() == 0 || previous.is_log_final())
        lease_->finalize_slots(slot.index() + 1);
      term_ = std::make_unique<Term>(*this);
      // The former primary may be waiting to acknowledge its last slot.
      lease_->record_unknown_outcomes();
      if (previous.is_holder_departing())
        staleness_tracker_.record_stop(previous.primary_address(), previous.holder_id());
    };
    write_slot(effects_, slot, bytes, TimePoint(), handle_outcome, extend_timeout);
  });
}

void ProtocolNode::confirm_unknown_outcomes(std::function<void(bool)> on_outcome) {
  FENCELINE_ASSERT(lease_.has_value());
  lease_->confirm_unknown_outcomes(std::move(on_outcome));
}

bool ProtocolNode::expire_commits() {
  const bool has_proposals = term_ && term_->pipeline.expire_proposals();
  const bool has_waiters = lease_ && lease_->expire_waiters();
  return has_proposals || has_waiters;
}

void ProtocolNode::handle_heartbeat(SlotIndex next_slot, std::size_t server_count) {
  server_count_ = server_count;
  stream_verifier_.set_read_interval(kSlotReadIntervalPerServer * static_cast<int>(server_count));
  // The stream is ordered, so a heartbeat that is ahead means missed slots. `poll_store` reads
  // them.
  if (next_slot <= log_.get_state().next_slot) heartbeat_time_ = effects_.get_time();
}

void ProtocolNode::handle_answer(const std::string& address, const proto::PositionAnswer& answer) {
  const Epoch epoch{answer.epoch()};
  if (is_caught_up_ && epoch > std::max(last_answer_epoch_, log_.get_state().get_epoch())) {
    last_answer_epoch_ = epoch;
    effects_.read_object(kLeaseKey, std::bind_front(&ProtocolNode::follow_lease_holder, this));
  }
  staleness_tracker_.handle_answer(address, answer);
}

void ProtocolNode::follow_lease_holder(const EffectResult& result) {
  if (!result) return;
  const Result<proto::Lease> lease = decode_log_object<proto::Lease>(result->bytes);
  if (!lease) return;
  log_.check_lease(*lease);
  // The successor would take this follower for a restart of its predecessor.
  if (lease_ && lease_->has_departed()) return;
  // The reply can be older than a takeover, or name an earlier process at this server's address.
  if (Epoch{lease->epoch()} < log_.get_state().get_epoch()) return;
  const bool may_follow = stream_verifier_.check_holder(*lease);
  if (!may_follow) {
    observer_.follow_primary("");
    // Otherwise the holder may commit to this bucket through an alias, so it is a known candidate.
    if (!stream_verifier_.is_store_shared()) return;
  }
  // A lease without a location has no running holder. One that is only released may have.
  if (lease->is_holder_departing() || lease->primary_address() == options_.peer_address ||
      (lease->store_location_hash() == 0 && !may_follow)) {
    return;
  }
  staleness_tracker_.add_candidate(lease->primary_address(), lease->holder_id());
  if (may_follow && !lease->is_released()) observer_.follow_primary(lease->primary_address());
}

void ProtocolNode::accept_store() {
  options_.is_store_accepted = true;
  watch_lease_if_eligible();
}

/// A candidate writes nothing before the audit and the check of the store have passed.
void ProtocolNode::watch_lease_if_eligible() {
  if (is_caught_up_ && options_.is_candidate && options_.is_store_accepted && !lease_)
    lease_.emplace(queue_, options_, log_, stream_verifier_);
}

void ProtocolNode::poll_store() {
  const auto wait_for_next_poll = [this] {
    effects_.start_timer(std::max<Duration>(kMinPollInterval, kPollIntervalPerServer *
                                                                  static_cast<int>(server_count_)),
                         [this] { poll_store(); });
  };
  const bool has_stream =
      heartbeat_time_ && effects_.get_time() < *heartbeat_time_ + kHeartbeatTimeout;
  if (is_caught_up_ && !staleness_tracker_.is_log_read_due() &&
      (has_stream || effects_.get_time() < get_primary_expiry())) {
    if (has_stream && !stream_verifier_.has_same_location())
      effects_.read_object(kLeaseKey, std::bind_front(&ProtocolNode::follow_lease_holder, this));
    return wait_for_next_poll();
  }
  if (!heartbeat_time_) server_count_ = std::min(server_count_ + 1, kMaxAssumedServerCount);
  effects_.read_object(kLeaseKey, std::bind_front(&ProtocolNode::follow_lease_holder, this));
  if (is_caught_up_ && effects_.get_time() < earliest_log_read_) return wait_for_next_poll();
  // The takeover's own pass would have to wait for this one.
  if (is_takeover_imminent() && !staleness_tracker_.is_log_read_due()) return wait_for_next_poll();
  const SlotIndex first_slot = log_.get_state().next_slot;
  const LogReader::Callback finish_poll = [=, this](const Status& status) {
    // A checkpoint stands in for any further slots.
    const SlotIndex slot_count =
        std::min(log_.get_state().next_slot - first_slot, options_.checkpoint_interval);
    earliest_log_read_ = effects_.get_time() +
                         kSlotReadIntervalPerServer * static_cast<int>(slot_count * server_count_);
    read_status_ = status;
    is_caught_up_ |= status.has_value();
    watch_lease_if_eligible();
    wait_for_next_poll();
  };
  const auto listing_delay =
      options_.is_candidate ? std::optional(options_.listing_delay) : std::nullopt;
  staleness_tracker_.read_log(
      is_caught_up_ ? finish_poll : add_audit(effects_, log_, listing_delay, finish_poll));
}

}  // namespace fenceline
