#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "log/log_reader.h"
#include "replication/commit_clock.h"
#include "replication/protocol_options.h"
#include "replication/stream_verifier.h"

namespace fenceline {

/// Watches, acquires and renews the object `lease`. Stops the protocol if the lease shows that the
/// bucket was restored or emptied. Deterministic; performs no I/O.
///
/// Invariant: `lease` records only final slots, and a client learns the outcome of a slot only from
/// a history that `lease` records.
///
/// Race: two holders can write one slot, and a store that applies a write long after it checked the
/// condition lets the second write replace the first. Such a slot is contested. It becomes final
/// once `lease` names a checkpoint past it, after which no server needs its key. `checkpoint` alone
/// does not suffice, since a late write can replace that too.
class LeaseKeeper {
 public:
  LeaseKeeper(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
              const StreamVerifier& verifier);
  /// Ends the waits of `wait_for_slot`.
  ~LeaseKeeper();

  /// The epoch that this server acquired, unless it has seen a successor or has given it up.
  std::optional<Epoch> get_epoch() const;
  /// No other server acquires the lease before this time.
  TimePoint get_expiry() const { return expiry_; }
  /// Whether the lease has been valid without interruption from `time` until now.
  bool is_valid_since(TimePoint time) const {
    return validity_start_ <= time && effects_.get_time() < expiry_;
  }
  TimePoint get_acquisition_time() const { return acquisition_time_; }
  /// The lease that this server's last acquisition replaced.
  const proto::Lease& get_previous_lease() const { return previous_lease_; }
  /// Whether the store answers, and the holder has not renewed for three quarters of a period.
  bool is_acquisition_imminent() const {
    return state_ == State::kWatching &&
           effects_.get_time() >= std::max(overdue_time_, earliest_acquisition_);
  }
  /// Whether the lease has expired, and `StreamVerifier::may_take_over` is false.
  bool is_takeover_refused() const { return is_takeover_refused_; }

  /// Lets another candidate acquire the lease at once. This server waits one period first.
  /// `is_log_final` states that its term has ended without a contested slot or a write in flight.
  void release_lease(bool is_log_final = false);
  /// Makes this server leave the lease to others from now on. Does not release it.
  void stop_acquiring() { earliest_acquisition_ = TimePoint::max(); }
  /// Lets renewals record the slots below `next_slot`, which are uncontested.
  void finalize_slots(SlotIndex next_slot);
  /// Lets renewals name `pointer`, whose snapshot this server has written. The first of them that
  /// succeeds makes its slots final.
  void record_checkpoint(const proto::CheckpointPointer& pointer);
  /// See `proto::Lease::backup_time`. The holder's next renewal stores `time`.
  void record_backup_time(absl::Time time) { backup_time_ = absl::ToUnixMicros(time); }
  std::optional<absl::Time> get_backup_time() const;
  /// Of this server's last acquisition.
  CommitClock& get_clock() { return clock_; }
  /// Whether the last applied slot of this server's term is not final.
  bool has_contested_slot() const { return final_next_slot_ < log_.get_state().next_slot; }
  /// Has the slots that are applied now recorded in `lease` as soon as they are final, without
  /// waiting for a periodic renewal. A copy of the bucket that lacks a recorded slot is refused.
  void request_renewal();
  /// Calls `on_outcome` once: with the epoch that wrote the slot `index`, when the lease of this
  /// server or of a successor records that slot, or with no value at `deadline`.
  void wait_for_slot(SlotIndex index, TimePoint deadline,
                     std::function<void(std::optional<Epoch>)> on_outcome);
  /// Like `request_renewal`, after slots whose commits no `wait_for_slot` of this server awaits:
  /// those of a former primary, or one that follows its commit timeout.
  void record_unknown_outcomes();
  /// The slot `index` is one of those as soon as it is applied. A read of the log can apply it
  /// before its write has an outcome.
  void record_unknown_write(SlotIndex index) { unknown_write_index_ = index; }
  /// Passes whether `lease` records those slots, and the ones whose wait has failed, in time.
  void confirm_unknown_outcomes(std::function<void(bool)> on_outcome);
  /// Ends the waits that are decided. Call it after each event.
  void notify_waiters();
  /// Moves the deadline of each such wait to now. Returns whether there is one.
  bool expire_waiters();
  /// Whether this server has released the lease after `stop_acquiring`, or has tried to.
  bool has_departed() const { return own_lease_.is_holder_departing(); }
  /// Whether the store may still show this server as the holder.
  bool is_release_pending() const { return state_ == State::kReleasing; }

 private:
  enum class State : std::uint8_t { kWatching, kHolding, kReleasing };

  struct Waiter {
    SlotIndex next_slot;
    TimePoint deadline;
    std::function<void(std::optional<Epoch>)> on_outcome;
  };

  void read_lease();
  void update_unchanged_time();
  /// The period of the last holder, or this server's if there is none.
  Duration get_stored_period() const;
  /// `has_existed` tells whether a lease had been written before the read was sent.
  void handle_lease(bool has_existed, const EffectResult& result);
  bool is_damage_persistent(const SharedBytes& bytes);
  void handle_own_lease(bool has_changed);
  void watch_lease(const std::optional<proto::Lease>& lease, bool is_lost, bool has_log_grown);
  void check_succession(const proto::Lease& lease);
  void report_restore(const proto::Lease& lease);
  /// Stops the protocol if `identity` is absent or foreign. Passes whether it could be read.
  void check_identity(std::function<void(bool)> continuation);
  void replace_lost_lease();
  void postpone_acquisition();
  bool is_renewal_requested() const;
  void renew_if_requested();
  void write_lease();
  void schedule_write(Duration delay);
  void acquire_lease(SlotIndex final_next_slot = 0);
  void retry_read();

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  const StreamVerifier& verifier_;
  State state_ = State::kWatching;
  bool is_write_scheduled_ = false;
  bool is_takeover_refused_ = false;
  bool has_lease_been_lost_ = false;
  /// Of the log state at the last `request_renewal`.
  SlotIndex requested_next_slot_ = 0;
  /// Follows each applied commit whose outcome may have been reported as unknown.
  SlotIndex unknown_outcome_next_slot_ = 0;
  std::optional<SlotIndex> unknown_write_index_;
  /// Of `finalize_slots` or a renewal, or the end of the log when this server replaced a lost
  /// lease.
  SlotIndex final_next_slot_ = 0;
  /// For the next write of the lease.
  proto::CheckpointPointer checkpoint_;
  std::int64_t backup_time_ = 0;
  CommitClock clock_{effects_};
  std::list<Waiter> waiters_;
  /// The lease that this server wrote or tried to write last.
  proto::Lease own_lease_;
  /// The last lease that this server read or successfully wrote. Its epoch is 0 if there is none.
  proto::Lease stored_lease_;
  proto::Lease previous_lease_;
  /// Of this server's latest writes that failed, and that it has not read back since.
  std::deque<std::uint64_t> failed_renewal_counts_;
  /// The entity tag last seen, which is empty for an absent lease.
  std::optional<EntityTag> entity_tag_;
  /// A lower bound on the time from the first read of `entity_tag_` to `update_time_`.
  Duration unchanged_time_{};
  TimePoint update_time_;
  /// The last undecodable content, and the number of consecutive reads that returned it.
  SharedBytes damaged_bytes_;
  int damaged_read_count_ = 0;
  /// Since when this server's writes have taken effect without a successful reply.
  std::optional<TimePoint> unconfirmed_write_time_;
  TimePoint acquisition_time_;
  TimePoint overdue_time_ = TimePoint::max();
  TimePoint validity_start_;
  TimePoint expiry_;
  TimePoint earliest_acquisition_;
};

}  // namespace fenceline
