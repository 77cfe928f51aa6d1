#include "replication/commit_clock.h"

#include <algorithm>

#include "replication/protocol_options.h"

namespace fenceline {
namespace {

/// Two clocks agree within this difference. The result of AS OF a more recent time can change too.
constexpr absl::Duration kTolerance = absl::Seconds(1);
/// The clocks are read one after another, so preemption can cause a smaller difference.
constexpr absl::Duration kMinStep = absl::Milliseconds(500);
/// A clock that was further ahead must not date all commits until the time that it showed.
constexpr absl::Duration kMaxClockSkew = absl::Hours(1);
/// A suspension or a jump of the monotonic clock looks like a step of the wall clock until the
/// store answers again, so `now()` follows each step at first.
constexpr Duration kCorrectionDelay = std::chrono::seconds(30);
/// The servers of one store can have different clocks, so one agreement shows little.
constexpr Duration kDistrustDuration = std::chrono::minutes(1);
/// Any wall clock can drift, so an older agreement with the store shows nothing.
constexpr absl::Duration kMaxAgreementAge = absl::Minutes(10);

bool agrees_with(const StoreTime& store_time, absl::Time time) {
  return store_time.earliest - kTolerance <= time && time <= store_time.latest + kTolerance;
}

absl::Time get_later_time(absl::Time clock_time, absl::Time bound) {
  return bound > clock_time + kMaxClockSkew ? clock_time : std::max(clock_time, bound);
}

}  // namespace

absl::Duration CommitClock::get_elapsed_time(const Reading& reading) const {
  return absl::FromChrono(effects_.get_time() - reading.monotonic_time);
}

bool CommitClock::has_wall_clock_stepped(const Reading& reading) const {
  const absl::Time expected_time = reading.wall_time + get_elapsed_time(reading);
  return absl::AbsDuration(effects_.get_wall_time() - expected_time) >= kMinStep;
}

void CommitClock::compare_with_store() {
  const absl::Time wall_time = effects_.get_wall_time();
  if (effects_.get_store_time() && agrees_with(*effects_.get_store_time(), wall_time))
    last_agreement_ = {wall_time, effects_.get_time(), wall_time};
  // The commits no longer follow the readings of this server's earlier term.
  last_reading_ = last_agreement_;
}

void CommitClock::continue_from(const proto::Lease& lease) {
  is_store_trusted_ = lease.is_store_clock_trusted();
  if (last_reading_ && (has_wall_clock_stepped(*last_reading_) ||
                        get_elapsed_time(*last_reading_) > kMaxAgreementAge)) {
    last_reading_.reset();
  }
  lowest_time_ = absl::InfiniteFuture();
  earliest_correction_ = {};
  served_time_ = absl::FromUnixMicros(lease.served_time());
  if (lease.served_time() == 0 || lease.is_released()) return;
  // Its holder has been the primary until the lease expired.
  const ProtocolOptions holder{.lease_period = std::chrono::milliseconds(lease.period_ms())};
  served_time_ += absl::FromChrono(holder.get_lease_validity());
}

void CommitClock::record_in(proto::Lease& lease) {
  read_time();
  lease.set_served_time(absl::ToUnixMicros(served_time_));
  lease.set_is_store_clock_trusted(is_store_trusted_);
}

void CommitClock::distrust_store() {
  is_store_trusted_ = false;
  earliest_trust_ = effects_.get_time() + kDistrustDuration;
}

absl::Time CommitClock::select_time() {
  const absl::Time wall_time = effects_.get_wall_time();
  const std::optional<StoreTime>& store_time = effects_.get_store_time();
  if (store_time && agrees_with(*store_time, wall_time)) {
    is_store_trusted_ = effects_.get_time() >= earliest_trust_;
    return wall_time;
  }
  if (!is_store_trusted_) {
    if (store_time) distrust_store();
    return wall_time;
  }
  if (last_reading_) {
    const absl::Time continued_time = last_reading_->time + get_elapsed_time(*last_reading_);
    if (absl::AbsDuration(continued_time - wall_time) < kMinStep) {
      // It is the store's clock that has moved.
      if (store_time) distrust_store();
      return wall_time;
    }
    if (has_wall_clock_stepped(*last_reading_))
      earliest_correction_ = effects_.get_time() + kCorrectionDelay;
    if (!store_time || agrees_with(*store_time, continued_time)) return continued_time;
  }
  if (!store_time) return wall_time;
  const absl::Time middle = store_time->earliest + (store_time->latest - store_time->earliest) / 2;
  return agrees_with(*store_time, served_time_) ? std::max(middle, served_time_) : middle;
}

bool CommitClock::is_confirmed(absl::Time time) const {
  return effects_.get_store_time() || !is_store_trusted_ ||
         (last_reading_ && time == effects_.get_wall_time());
}

absl::Time CommitClock::read_time() {
  const absl::Time time = select_time();
  if (effects_.get_store_time() || last_reading_)
    last_reading_ = {time, effects_.get_time(), effects_.get_wall_time()};
  if (!is_confirmed(time)) return time;
  served_time_ = get_later_time(time, served_time_);
  lowest_time_ = served_time_ > time ? std::min(lowest_time_, time) : absl::InfiniteFuture();
  return time;
}

absl::Time CommitClock::get_next_commit_time(absl::Time last_commit_time) {
  const absl::Time time = read_time();
  return std::max(get_later_time(time, served_time_),
                  get_later_time(time, last_commit_time + absl::Microseconds(1)));
}

std::optional<TimeRange> CommitClock::find_ambiguous_range(const LogState& state) {
  const absl::Time time = read_time();
  const absl::Time end_time = get_next_commit_time(
      state.history.find_last_commit_time(state.lsn).value_or(absl::UnixEpoch()));
  const std::optional<TimeRange> recorded = state.history.find_ambiguous_range(time);
  const absl::Time certain_time =
      std::max(recorded ? recorded->end_time : time, state.history.horizon_time);
  if (!is_confirmed(time) || end_time <= certain_time + kTolerance) return std::nullopt;
  // A client can have read the clock between its step and the first reading here.
  return TimeRange{std::min(lowest_time_, time) - kTolerance, end_time};
}

std::optional<absl::Time> CommitClock::find_corrected_time() {
  const absl::Time time = read_time();
  if (time == effects_.get_wall_time() || effects_.get_time() < earliest_correction_)
    return std::nullopt;
  return time;
}

void pass_on_clock(const proto::Lease& last_lease, absl::Time wall_time,
                   const std::optional<StoreTime>& store_time, proto::Lease& lease) {
  const bool has_agreement = store_time && agrees_with(*store_time, wall_time);
  lease.set_is_store_clock_trusted(has_agreement || last_lease.is_store_clock_trusted());
  const absl::Time past_time =
      has_agreement ? std::min(wall_time, store_time->earliest) : absl::UnixEpoch();
  lease.set_served_time(std::max(last_lease.served_time(), absl::ToUnixMicros(past_time)));
}

}  // namespace fenceline
