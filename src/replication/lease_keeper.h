#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>

#include "log/log_reader.h"
#include "replication/protocol_options.h"

namespace fenceline {

/// Watches, acquires and renews the object `lease`. The lease only chooses a primary and bounds the
/// staleness of its reads; the safety of writes rests on the log's slots. Stops the protocol if the
/// lease shows that the bucket was restored or emptied.
/// Deterministic; performs no I/O.
class LeaseKeeper {
 public:
  LeaseKeeper(EffectQueue& queue, const ProtocolOptions& options, LogReader& log);

  /// The epoch that this server acquired, unless it has seen a successor or has given it up.
  std::optional<Epoch> get_epoch() const;
  /// No other server acquires the lease before this time.
  TimePoint get_expiry() const { return expiry_; }
  TimePoint get_acquisition_time() const { return acquisition_time_; }
  /// Whether the store answers, and the holder has not renewed for three quarters of a period.
  bool is_acquisition_imminent() const {
    return state_ == State::kWatching &&
           effects_.get_time() >= std::max(overdue_time_, earliest_acquisition_);
  }

  /// Lets another candidate acquire the lease at once. This server waits one period first.
  void release_lease();
  /// Whether the store may still show this server as the holder.
  bool is_release_pending() const { return state_ == State::kReleasing; }

 private:
  enum class State : std::uint8_t { kWatching, kHolding, kReleasing };

  void read_lease();
  void handle_lease(const EffectResult& result);
  void check_succession(const proto::Lease& lease);
  void replace_deleted_lease();
  void write_lease();
  void schedule_write(Duration delay);
  void acquire_lease();
  void retry_read();

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  State state_ = State::kWatching;
  bool is_write_scheduled_ = false;
  /// The lease that this server wrote or tried to write last.
  proto::Lease own_lease_;
  /// The last lease that this server read or successfully wrote. Its epoch is 0 if there is none.
  proto::Lease stored_lease_;
  /// Of this server's latest writes that failed, and that it has not read back since.
  std::deque<std::uint64_t> failed_renewal_counts_;
  /// The entity tag last seen, which is empty for an absent lease, and when it was first seen.
  std::optional<EntityTag> entity_tag_;
  TimePoint entity_tag_time_;
  TimePoint acquisition_time_;
  TimePoint overdue_time_ = TimePoint::max();
  TimePoint expiry_;
  TimePoint earliest_acquisition_;
};

}  // namespace fenceline
