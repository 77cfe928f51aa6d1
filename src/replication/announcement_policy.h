#pragma once

#include <span>

#include "cache/announcement.h"
#include "common/clock.h"
#include "replication/stream_messages.pb.h"

namespace fenceline {

/// Decides which uploaded objects the primary announces, and which replica stages each. Performs no
/// I/O and reads no clock.
class AnnouncementPolicy {
 public:
  /// Staging a smaller block or index object saves few misses for its request.
  static constexpr std::uint64_t kMinLargeObjectSize = 256 << 10;
  /// Limit the announcements of small objects and of rewrites. Rewrites leave half of the burst.
  static constexpr int kLimitedObjectsPerSecond = 100;
  static constexpr int kLimitedBurstCount = 2048;

  /// `replicas` can stage objects. Returns nothing if `object` is not to be announced.
  std::optional<Announcement> make_announcement(const ObjectReference& object, bool is_rewrite,
                                                std::span<const MemberId> replicas, TimePoint now);

 private:
  /// When the whole burst is available again.
  TimePoint refill_time_;
  // Apart, so that blocks spread evenly however the kinds of objects alternate.
  std::size_t block_count_ = 0;
  std::size_t index_count_ = 0;
};

void encode_announcement(const Announcement& announcement, proto::Announcement& message);
/// Errors: kCorruptData.
[[nodiscard]] Result<Announcement> decode_announcement(const proto::Announcement& message);

}  // namespace fenceline
