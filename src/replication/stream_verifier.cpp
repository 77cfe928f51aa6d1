#include "replication/stream_verifier.h"

#include <algorithm>

#include "common/checksum.h"

namespace fenceline {

bool StreamVerifier::check_holder(const proto::Lease& lease) {
  if (!first_lease_) first_lease_ = lease;
  has_lease_changed_ |= !is_same_renewal(*first_lease_, lease);
  return holder_check_.check_holder(lease, {options_.store_location_hash, options_.store_path_hash},
                                    effects_.get_time());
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
  const std::optional<proto::Lease>& lease = holder_check_.get_unverified_lease();
  if (has_same_location() && (!lease || state.get_epoch() > Epoch{lease->epoch()})) {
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
