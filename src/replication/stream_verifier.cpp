#include "replication/stream_verifier.h"

#include <algorithm>

#include "common/checksum.h"

namespace fenceline {
namespace {

/// Copying a bucket again changes its lease once.
constexpr std::size_t kMinLeaseChangeCount = 2;

bool is_same_renewal(const proto::Lease& lease, const proto::Lease& other) {
  return lease.epoch() == other.epoch() && lease.renewal_count() == other.renewal_count();
}

}  // namespace

bool StreamVerifier::check_holder(const proto::Lease& lease) {
  if (!first_lease_) first_lease_ = lease;
  has_lease_changed_ |= !is_same_renewal(*first_lease_, lease);
  has_same_location_ = lease.store_location_hash() == options_.store_location_hash;
  if (has_same_location_) return true;
  const TimePoint now = effects_.get_time();
  const std::optional<proto::Lease> previous = std::exchange(unverified_lease_, lease);
  if (!previous || !is_same_renewal(*previous, lease)) {
    lease_change_time_ = now;
    if (previous) ++lease_change_count_;
  } else if (now >= lease_change_time_ + std::chrono::milliseconds(lease.period_ms())) {
    lease_change_count_ = 0;
  }
  // One bucket can have several endpoints.
  return lease.store_path_hash() == options_.store_path_hash &&
         lease_change_count_ >= kMinLeaseChangeCount;
}

bool StreamVerifier::may_take_over(const proto::Lease& lease) const {
  // The lease of `reincarnate` has no holder, and a holder of an earlier release accepts no probe.
  if (lease.holder_id() == 0 || lease.format_version() < kFormatVersion) return true;
  if (options_.store_relation == StoreRelation::kCopy) return true;
  const bool is_holder_probed =
      lease.store_location_hash() == options_.store_location_hash || is_store_shared();
  // The servers of a stopped holder await its answer, so they confirm nothing without the store.
  const bool has_holder_stopped =
      lease.is_holder_departing() || lease.primary_address() == options_.peer_address;
  return is_holder_probed || has_holder_stopped;
}

void StreamVerifier::add_durable_slot(const SharedBytes& bytes) {
  const LogState& state = log_.get_state();
  // The messages of the previous holder can still arrive.
  if (has_same_location_ &&
      (!unverified_lease_ || state.get_epoch() > Epoch{unverified_lease_->epoch()})) {
    return log_.add_durable_slot(bytes);
  }
  const auto slot = decode_log_object<proto::LogSlot>(bytes);
  if (!slot || slot->index() < state.next_slot) return;
  if (!unverified_slots_.empty() &&
      slot->previous_checksum() != compute_checksum(unverified_slots_.back().get_view()).value) {
    unverified_slots_.clear();
  }
  unverified_slots_.push_back(bytes);
  last_unverified_index_ = slot->index();
  if (!is_verifying_) verify_slots();
}

/// A poll of the store finds the slots that a failed read discards.
void StreamVerifier::verify_slots() {
  is_verifying_ = !unverified_slots_.empty();
  if (!is_verifying_) return;
  const TimePoint next_read_time = effects_.get_time() + read_interval_;
  effects_.read_object(
      format_slot_key(last_unverified_index_),
      [=, this, slots = std::exchange(unverified_slots_, {})](const EffectResult& result) {
        if (result && result->bytes == slots.back()) {
          for (const SharedBytes& slot : slots) {
            if (!effects_.is_stopped()) log_.add_durable_slot(slot);
          }
        }
        effects_.start_timer(std::max(next_read_time - effects_.get_time(), Duration::zero()),
                             [this] { verify_slots(); });
      });
}

void StreamVerifier::confirm_slot(Checksum checksum) {
  if (compute_checksum(unconfirmed_slot_.get_view()) == checksum)
    add_durable_slot(std::exchange(unconfirmed_slot_, {}));
}

}  // namespace fenceline
