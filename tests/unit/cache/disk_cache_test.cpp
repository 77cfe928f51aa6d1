#include "cache/disk_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <fstream>
#include <thread>

#include "support/temporary_directory.h"
#include "test_objects.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kCapacity = 1 << 20;

class DiskCacheTest : public testing::Test {
 protected:
  void open_cache(std::uint64_t capacity = kCapacity,
                  DiskAdmission admission = DiskAdmission::kSecondMiss) {
    cache_.emplace(directory_, capacity, admission);
  }

  void write_object(const StoredObject& object) {
    cache_->write(object.reference.get_extent(), object.bytes.get_view());
  }

  void write_objects(std::uint32_t first_index, std::uint32_t count) {
    for (std::uint32_t i = 0; i < count; ++i) write_object(make_test_object(first_index + i));
  }

  /// Returns false for a miss, and fails the test for wrong bytes.
  bool read_object(const StoredObject& object) {
    const std::optional<SharedBytes> bytes = cache_->read(object.reference.get_extent());
    EXPECT_TRUE(!bytes || *bytes == object.bytes);
    return bytes.has_value();
  }

  std::uint32_t count_hits(std::uint32_t first_index, std::uint32_t count) {
    std::uint32_t hit_count = 0;
    for (std::uint32_t i = 0; i < count; ++i)
      hit_count += read_object(make_test_object(first_index + i));
    return hit_count;
  }

  std::uint64_t measure_directory() const {
    std::uint64_t size = 0;
    for (const auto& file : std::filesystem::directory_iterator(directory_))
      size += file.file_size();
    return size;
  }

  const TemporaryDirectory temporary_directory_;
  const std::filesystem::path directory_ = temporary_directory_.get_path() / "cache";
  std::optional<DiskCache> cache_;
};

RC_GTEST_FIXTURE_PROP(DiskCacheTest, stays_within_capacity_through_restarts, ()) {
  using Step = std::pair<std::uint8_t, std::uint8_t>;
  std::uint64_t capacity = kCapacity;
  const auto admission = *rc::gen::element(DiskAdmission::kFirstMiss, DiskAdmission::kSecondMiss);
  open_cache(capacity, admission);
  for (const auto& [action, index] : *rc::gen::scale(3, rc::gen::arbitrary<std::vector<Step>>())) {
    const StoredObject object = make_test_object(index, index * 300);
    if (action % 32 == 31) open_cache(capacity = index * 8000, admission);
    if (!read_object(object)) write_object(object);
    RC_ASSERT(measure_directory() <= capacity);
  }
}

TEST_F(DiskCacheTest, keeps_derived_values_only_when_full_and_across_restarts) {
  open_cache();
  const Extent source = make_test_object(5000).reference.get_extent();
  cache_->write_derived(source, "key", "rows");
  EXPECT_EQ(cache_->read_derived(source, "key"), std::nullopt);
  write_objects(0, 2000);
  cache_->write_derived(source, "key", "rows");
  open_cache();
  EXPECT_EQ(cache_->read_derived(source, "key"), "rows");
  EXPECT_EQ(cache_->read_derived(source, "other key"), std::nullopt);
  EXPECT_EQ(cache_->read_derived(make_test_object(5001).reference.get_extent(), "key"),
            std::nullopt);
}

TEST_F(DiskCacheTest, derived_values_replace_their_extents) {
  open_cache();
  write_objects(0, 2000);
  const StoredObject cached = make_test_object(0);
  const StoredObject uncached = make_test_object(5000);
  ASSERT_TRUE(read_object(cached));
  for (int key = 0; key < 3; ++key) {
    for (const StoredObject& object : {cached, uncached}) {
      if (!read_object(object)) write_object(object);
      cache_->write_derived(object.reference.get_extent(), std::to_string(key), "rows");
    }
  }
  EXPECT_EQ(cache_->read_derived(cached.reference.get_extent(), "2"), "rows");
  for (std::uint32_t index = 10'000; index < 30'000; ++index)
    cache_->write_derived(make_test_object(index).reference.get_extent(), "key", "rows");
  EXPECT_FALSE(read_object(cached));
  EXPECT_FALSE(read_object(uncached));
  EXPECT_EQ(cache_->read_derived(make_test_object(20'000).reference.get_extent(), "key"), "rows");
  EXPECT_LE(measure_directory(), kCapacity);
}

TEST_F(DiskCacheTest, admits_an_extent_from_which_many_values_are_derived) {
  open_cache();
  write_objects(0, 2000);
  const StoredObject object = make_test_object(5000);
  int miss_count = 0;
  for (int key = 0; key < 100; ++key) {
    if (!read_object(object)) {
      ++miss_count;
      write_object(object);
    }
    cache_->write_derived(object.reference.get_extent(), std::to_string(key), "rows");
  }
  EXPECT_EQ(miss_count, 5);
}

RC_GTEST_FIXTURE_PROP(DiskCacheTest, recovers_from_any_damage_to_segment, ()) {
  open_cache();
  write_objects(0, 20);
  for (const auto& [name, size] : {std::pair("0.segment", 21'000), std::pair("0.keys", 250)}) {
    const auto offsets = rc::gen::resize(100, rc::gen::inRange(0, size));
    for (const int offset : *rc::gen::scale(0.1, rc::gen::container<std::vector<int>>(offsets))) {
      std::fstream(directory_ / name).seekp(offset).put('\1');
    }
    std::filesystem::resize_file(directory_ / name, *offsets);
  }
  if (*rc::gen::arbitrary<bool>()) open_cache();
  count_hits(0, 20);
  write_objects(0, 20);
  RC_ASSERT(count_hits(0, 20) == 20U);
}

TEST_F(DiskCacheTest, keeps_entries_across_restarts) {
  for (std::uint32_t round = 0; round < 3; ++round) {
    open_cache();
    write_objects(round * 200, 100);
    write_object(make_test_object(1000 + round, 0));
    write_objects(round * 200 + 100, 100);
  }
  open_cache();
  EXPECT_EQ(count_hits(0, 600), 600);
}

TEST_F(DiskCacheTest, misses_entry_of_other_database_with_same_id_and_size) {
  open_cache();
  write_object(make_test_object(1, 1000, 1));
  open_cache();
  EXPECT_FALSE(read_object(make_test_object(1, 1000, 2)));
}

TEST_F(DiskCacheTest, does_not_identify_extents_by_checksum_alone) {
  open_cache();
  const StoredObject object = make_test_object(1);
  write_object(object);
  Extent other_extent = object.reference.get_extent();
  ++other_extent.object.counter;
  EXPECT_FALSE(cache_->contains(other_extent));
}

TEST_F(DiskCacheTest, keeps_entries_in_use_and_evicts_others) {
  open_cache(kCapacity, DiskAdmission::kFirstMiss);
  write_objects(0, 40);
  for (std::uint32_t round = 1; round <= 20; ++round) {
    ASSERT_EQ(count_hits(0, 40), 40) << "round=" << round;
    write_objects(round * 1000, 500);
  }
  EXPECT_EQ(count_hits(1000, 500), 0);
  EXPECT_EQ(count_hits(20'000, 500), 500);
}

TEST_F(DiskCacheTest, keeps_idle_working_set_during_scan_of_20_times_its_capacity) {
  for (const DiskAdmission admission : {DiskAdmission::kSecondMiss, DiskAdmission::kFirstMiss}) {
    std::filesystem::remove_all(directory_);
    open_cache(kCapacity, admission);
    write_objects(0, 800);
    write_objects(1000, 20'000);
    EXPECT_EQ(count_hits(0, 800), admission == DiskAdmission::kSecondMiss ? 800 : 0);
  }
}

TEST_F(DiskCacheTest, admits_metadata_and_repeated_row_groups_when_full) {
  open_cache();
  write_objects(0, 2000);
  // Each entry is admitted at its second miss, and then read once.
  for (std::uint32_t first_index = 10'000; first_index < 13'000; first_index += 10) {
    write_objects(first_index, 10);
    EXPECT_LE(count_hits(first_index, 10), 1);
    write_objects(first_index, 10);
    EXPECT_EQ(count_hits(first_index, 10), 10);
  }
  StoredObject manifest = make_test_object(20'000);
  manifest.reference.id.kind = ObjectKind::kManifest;
  write_object(manifest);
  EXPECT_TRUE(read_object(manifest));
}

TEST_F(DiskCacheTest, replaces_a_segment_that_cannot_be_opened) {
  std::filesystem::create_directories(directory_ / "0.segment");
  open_cache();
  write_objects(0, 10);
  EXPECT_EQ(count_hits(0, 10), 10);
}

TEST_F(DiskCacheTest, only_misses_if_directory_is_unusable) {
  std::ofstream(directory_) << "a regular file";
  open_cache();
  write_objects(0, 10);
  EXPECT_EQ(count_hits(0, 10), 0);
}

TEST_F(DiskCacheTest, serves_reads_during_evictions) {
  open_cache();
  std::vector<std::jthread> threads;
  for (std::uint32_t seed = 1; seed <= 4; ++seed) {
    threads.emplace_back([this, seed] {
      std::minstd_rand random(seed);
      for (int step = 0; step < 5000; ++step) {
        const StoredObject object = make_test_object(random() % 2000);
        if (!read_object(object)) write_object(object);
      }
    });
  }
  threads.clear();
  EXPECT_LE(measure_directory(), kCapacity);
}

}  // namespace
}  // namespace fenceline
