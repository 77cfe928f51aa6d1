#include "cache/object_cache.h"

#include <fstream>

#include "common/checksum.h"
#include "common/concurrency.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"
#include "test_objects.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

class ObjectCacheTest : public testing::Test {
 protected:
  ObjectCacheTest() {
    store_.put_object(object_);
    cache_.emplace(store_, nullptr, CacheOptions{});
  }
  ~ObjectCacheTest() override { loop_.stop(); }

  void restart_with_disk_only() {
    cache_.emplace(
        store_, nullptr,
        CacheOptions{.memory_size = 0, .disk_size = 1 << 20, .directory = directory_.get_path()});
  }

  Result<SharedBytes> read_extent(const Extent& extent, RequestOptions options = {}) {
    return block_on(loop_.get_executor(), cache_->read_extent(extent, {}, options));
  }

  void hold_store_reads() {
    store_.before_read = [release = release_] { return release.wait(); };
  }

  /// Starts a read that continues after its caller's deadline.
  void abandon_read(RequestClass request_class) {
    EXPECT_EQ(get_error_code(read_extent(extent_, {request_class, make_deadline(1ms)})),
              ErrorCode::kTimeout);
  }

  const StoredObject object_ = make_test_object(1);
  const Extent extent_ = object_.reference.get_extent();
  const TemporaryDirectory directory_;
  EventLoop loop_{"test"};
  MemoryObjectStore store_;
  AsyncValue<Status> release_;
  std::optional<ObjectCache> cache_;
};

TEST_F(ObjectCacheTest, reads_each_range_from_store_once) {
  const SharedBytes part = object_.bytes.slice(100, 50);
  const Extent part_extent{extent_.object, 100, 50, compute_checksum(part.get_view())};
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
    EXPECT_EQ(expect_ok(read_extent(part_extent)), part);
  }
  EXPECT_EQ(store_.get_read_count(), 2);
}

TEST_F(ObjectCacheTest, prefers_slices_only_while_memory_is_nearly_full) {
  struct Decoded {
    std::size_t size = 2 << 20;
    std::size_t get_memory_size() const { return size; }
  };
  cache_.emplace(store_, nullptr, CacheOptions{.memory_size = 64 << 20});
  Extent extent = extent_;
  while (!cache_->get_memory().prefers_slices()) {
    ASSERT_LT(++extent.checksum.value - extent_.checksum.value, 32);
    cache_->get_memory().insert_decoded(extent, Decoded());
  }
  cache_->get_memory().erase_extent(extent);
  EXPECT_FALSE(cache_->get_memory().prefers_slices());
}

TEST_F(ObjectCacheTest, merges_concurrent_misses_and_applies_deadline_to_each) {
  hold_store_reads();
  for (int index = 0; index < 10; ++index) abandon_read(RequestClass::kLookup);
  release_.set({});
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
  EXPECT_EQ(store_.get_read_count(), 1);
}

TEST_F(ObjectCacheTest, does_not_queue_lookup_behind_scan) {
  hold_store_reads();
  // A call whose deadline expires before it reaches the event loop starts no read.
  wait_until([&] {
    abandon_read(RequestClass::kScan);
    return store_.get_read_count() == 1;
  });
  wait_until([&] {
    abandon_read(RequestClass::kLookup);
    return store_.get_read_count() == 2;
  });
  release_.set({});
  expect_ok(read_extent(extent_));
}

TEST_F(ObjectCacheTest, reports_store_failure_and_does_not_cache_it) {
  const StoredObject missing = make_test_object(2);
  EXPECT_EQ(get_error_code(read_extent(missing.reference.get_extent())), ErrorCode::kNotFound);
  store_.put_object({missing.reference, object_.bytes});
  EXPECT_EQ(get_error_code(read_extent(missing.reference.get_extent())), ErrorCode::kCorruptData);
  store_.put_object(missing);
  EXPECT_EQ(expect_ok(read_extent(missing.reference.get_extent())), missing.bytes);
}

TEST_F(ObjectCacheTest, reads_again_after_one_corrupt_response) {
  release_.set({});
  store_.before_read = [this] {
    store_.put_object({object_.reference,
                       store_.get_read_count() == 1 ? make_test_object(2).bytes : object_.bytes});
    return release_.wait();
  };
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
}

TEST_F(ObjectCacheTest, exception_fails_only_its_read) {
  store_.before_read = []() -> Task<Status> { throw std::out_of_range("injected"); };
  EXPECT_EQ(get_error_code(read_extent(extent_)), ErrorCode::kInternal);
  store_.before_read = nullptr;
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
}

TEST_F(ObjectCacheTest, inserts_only_verified_objects) {
  cache_->get_memory().insert_object({object_.reference, make_test_object(2).bytes});
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
  const StoredObject streamed = make_test_object(3);
  cache_->get_memory().insert_object(streamed);
  EXPECT_EQ(expect_ok(read_extent(streamed.reference.get_extent())), streamed.bytes);
}

TEST_F(ObjectCacheTest, serves_pinned_object_until_pin_is_released) {
  const StoredObject unwritten = make_test_object(2);
  const SharedBytes part = unwritten.bytes.slice(10, 20);
  const Extent extent{unwritten.reference.id, 10, 20, compute_checksum(part.get_view())};
  CachePin pin = cache_->get_pinned_objects().pin_object(unwritten);
  EXPECT_EQ(expect_ok(read_extent(extent)), part);
  pin.reset();
  EXPECT_FALSE(read_extent(extent));
}

TEST_F(ObjectCacheTest, separates_the_decoded_and_derived_forms_of_an_extent) {
  struct Form {
    std::size_t size;
    std::size_t get_memory_size() const { return size; }
  };
  struct OtherForm : Form {};
  MemoryTier& memory = cache_->get_memory();
  memory.insert_decoded(extent_, Form{1});
  memory.insert_derived(extent_, "a", Form{2});
  memory.insert_derived(extent_, "b", Form{3});
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
  EXPECT_EQ(memory.find_decoded<Form>(extent_)->size, 1);
  EXPECT_EQ(memory.find_derived<Form>(extent_, "a")->size, 2);
  EXPECT_EQ(memory.find_derived<Form>(extent_, "b")->size, 3);
  EXPECT_EQ(memory.find_derived<Form>(extent_, "c"), nullptr);
  EXPECT_EQ(memory.find_derived<OtherForm>(extent_, "a"), nullptr);
}

TEST_F(ObjectCacheTest, reads_from_disk_after_restart_unless_disk_is_corrupt) {
  const std::filesystem::path path = directory_.get_path() / "0.segment";
  restart_with_disk_only();
  expect_ok(read_extent(extent_));
  wait_until([&] { return exists(path) && file_size(path) > extent_.size; });
  restart_with_disk_only();
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
  EXPECT_EQ(store_.get_read_count(), 1);
  std::fstream(path).seekp(500) << "corrupt";
  EXPECT_EQ(expect_ok(read_extent(extent_)), object_.bytes);
  EXPECT_EQ(store_.get_read_count(), 2);
}

}  // namespace
}  // namespace fenceline
