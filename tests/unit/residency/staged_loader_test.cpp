#include "residency/staged_loader.h"

#include <gtest/gtest.h>

#include "cache/peer_server.h"
#include "common/checksum.h"
#include "common/concurrency.h"
#include "support/memory_network.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

StoredObject make_block(std::uint32_t counter) {
  return make_stored_object({{Epoch{1}, 1}, counter, ObjectKind::kBlock},
                            fmt::format("content of block {}", counter));
}

/// A provisional owner with a disk, and a reader without one.
class StagedLoaderTest : public testing::Test {
 protected:
  StagedLoaderTest() {
    serve_peers(network_,
                {{PeerRequestKind::kResidentRange,
                  std::bind_front(&StagedLoader::answer_request, &owner_)}},
                owner_cache_.get_pool());
    const std::vector<PoolMember> members{{kOwnerAddress}, {kReaderAddress}};
    reader_cache_.get_pool().set_members(members, members[1]);
  }
  ~StagedLoaderTest() override { loop_.stop(); }

  void announce_object(const ObjectReference& object) {
    owner_.handle_announcement({object, {compute_member_id(kOwnerAddress)}});
    reader_.handle_announcement({object, {compute_member_id(kOwnerAddress)}});
  }

  bool is_staged(const StoredObject& block) {
    return owner_cache_.get_local_reader().has_on_disk(block.reference.get_extent());
  }

  /// Checks the bytes that the reader gets, and returns the store requests that it made.
  std::size_t count_store_reads(const StoredObject& block) {
    const std::size_t earlier_count = reader_store_.get_read_count();
    const SharedBytes bytes =
        expect_ok(block_on(loop_.get_executor(), reader_cache_.get_local_reader().read_extent(
                                                     block.reference.get_extent(), {})));
    EXPECT_EQ(bytes.get_view(), block.bytes.get_view());
    return reader_store_.get_read_count() - earlier_count;
  }

  const NetworkAddress kOwnerAddress{"owner", 1};
  const NetworkAddress kReaderAddress{"reader", 1};
  TemporaryDirectory directory_;
  MemoryObjectStore owner_store_;
  MemoryObjectStore reader_store_;
  EventLoop loop_{"test"};
  MemoryNetwork network_{loop_.get_executor()};
  ObjectCache owner_cache_{
      owner_store_, nullptr, {.disk_size = 16 << 20, .directory = directory_.get_path()}};
  ObjectCache reader_cache_{reader_store_,
                            &network_,
                            {.peer_timeouts = {std::chrono::minutes(1), std::chrono::minutes(1)}}};
  StagedLoader owner_{owner_store_, owner_cache_, loop_.get_executor(),
                      compute_member_id(kOwnerAddress), 0};
  StagedLoader reader_{reader_store_, reader_cache_, loop_.get_executor(),
                       compute_member_id(kReaderAddress), 0};
};

TEST_F(StagedLoaderTest, lost_stale_and_corrupt_announcements_cost_one_store_read) {
  const StoredObject lost = make_block(1);
  const StoredObject absent = make_block(2);
  const StoredObject corrupt = make_block(3);
  const StoredObject misplaced = make_block(4);
  const StoredObject valid = make_block(5);
  for (const StoredObject& block : {lost, absent, corrupt, misplaced, valid}) {
    reader_store_.put_object(block);
    if (block.reference != absent.reference) owner_store_.put_object(block);
  }
  reader_.handle_announcement({lost.reference, {compute_member_id(kOwnerAddress)}});
  announce_object(absent.reference);
  announce_object({corrupt.reference.id, corrupt.reference.size, Checksum{1}});
  reader_.handle_announcement({misplaced.reference, {MemberId{1}}});
  announce_object(valid.reference);
  wait_until([&] { return is_staged(valid); });
  EXPECT_EQ(owner_store_.get_read_count(), 3);

  EXPECT_EQ(count_store_reads(valid), 0);
  for (const StoredObject& block : {lost, absent, corrupt, misplaced}) {
    EXPECT_FALSE(is_staged(block));
    EXPECT_EQ(count_store_reads(block), 1);
  }
}

TEST_F(StagedLoaderTest, reads_the_second_copy_if_the_first_owner_is_lost) {
  const StoredObject block = make_block(1);
  owner_store_.put_object(block);
  for (StagedLoader* loader : {&owner_, &reader_})
    loader->handle_announcement({block.reference, {MemberId{1}, compute_member_id(kOwnerAddress)}});
  wait_until([&] { return is_staged(block); });
  EXPECT_EQ(count_store_reads(block), 0);
}

TEST_F(StagedLoaderTest, another_replica_loads_the_whole_block_if_both_owners_are_lost) {
  const StoredObject block = make_block(1);
  owner_store_.put_object(block);
  reader_store_.put_object(block);
  reader_cache_.get_pool().set_members(std::array{PoolMember{kOwnerAddress}}, {kReaderAddress});
  // A takeover publishes the transactions of earlier epochs.
  LogState state;
  state.lsn = Lsn{1};
  state.epochs[Epoch{2}] = {};
  for (StagedLoader* loader : {&owner_, &reader_}) {
    loader->handle_announcement({block.reference, {MemberId{1}, MemberId{2}}});
    loader->handle_slot(state, {});
  }
  const auto read_byte = [&](std::uint64_t offset) {
    const std::string_view expected = block.bytes.get_view().substr(offset, 1);
    const Extent extent{block.reference.id, offset, 1, compute_checksum(expected)};
    auto read = reader_cache_.get_local_reader().read_extent(extent, {});
    EXPECT_EQ(expect_ok(block_on(loop_.get_executor(), std::move(read))).get_view(), expected);
  };
  read_byte(0);
  wait_until([&] { return is_staged(block); });
  // The first reader asks the store too if the load is late.
  const std::size_t earlier_count = reader_store_.get_read_count();
  for (std::uint64_t offset = 1; offset < block.bytes.size(); ++offset) read_byte(offset);
  EXPECT_EQ(reader_store_.get_read_count(), earlier_count);
  EXPECT_EQ(owner_store_.get_read_count(), 1);
}

TEST_F(StagedLoaderTest, ignores_an_object_with_the_same_id_and_other_bytes) {
  const StoredObject block = make_block(1);
  const StoredObject foreign = make_stored_object(block.reference.id, "CONTENT OF BLOCK 1");
  reader_store_.put_object(block);
  owner_store_.put_object(foreign);
  announce_object(foreign.reference);
  wait_until([&] { return is_staged(foreign); });
  EXPECT_EQ(count_store_reads(block), 1);
}

}  // namespace
}  // namespace fenceline
