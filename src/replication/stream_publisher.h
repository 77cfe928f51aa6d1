#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/log_format.h"
#include "object_store/quota_divider.h"
#include "replication/announcement_policy.h"
#include "replication/replication_status.h"
#include "replication/stream_messages.pb.h"
#include "replication/streamed_objects.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// The primary's side of the stream. It never waits for a follower, and no follower receives
/// anything through another. Not thread-safe.
class StreamPublisher {
 public:
  /// The full copy of a large object goes to its holders: the standbys, and this many replicas, in
  /// the order in which the pool's readers ask for it.
  static constexpr std::size_t kHolderCount = 3;

  void handle_report(const std::shared_ptr<Channel>& channel, proto::FollowerReport report);
  void remove_follower(const std::shared_ptr<Channel>& channel);

  /// Disconnects the followers, which then look for the primary again.
  void close_all();

  /// `index` is that of the slot with their intents, which is published afterwards.
  void publish_objects(SlotIndex index, const EncodedObjects& objects);
  /// See `SlotPublisher` for these three. Each first sends the queued announcements.
  void publish_slot(SlotIndex index, const SharedBytes& slot);
  void publish_unconfirmed_slot(SlotIndex index, const SharedBytes& slot);
  void publish_confirmation(SlotIndex index, Checksum slot_checksum);

  /// Queues the message that `object` is in the store, unless `AnnouncementPolicy` omits it.
  /// Returns whether it is the first in the queue; the caller then schedules `send_announcements`.
  bool queue_announcement(const ObjectReference& object, bool is_rewrite);
  void send_announcements();

  /// Sends each follower a heartbeat with its quota from `divider`, and returns the primary's.
  StoreQuota send_heartbeats(SlotIndex next_slot, QuotaDivider& divider,
                             const StoreUsage& own_usage, bool excludes_refill_pause = false);

  std::vector<ReplicaStatus> get_replicas() const;
  /// Each follower receives them with its next heartbeat, unless it already has.
  void set_sql_addresses(const std::vector<std::string>& addresses);
  /// Returns the lowest `held_garbage_ordinal` of the connected backups, or the largest number.
  std::uint64_t get_held_ordinal() const;
  /// Returns the time as of which each connected backup has all acknowledged commits. The value
  /// stays when the last one disconnects, and is absent until the first one connects.
  std::optional<TimePoint> get_backup_time() const { return backup_time_; }
  /// Takes over that value from the former primary.
  void set_backup_time(std::optional<TimePoint> time) { backup_time_ = time; }

 private:
  struct Follower {
    proto::FollowerReport report;
    TimePoint report_time;
    bool knows_membership = false;
    bool knows_sql_addresses = false;
    /// Set for a replica.
    std::optional<MemberId> member_id;
  };

  struct Publication {
    SlotIndex index = 0;
    SharedBytes message;
    /// Set for a full copy, which only its holders get.
    std::optional<std::uint64_t> placement_hash;
  };

  /// Returns the lowest rendezvous score of a replica that is a recipient of `publication`.
  std::uint64_t compute_min_score(const Publication& publication) const;
  static bool is_recipient(const Follower& follower, const Publication& publication,
                           std::uint64_t min_score);
  void publish_message(SlotIndex index, const proto::StreamMessage& message,
                       std::optional<std::uint64_t> placement_hash = {});
  /// A process that ends closes its connection. A silent one may still read the store.
  void remember_if_silent(const Follower& follower);
  /// Returns the demand of each follower in order, and then one for each of `silent_servers_`.
  std::vector<StoreDemand> list_demands();
  void update_membership();
  void update_backup_time();

  std::map<std::shared_ptr<Channel>, Follower> followers_;
  /// When each server that was disconnected in silence is forgotten, by its peer address.
  std::map<std::string, TimePoint> silent_servers_;
  /// Lets a follower that reconnects continue without the store.
  std::deque<Publication> recent_messages_;
  std::size_t recent_size_ = 0;
  AnnouncementPolicy announcement_policy_;
  proto::StreamMessage queued_announcements_;
  /// What the followers have reported since the last heartbeat.
  StoreActivity reported_activity_;
  /// The address and the zone of each replica, sorted.
  std::vector<std::pair<std::string, std::string>> members_;
  /// After a takeover, replicas keep their last membership until all have had time to reconnect.
  std::optional<TimePoint> membership_start_;
  std::vector<std::string> sql_addresses_;
  std::optional<TimePoint> backup_time_;
};

}  // namespace fenceline
