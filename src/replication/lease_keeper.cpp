#include "replication/lease_keeper.h"

#include <algorithm>

#include "common/assertion.h"
#include "log/database_identity.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr int kRenewalsPerPeriod = 4;
constexpr int kReadsPerPeriod = 10;
/// A holder that commits renews until just before its crash. Reading its last renewal sooner keeps
/// that from delaying the takeover.
constexpr int kBusyReadsPerPeriod = 80;
constexpr Duration kRetryDelay = 20ms;
constexpr std::size_t kMaxFailedWriteCount = 64;
/// Corruption in transit does not give the same bytes this many times.
constexpr int kMinDamagedReadCount = 3;

/// Each write of the lease is a compare-and-swap that increases its epoch or its renewal count.
bool is_older(const proto::Lease& lease, const proto::Lease& other) {
  return std::pair(lease.epoch(), lease.renewal_count()) <
         std::pair(other.epoch(), other.renewal_count());
}

}  // namespace

LeaseKeeper::LeaseKeeper(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
                         const StreamVerifier& verifier)
    : effects_(queue), options_(options), log_(log), verifier_(verifier) {
  own_lease_.set_incarnation(log.get_state().incarnation.value);
  own_lease_.set_store_location_hash(options.store_location_hash);
  own_lease_.set_store_path_hash(options.store_path_hash);
  own_lease_.set_holder_id(options.writer_id);
  own_lease_.set_primary_address(options.peer_address);
  own_lease_.set_period_ms(static_cast<std::uint64_t>(options.lease_period / 1ms));
  read_lease();
}

LeaseKeeper::~LeaseKeeper() {
  for (const Waiter& waiter : waiters_) waiter.on_outcome(std::nullopt);
}

std::optional<Epoch> LeaseKeeper::get_epoch() const {
  if (state_ != State::kHolding) return std::nullopt;
  return Epoch{own_lease_.epoch()};
}

void LeaseKeeper::release_lease(bool is_log_final) {
  own_lease_.set_is_log_final(is_log_final);
  if (state_ == State::kHolding) state_ = State::kReleasing;
  expiry_ = {};
  postpone_acquisition();
  if (std::exchange(is_write_scheduled_, false)) write_lease();
}

void LeaseKeeper::postpone_acquisition() {
  earliest_acquisition_ =
      std::max(earliest_acquisition_, effects_.get_time() + options_.lease_period);
}

void LeaseKeeper::finalize_slots(SlotIndex next_slot) {
  FENCELINE_ASSERT(next_slot <= log_.get_state().next_slot);
  final_next_slot_ = std::max(final_next_slot_, next_slot);
  renew_if_requested();
}

void LeaseKeeper::record_checkpoint(const proto::CheckpointPointer& pointer) {
  FENCELINE_ASSERT(pointer.next_slot() <= log_.get_state().next_slot);
  if (pointer.epoch() != own_lease_.epoch()) return;
  checkpoint_ = pointer;
  renew_if_requested();
}

std::optional<absl::Time> LeaseKeeper::get_backup_time() const {
  if (stored_lease_.backup_time() == 0) return std::nullopt;
  return absl::FromUnixMicros(stored_lease_.backup_time());
}

void LeaseKeeper::request_renewal() {
  requested_next_slot_ = log_.get_state().next_slot;
  renew_if_requested();
}

void LeaseKeeper::renew_if_requested() {
  if (is_renewal_requested() && std::exchange(is_write_scheduled_, false)) write_lease();
}

bool LeaseKeeper::is_renewal_requested() const {
  const SlotIndex next_slot = checkpoint_.next_slot() > final_next_slot_
                                  ? checkpoint_.next_slot()
                                  : std::min(requested_next_slot_, final_next_slot_);
  return get_epoch() == log_.get_state().get_epoch() && next_slot > own_lease_.next_slot();
}

void LeaseKeeper::wait_for_slot(SlotIndex index, TimePoint deadline,
                                std::function<void(std::optional<Epoch>)> on_outcome) {
  waiters_.emplace_back(index + 1, deadline, std::move(on_outcome));
}

void LeaseKeeper::record_unknown_outcomes() {
  unknown_outcome_next_slot_ = log_.get_state().next_slot;
  request_renewal();
}

void LeaseKeeper::confirm_unknown_outcomes(std::function<void(bool)> on_outcome) {
  if (unknown_write_index_ && *unknown_write_index_ < log_.get_state().next_slot)
    unknown_outcome_next_slot_ = std::max(unknown_outcome_next_slot_, *unknown_write_index_ + 1);
  waiters_.emplace_back(unknown_outcome_next_slot_, effects_.get_time() + options_.commit_timeout,
                        [on_outcome = std::move(on_outcome)](std::optional<Epoch> epoch) {
                          on_outcome(epoch.has_value());
                        });
}

void LeaseKeeper::notify_waiters() {
  // The `next_slot` of a successor counts the slots of its own history, in which its fence may have
  // the index of the awaited slot. Only a log state that includes that fence shows which it is.
  const LogState& state = log_.get_state();
  const bool has_recorded_history = state.get_epoch() >= Epoch{stored_lease_.epoch()} &&
                                    state.next_slot >= stored_lease_.next_slot();
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const bool is_recorded = has_recorded_history && waiter->next_slot <= stored_lease_.next_slot();
    if (!is_recorded && effects_.get_time() < waiter->deadline) {
      ++waiter;
      continue;
    }
    if (!is_recorded)
      unknown_outcome_next_slot_ = std::max(unknown_outcome_next_slot_, waiter->next_slot);
    waiter->on_outcome(is_recorded ? std::optional(state.find_epoch_before(waiter->next_slot))
                                   : std::nullopt);
    waiter = waiters_.erase(waiter);
  }
}

bool LeaseKeeper::expire_waiters() {
  for (Waiter& waiter : waiters_) waiter.deadline = effects_.get_time();
  return !waiters_.empty();
}

/// Each read and each wait between reads counts for at most a tenth of the period, which is the
/// holder's margin. A jump of this server's clock therefore cannot end a valid lease.
void LeaseKeeper::update_unchanged_time() {
  const Duration interval = effects_.get_time() - std::exchange(update_time_, effects_.get_time());
  unchanged_time_ += std::min(interval, get_stored_period() / kReadsPerPeriod);
}

Duration LeaseKeeper::get_stored_period() const {
  if (stored_lease_.period_ms() == 0) return options_.lease_period;
  return std::chrono::milliseconds(stored_lease_.period_ms());
}

void LeaseKeeper::read_lease() {
  update_unchanged_time();
  const bool has_existed = stored_lease_.epoch() > 0 || log_.get_state().get_epoch() > Epoch();
  effects_.read_object(kLeaseKey, std::bind_front(&LeaseKeeper::handle_lease, this, has_existed));
}

void LeaseKeeper::retry_read() {
  effects_.start_timer(kRetryDelay, [this] { read_lease(); });
}

void LeaseKeeper::handle_lease(bool has_existed, const EffectResult& result) {
  update_unchanged_time();
  overdue_time_ = TimePoint::max();
  if (!result && !is_absent(result)) return retry_read();
  const SlotIndex previous_next_slot = stored_lease_.next_slot();
  // Empty if the object is absent or damaged.
  std::optional<proto::Lease> lease;
  if (result) {
    if (auto decoded = decode_log_object<proto::Lease>(result->bytes)) {
      lease = *std::move(decoded);
      damaged_read_count_ = 0;
      check_succession(*lease);
    } else if (decoded.error().code != ErrorCode::kCorruptData ||
               !is_damage_persistent(result->bytes)) {
      return retry_read();
    }
  }
  const EntityTag entity_tag = result ? result->entity_tag : "";
  const bool has_changed = std::exchange(entity_tag_, entity_tag) != entity_tag;
  if (has_changed) unchanged_time_ = {};
  if (lease && lease->holder_id() == options_.writer_id && !lease->is_released())
    return handle_own_lease(has_changed);
  watch_lease(lease, !lease && (result || has_existed),
              stored_lease_.next_slot() > previous_next_slot);
}

bool LeaseKeeper::is_damage_persistent(const SharedBytes& bytes) {
  if (std::exchange(damaged_bytes_, bytes) != bytes) damaged_read_count_ = 0;
  damaged_read_count_ = std::min(damaged_read_count_ + 1, kMinDamagedReadCount);
  return damaged_read_count_ == kMinDamagedReadCount;
}

/// A write whose reply was lost may have made or kept this server the holder.
void LeaseKeeper::handle_own_lease(bool has_changed) {
  if (state_ == State::kWatching) state_ = State::kHolding;
  // Such writes exclude the other candidates, without making this server the primary.
  if (has_changed) {
    const TimePoint now = effects_.get_time();
    if (!unconfirmed_write_time_) unconfirmed_write_time_ = now;
    if (now >= *unconfirmed_write_time_ + options_.get_write_timeout()) release_lease();
  }
  schedule_write(kRetryDelay);
}

void LeaseKeeper::watch_lease(const std::optional<proto::Lease>& lease, bool is_lost,
                              bool has_log_grown) {
  const TimePoint now = effects_.get_time();
  if (std::exchange(state_, State::kWatching) == State::kReleasing) postpone_acquisition();
  expiry_ = {};
  unconfirmed_write_time_.reset();
  has_lease_been_lost_ |= is_lost;
  clock_.compare_with_store();
  // The holder of a deleted or damaged lease still relies on its last renewal.
  const bool is_released = lease ? lease->is_released() : !is_lost;
  const Duration period =
      is_lost ? std::max(get_stored_period(), options_.lease_period) : get_stored_period();
  // A holder that has released the lease waits only for its own period.
  const Duration poll_interval = std::min(get_stored_period(), options_.lease_period) /
                                 (has_log_grown ? kBusyReadsPerPeriod : kReadsPerPeriod);
  const Duration remaining_time = is_released ? Duration() : period - unchanged_time_;
  const bool may_take_over = verifier_.may_take_over(stored_lease_);
  is_takeover_refused_ = !may_take_over && remaining_time <= Duration::zero();
  if (may_take_over) overdue_time_ = now + remaining_time - period / 4;
  const TimePoint due_time = std::max(now + remaining_time, earliest_acquisition_);
  const bool has_moved_back = lease && is_older(*lease, stored_lease_);
  if (has_moved_back && due_time <= now) return report_restore(*lease);
  if (has_moved_back || !may_take_over || due_time > now + poll_interval)
    return effects_.start_timer(poll_interval, [this] { read_lease(); });
  // The compare-and-swap takes the place of a last read.
  const auto handle_expiry = [=, this] {
    if (earliest_acquisition_ > due_time) return read_lease();
    is_lost ? replace_lost_lease() : acquire_lease();
  };
  due_time <= now ? handle_expiry() : effects_.start_timer(due_time - now, handle_expiry);
}

/// MinIO can apply a renewal that timed out after its successor. Only the holder can distinguish
/// that from a restore. It then writes again, so the others stop only if such a lease expires.
void LeaseKeeper::check_succession(const proto::Lease& lease) {
  log_.check_lease(lease);
  const bool is_own = lease.holder_id() == options_.writer_id;
  const bool has_failed = std::ranges::contains(failed_renewal_counts_, lease.renewal_count());
  if (!is_older(lease, stored_lease_)) {
    // A backup can contain a write that was applied in order.
    if (is_own) std::erase(failed_renewal_counts_, lease.renewal_count());
    stored_lease_ = lease;
  } else if (lease.epoch() != stored_lease_.epoch() || (is_own && !has_failed)) {
    report_restore(lease);
  } else if (is_own && state_ == State::kWatching) {
    // A late renewal must not undo a release.
    state_ = State::kReleasing;
  }
}

void LeaseKeeper::report_restore(const proto::Lease& lease) {
  effects_.stop_protocol(
      "the bucket was restored: `lease` moved back from epoch={} renewal_count={} to epoch={} "
      "renewal_count={}",
      stored_lease_.epoch(), stored_lease_.renewal_count(), lease.epoch(), lease.renewal_count());
}

void LeaseKeeper::check_identity(std::function<void(bool)> continuation) {
  effects_.read_object(
      kIdentityKey, [this, continuation = std::move(continuation)](const EffectResult& result) {
        if (is_absent(result)) return effects_.stop_protocol("`lease` and `identity` were deleted");
        const auto identity = result.and_then(
            [](const EffectOutput& output) { return decode_identity(output.bytes); });
        if (identity)
          check_incarnation(effects_, kIdentityKey, identity->incarnation,
                            log_.get_state().incarnation);
        continuation(identity.has_value());
      });
}

/// A restore can begin by emptying the bucket, so the rest of the database must still exist.
void LeaseKeeper::replace_lost_lease() {
  check_identity([this](bool is_readable) {
    if (!is_readable) return retry_read();
    log_.read_to_end([this](const Status& status) {
      if (!status) return retry_read();
      acquire_lease(log_.get_state().next_slot);
    });
  });
}

void LeaseKeeper::acquire_lease(SlotIndex final_next_slot) {
  // What an earlier term has not recorded may belong to a history that a successor discarded.
  final_next_slot_ = final_next_slot;
  checkpoint_ = stored_lease_.checkpoint();
  backup_time_ = stored_lease_.backup_time();
  clock_.continue_from(stored_lease_);
  own_lease_.set_epoch(
      std::max(Epoch{stored_lease_.epoch()}, log_.get_state().get_epoch()).get_next().value);
  own_lease_.clear_is_log_final();
  previous_lease_ = stored_lease_;
  acquisition_time_ = effects_.get_time();
  FENCELINE_ASSERT(state_ == State::kWatching);
  write_lease();
}

void LeaseKeeper::write_lease() {
  FENCELINE_ASSERT(entity_tag_ && own_lease_.epoch() > 0 && !is_write_scheduled_);
  FENCELINE_ASSERT(state_ == State::kHolding || expiry_ == TimePoint());
  const bool is_release = state_ == State::kReleasing;
  own_lease_.set_renewal_count(own_lease_.renewal_count() + 1);
  own_lease_.set_is_released(is_release);
  own_lease_.set_is_holder_departing(is_release && earliest_acquisition_ == TimePoint::max());
  own_lease_.set_next_slot(
      std::max({stored_lease_.next_slot(), final_next_slot_, checkpoint_.next_slot()}));
  own_lease_.clear_checkpoint();
  if (checkpoint_.next_slot() > 0) *own_lease_.mutable_checkpoint() = checkpoint_;
  own_lease_.set_backup_time(backup_time_);
  clock_.record_in(own_lease_);
  const WriteEffect write{std::string(kLeaseKey), encode_log_object(own_lease_),
                          make_swap_condition(*entity_tag_)};
  const TimePoint send_time = effects_.get_time();
  effects_.request_effect(write, [=, this](const EffectResult& result) {
    if (!result) {
      if (failed_renewal_counts_.size() == kMaxFailedWriteCount) failed_renewal_counts_.pop_front();
      failed_renewal_counts_.push_back(own_lease_.renewal_count());
      return read_lease();
    }
    entity_tag_ = result->entity_tag;
    stored_lease_ = own_lease_;
    final_next_slot_ = std::max(final_next_slot_, own_lease_.next_slot());
    unchanged_time_ = {};
    unconfirmed_write_time_.reset();
    // The deletion of a whole database can reach `identity` long after `lease`.
    if (has_lease_been_lost_) check_identity([](bool) {});
    overdue_time_ = TimePoint::max();
    if (is_release) {
      FENCELINE_ASSERT(state_ == State::kReleasing);
      state_ = State::kWatching;
      return read_lease();
    }
    if (state_ == State::kReleasing) return write_lease();
    state_ = State::kHolding;
    if (effects_.get_time() >= expiry_) {
      validity_start_ = effects_.get_time();
      // The first primary of a database has read no lease.
      log_.check_lease(own_lease_);
    }
    expiry_ = send_time + options_.get_lease_validity();
    if (is_renewal_requested()) return write_lease();
    const TimePoint renewal_time = send_time + options_.lease_period / kRenewalsPerPeriod;
    schedule_write(std::max(renewal_time - effects_.get_time(), Duration::zero()));
  });
}

void LeaseKeeper::schedule_write(Duration delay) {
  FENCELINE_ASSERT(state_ != State::kWatching && !is_write_scheduled_);
  is_write_scheduled_ = true;
  effects_.start_timer(delay, [this, renewal_count = own_lease_.renewal_count()] {
    if (renewal_count == own_lease_.renewal_count() && std::exchange(is_write_scheduled_, false))
      write_lease();
  });
}

}  // namespace fenceline
