#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "cache/announcement.h"
#include "common/clock.h"
#include "replication/stream_messages.pb.h"

namespace fenceline {

struct StagingReplica {
  MemberId id;
  /// Empty if the replica is a zone of its own.
  std::string_view zone;
};

/// Decides which uploaded objects the primary announces, and which replicas stage each. Performs no
/// I/O and reads no clock.
class AnnouncementPolicy {
 public:
  /// Staging a smaller block or index object saves few misses for its request.
  static constexpr std::uint64_t kMinLargeObjectSize = 256 << 10;
  /// Limit the announcements of small objects and of rewrites. Rewrites leave half of the burst.
  static constexpr int kLimitedObjectsPerSecond = 100;
  static constexpr int kLimitedBurstCount = 2048;

  /// `replicas` can stage objects. Returns nothing if `object` is not to be announced. A rewrite
  /// gets one owner, and any other object two.
  std::optional<Announcement> make_announcement(const ObjectReference& object, bool is_rewrite,
                                                std::span<const StagingReplica> replicas,
                                                TimePoint now);

 private:
  /// Returns one for each of `replicas`. The highest is that of the one with the fewest bytes.
  std::vector<std::uint64_t> compute_balance_scores(std::span<const StagingReplica> replicas);

  /// When the whole burst is available again.
  TimePoint refill_time_;
  /// The bytes that each replica has been assigned beyond the one with the fewest.
  absl::flat_hash_map<MemberId, std::uint64_t> assigned_sizes_;
};

void encode_announcement(const Announcement& announcement, proto::Announcement& message);
/// Errors: kCorruptData.
[[nodiscard]] Result<Announcement> decode_announcement(const proto::Announcement& message);

}  // namespace fenceline
