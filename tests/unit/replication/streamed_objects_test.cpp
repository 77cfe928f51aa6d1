#include "replication/streamed_objects.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <random>
#include <ranges>
#include <set>

#include "catalog/table_version.h"
#include "replication/stream_publisher.h"
#include "support/memory_network.h"
#include "support/memory_object_store.h"

namespace fenceline {
namespace {

/// Writes the versions of one table as a transaction does. Its partitions do not compress.
class StreamedObjects : public testing::Test {
 protected:
  void create_table(int partition_count) {
    const auto definition = std::make_shared<TableDefinition>();
    definition->columns.push_back({.id = ColumnId{1}, .name = "month", .type = {TypeId::kBigint}});
    definition->partition_method = PartitionMethod::kRange;
    definition->partition_column = ColumnId{1};
    table_.definition = definition;
    for (int index = 0; index < partition_count; ++index) add_partition();
    commit_table();
  }

  void add_partition() {
    Partition partition{.name = "p", .bounds = {fmt::format("{:06}", ++partition_count_)}};
    while (partition.name.size() < 200) partition.name += static_cast<char>(random_());
    table_.partitions.add_partition(partition);
  }

  ObjectReference add_object(ObjectKind kind, std::string bytes) {
    const ObjectId id{{Epoch{1}, 1}, ++object_count_, kind};
    return objects_.emplace_back(make_stored_object(id, std::move(bytes))).reference;
  }

  EncodedObjects commit_table() {
    objects_.clear();
    auto pages = std::ranges::to<std::vector>(table_.partitions.get_pages());
    for (auto& page : pages) {
      if (page->reference || pages.size() == 1) continue;
      PartitionPage stored = *page;
      stored.reference = add_object(ObjectKind::kPartitionMapPage, encode_partition_page(stored));
      page = primary_.get_memory().insert_decoded(stored.reference->get_extent(), stored);
    }
    table_.partitions = PartitionMap(pages);
    const TableEntry entry{.version =
                               add_object(ObjectKind::kTableVersion, encode_table_version(table_))};
    primary_.get_memory().insert_decoded(entry.version.get_extent(), table_);
    const TableChange change{{}, std::exchange(version_, entry.version), entry};
    return encode_streamed_objects(objects_, {&change, 1}, primary_.get_memory());
  }

  /// Gives the follower the decoded form of the last commit's objects, as a lookup does.
  void load_on_follower() {
    for (const auto& page : table_.partitions.get_pages()) {
      if (page->reference)
        follower_.get_memory().insert_decoded(page->reference->get_extent(), *page);
    }
    follower_.get_memory().insert_decoded(version_.value().get_extent(), table_);
  }

  /// Returns how many of the last commit's objects the follower has afterwards.
  std::size_t receive_broadcast(const EncodedObjects& encoded) {
    for (const auto& object : encoded.broadcast.objects())
      receive_streamed_object(object, follower_);
    return std::ranges::count_if(objects_, [&](const StoredObject& object) {
      const auto bytes = find_stored_form(follower_.get_memory(), object.reference);
      EXPECT_TRUE(!bytes || bytes == object.bytes);
      return bytes.has_value();
    });
  }

  MemoryObjectStore store_;
  ObjectCache primary_{store_, nullptr, {}};
  ObjectCache follower_{store_, nullptr, {}};
  TableVersion table_;
  std::vector<StoredObject> objects_;

 private:
  std::optional<ObjectReference> version_;
  std::mt19937 random_{1};
  int partition_count_ = 0;
  std::uint32_t object_count_ = 0;
};

TEST_F(StreamedObjects, follower_with_the_base_rebuilds_a_chain_of_versions_from_deltas) {
  create_table(120);
  load_on_follower();
  for (int round = 0; round < 5; ++round) {
    add_partition();
    table_.partitions.remove_partition(0);
    const EncodedObjects encoded = commit_table();
    EXPECT_GT(objects_.front().bytes.size(), 24'000U);
    EXPECT_LT(encoded.broadcast.ByteSizeLong(), 500U);
    EXPECT_EQ(encoded.full_copies.size(), 1U);
    EXPECT_EQ(receive_broadcast(encoded), 1U);
  }
}

TEST_F(StreamedObjects, changed_and_split_pages_are_deltas) {
  create_table(400);
  load_on_follower();
  const std::size_t page_count = table_.partitions.get_pages().size();
  table_.partitions.remove_partition(100);
  while (table_.partitions.get_pages().size() == page_count) {
    add_partition();
    const EncodedObjects encoded = commit_table();
    EXPECT_LT(encoded.broadcast.ByteSizeLong(), 1000U);
    EXPECT_EQ(receive_broadcast(encoded), objects_.size());
  }
}

TEST_F(StreamedObjects, follower_without_the_base_ignores_a_delta) {
  create_table(120);
  add_partition();
  const EncodedObjects encoded = commit_table();
  EXPECT_EQ(receive_broadcast(encoded), 0U);
  receive_streamed_object(encoded.full_copies.at(0), follower_);
  EXPECT_EQ(receive_broadcast({}), 1U);
}

TEST_F(StreamedObjects, corrupt_delta_is_never_cached_as_other_bytes) {
  create_table(120);
  load_on_follower();
  add_partition();
  const EncodedObjects intact = commit_table();
  const std::size_t size = intact.broadcast.objects(0).compressed_content().size();
  std::size_t accepted_count = 0;
  for (std::size_t offset = 0; offset < size; ++offset) {
    EncodedObjects corrupt = intact;
    (*corrupt.broadcast.mutable_objects(0)->mutable_compressed_content())[offset] ^= 1;
    accepted_count += receive_broadcast(corrupt);
    follower_.get_memory().erase_extent(objects_.front().reference.get_extent());
  }
  EXPECT_LT(accepted_count, size / 10);
}

TEST_F(StreamedObjects, large_delta_is_not_broadcast) {
  create_table(10);
  for (int index = 0; index < 100; ++index) add_partition();
  const EncodedObjects encoded = commit_table();
  EXPECT_TRUE(encoded.broadcast.objects().empty());
  EXPECT_EQ(encoded.full_copies.size(), 1U);
}

TEST_F(StreamedObjects, full_copy_reaches_the_standby_and_the_first_owners_in_the_pool) {
  constexpr std::uint16_t kReplicaCount = 20;
  asio::io_context context;
  MemoryNetwork network{context.get_executor()};
  StreamPublisher publisher;
  network.add_service(PeerService::kLogStream, [&](const std::shared_ptr<Channel>& channel) {
    return ChannelHandlers{[&, channel](std::string_view bytes) {
      proto::FollowerReport report;
      ASSERT_TRUE(report.ParseFromString(bytes));
      publisher.handle_report(channel, report);
    }};
  });
  // The standby has port 0.
  std::vector<PoolMember> members;
  std::vector<std::shared_ptr<Channel>> channels;
  std::set<MemberId> holders;
  for (std::uint16_t port = 0; port <= kReplicaCount; ++port) {
    const NetworkAddress address{"follower", port};
    if (port > 0) members.push_back({address});
    const auto on_message = [&, address](std::string_view bytes) {
      if (bytes.size() > kMaxBroadcastSize) holders.insert(compute_member_id(address));
    };
    proto::FollowerReport report;
    report.set_peer_address(format_as(address));
    report.set_is_candidate(port == 0);
    channels.push_back(network.connect({"primary", 1}, PeerService::kLogStream, {on_message}));
    channels.back()->send_message(report.SerializeAsString());
  }
  context.run();
  create_table(120);
  add_partition();
  publisher.publish_objects(1, commit_table());
  context.restart();
  context.run();

  std::set<MemberId> expected = {compute_member_id({"follower", 0})};
  const Placement placement = get_default_placement(objects_.front().reference.get_extent());
  for (std::size_t rank = 0; rank < StreamPublisher::kHolderCount; ++rank) {
    CachePool pool(&network);
    pool.set_members(members, {{"reader", 1}});
    const MemberId owner = pool.find_owner(placement).value();
    expected.insert(owner);
    std::erase_if(members,
                  [&](const auto& member) { return compute_member_id(member.address) == owner; });
  }
  EXPECT_EQ(holders, expected);
}

}  // namespace
}  // namespace fenceline
