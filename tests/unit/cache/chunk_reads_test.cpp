#include "cache/chunk_reads.h"

#include "cache/chunk_request.pb.h"
#include "common/concurrency.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "test_objects.h"

namespace fenceline {
namespace {

class ChunkReadsTest : public testing::Test {
 protected:
  ChunkReadsTest() { store_.put_object(object_); }

  std::string get_bytes(std::uint64_t offset, std::uint64_t size) const {
    return std::string(object_.bytes.get_view().substr(offset, size));
  }

  Extent make_extent(std::uint64_t offset) const {
    const StoredObject part = make_stored_object({}, get_bytes(offset, kExtentSize));
    return {object_.reference.id, offset, kExtentSize, part.reference.checksum};
  }

  Result<SharedBytes> request_chunks(const std::vector<Extent>& extents, ByteRange chunk) {
    proto::ChunkRequest request;
    for (const Extent& extent : extents) {
      proto::ChunkSource& source = *request.add_sources();
      encode_reference({extent.object, extent.size, extent.checksum}, *source.mutable_extent());
      source.set_offset(extent.offset);
      source.add_chunk_offsets(chunk.offset);
      source.add_chunk_sizes(chunk.length);
    }
    return run_to_completion(answer_chunk_request(reader_, request.SerializeAsString(), {}));
  }

  static constexpr std::uint64_t kExtentSize = 1000;
  const StoredObject object_ = make_test_object(1, 3 << 20);
  MemoryObjectStore store_;
  ObjectCache cache_{store_, nullptr, {}};
  LocalReader& reader_ = cache_.get_local_reader();
};

TEST_F(ChunkReadsTest, owner_returns_the_chunks_of_cached_extents_and_never_reads_the_store) {
  cache_.get_memory().insert_bytes(make_extent(5000), SharedBytes(get_bytes(5000, kExtentSize)),
                                   false);
  const SharedBytes reply = expect_ok(request_chunks({make_extent(0), make_extent(5000)}, {7, 20}));
  EXPECT_EQ(reply.get_view(), std::string({0, 22, 0, 20}) + get_bytes(5007, 20));
  EXPECT_EQ(store_.get_read_count(), 0);
}

TEST_F(ChunkReadsTest, owner_rejects_malformed_requests) {
  EXPECT_FALSE(request_chunks({make_extent(0)}, {kExtentSize, 1}));
  EXPECT_FALSE(request_chunks({make_extent(0)}, {1, std::numeric_limits<std::uint64_t>::max()}));
  EXPECT_FALSE(request_chunks(std::vector(1000, make_extent(0)), {0, 1}));
  EXPECT_FALSE(run_to_completion(answer_chunk_request(reader_, "\xff", {})));
}

TEST_F(ChunkReadsTest, nearby_extents_share_a_store_request_and_enter_no_cache) {
  std::vector<ChunkRead> reads;
  for (const std::uint64_t offset : {9000U, 2U << 20, 0U})
    reads.push_back({make_extent(offset), {{500, 10}, {3, 4}}});
  expect_ok(run_to_completion(read_stored_chunks(reader_, reads, {RequestClass::kScan})));
  EXPECT_EQ(store_.get_read_count(), 2);
  for (const ChunkRead& read : reads) {
    const std::uint64_t offset = read.extent.offset;
    const RowGroupPages group = parse_pages(read.result.value(), 2).value();
    EXPECT_EQ(group.pages.at(0).columns[0], get_bytes(offset + 500, 10));
    EXPECT_EQ(group.pages.at(0).columns[1], get_bytes(offset + 3, 4));
    EXPECT_FALSE(reader_.read_cached(read.extent));
  }
}

TEST_F(ChunkReadsTest, fails_if_a_byte_outside_the_chunks_is_corrupt_in_the_store) {
  std::vector<ChunkRead> reads = {{make_extent(0), {{0, 10}}}};
  std::string bytes(object_.bytes.get_view());
  bytes[900] ^= 1;
  store_.put_object(make_stored_object(object_.reference.id, std::move(bytes)));
  const Status status =
      run_to_completion(read_stored_chunks(reader_, reads, {RequestClass::kScan}));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kCorruptData);
}

}  // namespace
}  // namespace fenceline
