#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/log_format.h"
#include "object_store/admission_control.h"
#include "replication/replication_status.h"
#include "replication/stream_messages.pb.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// The bytes of objects that precede one slot. Followers discover further ones in the store.
inline constexpr std::size_t kMaxStreamedSize = 16 << 20;

/// The primary's side of the stream. It never waits for a follower. Not thread-safe.
class StreamPublisher {
 public:
  void handle_report(const std::shared_ptr<Channel>& channel, proto::FollowerReport report);
  void remove_follower(const std::shared_ptr<Channel>& channel) { followers_.erase(channel); }

  /// Disconnects the followers, which then look for the primary again.
  void close_all();

  /// `index` is that of the slot with their intents, which is published afterwards.
  void publish_objects(SlotIndex index, const std::vector<StoredObject>& objects);
  void publish_slot(SlotIndex index, const SharedBytes& slot);

  /// Sends each follower a heartbeat with its share of `request_limit`, and returns the primary's.
  StoreQuota send_heartbeats(SlotIndex next_slot, RequestLimit& request_limit,
                             const StoreUsage& own_usage);

  std::vector<ReplicaStatus> get_replicas() const;

 private:
  struct Follower {
    proto::FollowerReport report;
    TimePoint report_time;
    bool knows_membership = false;
  };

  void publish_message(SlotIndex index, const proto::StreamMessage& message);
  void update_membership();

  std::map<std::shared_ptr<Channel>, Follower> followers_;
  /// Lets a follower that reconnects continue without the store.
  std::deque<std::pair<SlotIndex, SharedBytes>> recent_messages_;
  std::size_t recent_size_ = 0;
  /// What the followers have reported since the last heartbeat.
  StoreUsage reported_usage_;
  std::vector<std::string> replica_addresses_;
  /// After a takeover, replicas keep their last membership until all have had time to reconnect.
  std::optional<TimePoint> membership_start_;
};

}  // namespace fenceline
