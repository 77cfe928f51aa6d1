#include "replication/announcement_policy.h"

#include <algorithm>
#include <ranges>

#include "cache/rendezvous_hashing.h"

namespace fenceline {
namespace {

/// Returns the replica with the highest of `scores`, and up to `count` - 1 others. Those are from
/// other zones than the first, if there are any.
MemberIds choose_owners(std::span<const StagingReplica> replicas,
                        std::span<const std::uint64_t> scores, std::size_t count) {
  MemberIds owners;
  std::string_view first_zone;
  while (owners.size() < std::min(count, replicas.size())) {
    const std::size_t best =
        std::ranges::max(std::views::iota(0UZ, replicas.size()), {}, [&](std::size_t index) {
          return std::tuple(!std::ranges::contains(owners, replicas[index].id),
                            first_zone.empty() || replicas[index].zone != first_zone,
                            scores[index]);
        });
    if (owners.empty()) first_zone = replicas[best].zone;
    owners.push_back(replicas[best].id);
  }
  return owners;
}

std::vector<std::uint64_t> compute_placement_scores(const ObjectReference& object,
                                                    std::span<const StagingReplica> replicas) {
  const std::uint64_t hash = get_default_placement(object.get_extent()).hash;
  std::vector<std::uint64_t> scores;
  for (const StagingReplica& replica : replicas)
    scores.push_back(compute_rendezvous_score(replica.id, hash));
  return scores;
}

}  // namespace

std::vector<std::uint64_t> AnnouncementPolicy::compute_balance_scores(
    std::span<const StagingReplica> replicas) {
  auto sizes = std::exchange(assigned_sizes_, {});
  std::uint64_t min_size = UINT64_MAX;
  for (const StagingReplica& replica : replicas) min_size = std::min(min_size, sizes[replica.id]);
  std::vector<std::uint64_t> scores;
  for (const StagingReplica& replica : replicas)
    scores.push_back(~(assigned_sizes_[replica.id] = sizes[replica.id] - min_size));
  return scores;
}

std::optional<Announcement> AnnouncementPolicy::make_announcement(
    const ObjectReference& object, bool is_rewrite, std::span<const StagingReplica> replicas,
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
  // Readers ask the owner of a manifest's default placement for its sections.
  const std::vector<std::uint64_t> scores =
      is_manifest ? compute_placement_scores(object, replicas) : compute_balance_scores(replicas);
  MemberIds owners = choose_owners(replicas, scores, is_rewrite ? 1 : 2);
  for (const MemberId owner : owners) assigned_sizes_[owner] += object.size;
  return Announcement{object, std::move(owners), is_rewrite};
}

void encode_announcement(const Announcement& announcement, proto::Announcement& message) {
  encode_reference(announcement.object, *message.mutable_object());
  for (const MemberId owner : announcement.owners) message.add_owners(owner.value);
  message.set_is_rewrite(announcement.is_rewrite);
}

Result<Announcement> decode_announcement(const proto::Announcement& message) {
  ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(message.object()));
  Announcement announcement{.object = object, .is_rewrite = message.is_rewrite()};
  for (const std::uint64_t owner : message.owners()) announcement.owners.push_back(MemberId{owner});
  return announcement;
}

}  // namespace fenceline
