#pragma once

#include <optional>
#include <vector>

#include "log/log_reader.h"
#include "replication/holder_check.h"
#include "replication/protocol_options.h"

namespace fenceline {

/// The lease in a copy of a bucket names the primary of the original. This class decides whether a
/// server may follow a lease holder, and passes only slots of the server's own bucket to the log.
/// Deterministic; performs no I/O.
class StreamVerifier {
 public:
  StreamVerifier(EffectQueue& queue, const ProtocolOptions& options, LogReader& log)
      : effects_(queue), options_(options), log_(log) {}

  /// See `HolderCheck` for both.
  bool check_holder(const proto::Lease& lease);
  bool has_same_location() const { return holder_check_.has_same_location(); }
  /// Reports that this server has acquired the lease, so each later holder writes to its store.
  void record_own_lease() { has_lease_changed_ = true; }
  /// Whether a holder at another location writes to this server's store: the operator has declared
  /// it, or this server has seen `lease` change. That of a static copy never changes.
  bool is_store_shared() const {
    return has_lease_changed_ || options_.store_relation == StoreRelation::kSame;
  }
  /// Whether this candidate may acquire `lease`. Servers without the store keep answering while
  /// every candidate that they know lacks it too, so a successor must be known to them. But a
  /// candidate on a copy must not contact them.
  bool may_take_over(const proto::Lease& lease) const;
  /// Sets the minimum time between two reads that verify slots.
  void set_read_interval(Duration interval) { read_interval_ = interval; }

  /// Like `LogReader::add_durable_slot`, for a slot from the stream.
  void add_durable_slot(const SharedBytes& bytes);
  /// Keeps a slot whose write has only started, in place of the previous one. It has no effect
  /// until `confirm_slot` reports that the slot with its checksum is durable.
  void add_unconfirmed_slot(SharedBytes bytes) { unconfirmed_slot_ = std::move(bytes); }
  void confirm_slot(Checksum checksum);

 private:
  void verify_slots();

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  SharedBytes unconfirmed_slot_;
  HolderCheck holder_check_;
  std::optional<proto::Lease> first_lease_;
  bool has_lease_changed_ = false;
  /// Each contains the checksum of the one before, so a read of the last one verifies all.
  std::vector<SharedBytes> unverified_slots_;
  SlotIndex last_unverified_index_ = 0;
  bool is_verifying_ = false;
  Duration read_interval_{};
};

}  // namespace fenceline
