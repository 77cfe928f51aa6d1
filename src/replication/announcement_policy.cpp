#include "replication/announcement_policy.h"

#include <algorithm>

namespace fenceline {

std::optional<Announcement> AnnouncementPolicy::make_announcement(
    const ObjectReference& object, bool is_rewrite, std::span<const MemberId> replicas,
    TimePoint now) {
  const ObjectKind kind = object.id.kind;
  const bool is_manifest = kind == ObjectKind::kManifest;
  if (replicas.empty() ||
      (!is_manifest && kind != ObjectKind::kBlock && kind != ObjectKind::kIndex))
    return std::nullopt;
  if (is_rewrite || (!is_manifest && object.size < kMinLargeObjectSize)) {
    constexpr Duration kInterval = Duration(std::chrono::seconds(1)) / kLimitedObjectsPerSecond;
    if (refill_time_ >= now + kInterval * (kLimitedBurstCount / (is_rewrite ? 2 : 1)))
      return std::nullopt;
    refill_time_ = std::max(refill_time_, now) + kInterval;
  }
  Announcement announcement{.object = object, .is_rewrite = is_rewrite};
  std::size_t& count = kind == ObjectKind::kBlock ? block_count_ : index_count_;
  if (!is_manifest) announcement.owner = replicas[count++ % replicas.size()];
  return announcement;
}

void encode_announcement(const Announcement& announcement, proto::Announcement& message) {
  encode_reference(announcement.object, *message.mutable_object());
  if (announcement.owner) message.set_owner(announcement.owner->value);
  message.set_is_rewrite(announcement.is_rewrite);
}

Result<Announcement> decode_announcement(const proto::Announcement& message) {
  ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(message.object()));
  Announcement announcement{.object = object, .is_rewrite = message.is_rewrite()};
  if (message.has_owner()) announcement.owner = MemberId{message.owner()};
  return announcement;
}

}  // namespace fenceline
