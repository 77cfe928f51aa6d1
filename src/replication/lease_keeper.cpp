#include "replication/lease_keeper.h"

#include <algorithm>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr int kRenewalsPerPeriod = 4;
constexpr int kReadsPerPeriod = 10;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

LeaseKeeper::LeaseKeeper(EffectQueue& queue, const ProtocolOptions& options, const LogReader& log)
    : effects_(queue), options_(options), log_(log) {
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

void LeaseKeeper::handle_lease(const EffectResult& result) {
  const TimePoint now = effects_.get_time();
  Result<proto::Lease> lease = result.and_then(
      [](const auto& output) { return decode_log_object<proto::Lease>(output.bytes); });
  if (is_absent(result)) (lease = proto::Lease())->set_is_released(true);
  overdue_time_ = TimePoint::max();
  if (!lease) return effects_.start_timer(kRetryDelay, [this] { read_lease(); });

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
    return acquire_lease(Epoch{lease->epoch()});
  }
  effects_.start_timer(options_.lease_period / kReadsPerPeriod, [this] { read_lease(); });
}

void LeaseKeeper::acquire_lease(Epoch previous_epoch) {
  // The log is ahead of the lease only if the lease was deleted.
  own_lease_.set_epoch(std::max(previous_epoch, log_.get_state().get_epoch()).get_next().value);
  acquisition_time_ = effects_.get_time();
  write_lease();
}

void LeaseKeeper::write_lease() {
  const bool is_release = state_ == State::kReleasing;
  own_lease_.set_renewal_count(own_lease_.renewal_count() + 1);
  own_lease_.set_is_released(is_release);
  const WriteEffect write{std::string(kLeaseKey), encode_log_object(own_lease_),
                          make_swap_condition(*entity_tag_)};
  const TimePoint send_time = effects_.get_time();
  effects_.request_effect(write, [=, this](const EffectResult& result) {
    if (!result) return read_lease();
    entity_tag_ = result->entity_tag;
    overdue_time_ = TimePoint::max();
    if (is_release) {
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
  is_write_scheduled_ = true;
  effects_.start_timer(delay, [this] {
    if (std::exchange(is_write_scheduled_, false)) write_lease();
  });
}

}  // namespace fenceline
