#include "replication/lease_keeper.h"

#include <algorithm>

#include "common/assertion.h"
#include "log/database_identity.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr int kRenewalsPerPeriod = 4;
constexpr int kReadsPerPeriod = 10;
constexpr Duration kRetryDelay = 20ms;
constexpr std::size_t kMaxFailedWriteCount = 64;

}  // namespace

LeaseKeeper::LeaseKeeper(EffectQueue& queue, const ProtocolOptions& options, LogReader& log)
    : effects_(queue), options_(options), log_(log) {
  own_lease_.set_incarnation(log.get_state().incarnation.value);
  own_lease_.set_holder_id(options.writer_id);
  own_lease_.set_primary_address(options.peer_address);
  own_lease_.set_period_ms(static_cast<std::uint64_t>(options.lease_period / 1ms));
  read_lease();
}

std::optional<Epoch> LeaseKeeper::get_epoch() const {
  if (state_ != State::kHolding) return std::nullopt;
  return Epoch{own_lease_.epoch()};
}

void LeaseKeeper::release_lease() {
  if (state_ == State::kHolding) state_ = State::kReleasing;
  expiry_ = {};
  earliest_acquisition_ = effects_.get_time() + options_.lease_period;
  if (std::exchange(is_write_scheduled_, false)) write_lease();
}

void LeaseKeeper::read_lease() {
  effects_.read_object(kLeaseKey, std::bind_front(&LeaseKeeper::handle_lease, this));
}

void LeaseKeeper::retry_read() {
  effects_.start_timer(kRetryDelay, [this] { read_lease(); });
}

void LeaseKeeper::handle_lease(const EffectResult& result) {
  const TimePoint now = effects_.get_time();
  Result<proto::Lease> lease = result.and_then(
      [](const auto& output) { return decode_log_object<proto::Lease>(output.bytes); });
  if (is_absent(result)) (lease = proto::Lease())->set_is_released(true);
  overdue_time_ = TimePoint::max();
  if (!lease) return retry_read();
  if (result) check_succession(*lease);

  const EntityTag entity_tag = result ? result->entity_tag : "";
  if (entity_tag_ != entity_tag)
    std::tie(entity_tag_, entity_tag_time_) = std::tuple(entity_tag, now);
  // A write whose reply was lost may have made or kept this server the holder.
  if (lease->holder_id() == options_.writer_id && !lease->is_released()) {
    if (state_ == State::kWatching) state_ = State::kHolding;
    return schedule_write(kRetryDelay);
  }
  state_ = State::kWatching;
  expiry_ = {};
  const Duration period = std::chrono::milliseconds(lease->period_ms());
  overdue_time_ = lease->is_released() ? now : entity_tag_time_ + period * 3 / 4;
  const bool has_expired = now - entity_tag_time_ >= period;
  if ((lease->is_released() || has_expired) && now >= earliest_acquisition_) {
    return result || stored_lease_.epoch() == 0 ? acquire_lease() : replace_deleted_lease();
  }
  effects_.start_timer(options_.lease_period / kReadsPerPeriod, [this] { read_lease(); });
}

/// Each write of the lease is a compare-and-swap that increases its epoch or its renewal count.
void LeaseKeeper::check_succession(const proto::Lease& lease) {
  log_.check_lease(lease);
  // MinIO can apply a write that timed out after its successor. Only a holder continues, because
  // a late renewal must not undo a release.
  const bool is_late_write = lease.holder_id() == options_.writer_id &&
                             std::erase(failed_renewal_counts_, lease.renewal_count()) > 0 &&
                             lease.epoch() == stored_lease_.epoch() && state_ == State::kHolding;
  if (!is_late_write && std::pair(lease.epoch(), lease.renewal_count()) <
                            std::pair(stored_lease_.epoch(), stored_lease_.renewal_count())) {
    effects_.stop_protocol(
        "the bucket was restored: `lease` moved back from epoch={} renewal_count={} to epoch={} "
        "renewal_count={}",
        stored_lease_.epoch(), stored_lease_.renewal_count(), lease.epoch(), lease.renewal_count());
  }
  stored_lease_ = lease;
}

/// A restore can begin by emptying the bucket, so the rest of the database must still exist.
void LeaseKeeper::replace_deleted_lease() {
  effects_.read_object(kIdentityKey, [this](const EffectResult& result) {
    if (is_absent(result)) return effects_.stop_protocol("`lease` and `identity` were deleted");
    const auto identity =
        result.and_then([](const EffectOutput& output) { return decode_identity(output.bytes); });
    if (!identity) return retry_read();
    check_incarnation(effects_, kIdentityKey, identity->incarnation, log_.get_state().incarnation);
    log_.read_to_end([this](const Status& status) { status ? acquire_lease() : retry_read(); });
  });
}

void LeaseKeeper::acquire_lease() {
  own_lease_.set_epoch(
      std::max(Epoch{stored_lease_.epoch()}, log_.get_state().get_epoch()).get_next().value);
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
  // Only this server's TAKEOVER proves that its log state is the bucket's.
  const LogState& state = log_.get_state();
  own_lease_.set_next_slot(
      state.get_epoch().value == own_lease_.epoch() ? state.next_slot : stored_lease_.next_slot());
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
    overdue_time_ = TimePoint::max();
    if (is_release) {
      FENCELINE_ASSERT(state_ == State::kReleasing);
      state_ = State::kWatching;
      return read_lease();
    }
    if (state_ == State::kReleasing) return write_lease();
    state_ = State::kHolding;
    expiry_ = send_time + options_.get_lease_validity();
    const TimePoint renewal_time = send_time + options_.lease_period / kRenewalsPerPeriod;
    schedule_write(std::max(renewal_time - effects_.get_time(), Duration::zero()));
  });
}

void LeaseKeeper::schedule_write(Duration delay) {
  FENCELINE_ASSERT(state_ != State::kWatching && !is_write_scheduled_);
  is_write_scheduled_ = true;
  effects_.start_timer(delay, [this] {
    if (std::exchange(is_write_scheduled_, false)) write_lease();
  });
}

}  // namespace fenceline
