#include "replication/announcement_policy.h"

#include <gtest/gtest.h>

#include <map>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr std::array<StagingReplica, 6> kReplicas{
    {{{0}, "a"}, {{1}, "a"}, {{2}, "b"}, {{3}, "b"}, {{4}, "c"}, {{5}, "c"}}};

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

TEST(AnnouncementPolicy, spreads_objects_evenly_with_owners_in_two_zones) {
  AnnouncementPolicy policy;
  const auto announce_object = [&](ObjectKind kind) {
    return policy.make_announcement(make_object(kind, 4 << 20), false, kReplicas, kStartTime);
  };
  std::map<MemberId, int> object_counts;
  for (int index = 0; index < 30; ++index) {
    const ObjectKind kind = index % 10 == 0  ? ObjectKind::kManifest
                            : index % 2 == 0 ? ObjectKind::kBlock
                                             : ObjectKind::kIndex;
    const MemberIds owners = announce_object(kind).value().owners;
    ASSERT_EQ(owners.size(), 2);
    EXPECT_NE(kReplicas[owners[0].value].zone, kReplicas[owners[1].value].zone);
    for (const MemberId owner : owners) ++object_counts[owner];
  }
  for (const StagingReplica& replica : kReplicas) EXPECT_NEAR(object_counts[replica.id], 10, 1);
  EXPECT_FALSE(announce_object(ObjectKind::kTableVersion));
  EXPECT_FALSE(policy.make_announcement(make_object(ObjectKind::kBlock, 1), false, {}, kStartTime));
}

TEST(AnnouncementPolicy, uses_the_replicas_of_a_single_zone) {
  for (const std::size_t count : {1, 2}) {
    const auto announcement = AnnouncementPolicy().make_announcement(
        make_object(ObjectKind::kBlock, 1), false, std::span(kReplicas).first(count), kStartTime);
    EXPECT_EQ(announcement.value().owners,
              (count == 1 ? MemberIds{MemberId{0}} : MemberIds{MemberId{0}, MemberId{1}}));
  }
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
  for (const MemberIds& owners : {MemberIds{MemberId{0}, MemberId{7}}, MemberIds()}) {
    const Announcement announcement{make_object(ObjectKind::kBlock, 5), owners, owners.empty()};
    proto::Announcement message;
    encode_announcement(announcement, message);
    const Announcement decoded = expect_ok(decode_announcement(message));
    EXPECT_EQ(decoded.object, announcement.object);
    EXPECT_EQ(decoded.owners, owners);
    EXPECT_EQ(decoded.is_rewrite, owners.empty());
  }
  EXPECT_EQ(get_error_code(decode_announcement({})), ErrorCode::kCorruptData);
}

}  // namespace
}  // namespace fenceline
