#include "replication/announcement_policy.h"

#include <gtest/gtest.h>

#include <map>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr std::array kReplicas{MemberId{1}, MemberId{2}};

ObjectReference make_object(ObjectKind kind, std::uint64_t size) {
  return {{{Epoch{1}, 2}, 3, kind}, size, Checksum{4}};
}

/// Offers `count` objects at once.
int count_announcements(AnnouncementPolicy& policy, int count, const ObjectReference& object,
                        bool is_rewrite, TimePoint now = kStartTime) {
  int announced_count = 0;
  while (count-- > 0)
    announced_count += policy.make_announcement(object, is_rewrite, kReplicas, now).has_value();
  return announced_count;
}

TEST(AnnouncementPolicy, spreads_blocks_evenly_and_leaves_manifests_to_their_placement) {
  AnnouncementPolicy policy;
  const auto announce_object = [&](ObjectKind kind) {
    return policy.make_announcement(make_object(kind, 4 << 20), false, kReplicas, kStartTime);
  };
  std::map<MemberId, int> block_counts;
  for (int index = 0; index < 10; ++index) {
    ++block_counts[announce_object(ObjectKind::kBlock).value().owner.value()];
    EXPECT_TRUE(announce_object(ObjectKind::kIndex).value().owner);
  }
  EXPECT_EQ(block_counts, (std::map<MemberId, int>{{kReplicas[0], 5}, {kReplicas[1], 5}}));
  EXPECT_FALSE(announce_object(ObjectKind::kManifest).value().owner);
  EXPECT_FALSE(announce_object(ObjectKind::kTableVersion));
  EXPECT_FALSE(policy.make_announcement(make_object(ObjectKind::kBlock, 1), false, {}, kStartTime));
}

TEST(AnnouncementPolicy, limits_rewrites_and_small_objects_but_not_large_ones) {
  AnnouncementPolicy policy;
  const ObjectReference small_block = make_object(ObjectKind::kBlock, 16 << 10);
  const ObjectReference large_block = make_object(ObjectKind::kBlock, 4 << 20);
  EXPECT_EQ(count_announcements(policy, 10'000, large_block, true), 1024);
  EXPECT_EQ(count_announcements(policy, 1'080'000, small_block, false), 1024);
  EXPECT_EQ(count_announcements(policy, 10'000, large_block, false), 10'000);
  EXPECT_EQ(count_announcements(policy, 10'000, small_block, false, kStartTime + 1s), 100);
}

TEST(AnnouncementPolicy, announcements_round_trip) {
  for (const std::optional<MemberId> owner : {std::optional(MemberId{0}), {}}) {
    const Announcement announcement{make_object(ObjectKind::kBlock, 5), owner, !owner};
    proto::Announcement message;
    encode_announcement(announcement, message);
    const Announcement decoded = expect_ok(decode_announcement(message));
    EXPECT_EQ(decoded.object, announcement.object);
    EXPECT_EQ(decoded.owner, owner);
    EXPECT_EQ(decoded.is_rewrite, !owner);
  }
  EXPECT_EQ(get_error_code(decode_announcement({})), ErrorCode::kCorruptData);
}

}  // namespace
}  // namespace fenceline
