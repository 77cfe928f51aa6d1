#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "common/identifiers.h"

namespace fenceline {

/// Tells a follower that gets no heartbeats whether the primary is lost or only unreachable.
///
/// Invariant: it reports a cut only after the holder of the lease has renewed it between two reads
/// without a heartbeat between them.
///
/// The race: a new primary renews the lease before its followers have reconnected. So a lease of
/// another epoch than that of the last heartbeat needs several renewals.
///
/// Deterministic; performs no I/O.
class CutOffDetector {
 public:
  /// `epoch` is that of the follower's log.
  void record_heartbeat(Epoch epoch) {
    heartbeat_epoch_ = epoch;
    last_lease_.reset();
  }

  /// Takes a lease that was read from the store, and returns whether it shows a cut.
  [[nodiscard]] bool record_lease(Epoch epoch, std::uint64_t renewal_count, bool is_released) {
    const auto earlier = std::exchange(last_lease_, std::pair(epoch, renewal_count));
    if (!earlier || earlier->first != epoch || is_released) {
      seen_renewal_count_ = 0;
      return false;
    }
    // A server that has never had a heartbeat does not know its share.
    if (renewal_count <= earlier->second || !heartbeat_epoch_) return false;
    return ++seen_renewal_count_ >= (epoch == *heartbeat_epoch_ ? 1 : kNewEpochRenewalCount);
  }

 private:
  static constexpr std::uint64_t kNewEpochRenewalCount = 4;

  std::optional<Epoch> heartbeat_epoch_;
  std::optional<std::pair<Epoch, std::uint64_t>> last_lease_;
  std::uint64_t seen_renewal_count_ = 0;
};

}  // namespace fenceline
