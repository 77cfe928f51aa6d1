#pragma once

#include "backup/backup.h"
#include "object_store/admission_control.h"
#include "replication/holder_check.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// Connects a backup to the primary of its source, as a follower that gets only heartbeats. The
/// backup receives its share of the request limit, delays the collection of what it has still to
/// read, and reports its lag. It is correct without any of that. Use it on the backup's thread,
/// and stop that thread before destroying it.
class PrimaryLink {
 public:
  /// A backup that has made no progress for this time delays collection no longer.
  static constexpr Duration kMaxStalledHoldDuration = std::chrono::minutes(10);

  PrimaryLink(ObjectReader& source, StoreHashes source_hashes, const Backup& backup,
              AdmissionController& admission, double request_limit)
      : source_(source),
        source_hashes_(source_hashes),
        backup_(backup),
        admission_(admission),
        request_limit_(request_limit) {}

  /// Whether a primary's grant is in effect.
  bool has_primary() const;

  /// Neither returns.
  Task<> follow_lease_holder();
  Task<> send_reports();

  /// Returns once the primary has had time to apply the present status, or after a short timeout.
  Task<> wait_for_delivery();

 private:
  /// Reads `lease`, and opens or closes the connection as `HolderCheck` decides.
  Task<Status> update_connection();
  void close_connection();

  ObjectReader& source_;
  const StoreHashes source_hashes_;
  HolderCheck holder_check_;
  const Backup& backup_;
  AdmissionController& admission_;
  const double request_limit_;
  std::optional<PeerNetwork> network_;
  std::shared_ptr<Channel> channel_;
  TimePoint connection_time_;
  bool has_tried_connection_ = false;
  std::uint64_t heartbeat_count_ = 0;
  TimePoint heartbeat_time_;
};

}  // namespace fenceline
