// Runs the disk cache through seeded sequences of reads, restarts and damage to its directory.

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "cache/disk_cache.h"
#include "common/file.h"
#include "support/descriptor_shortage.h"
#include "support/temporary_directory.h"
#include "test_objects.h"

namespace fenceline {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kSeedCount = 10;
constexpr int kFaultsPerSeed = 12;
/// Four segments. The objects have 1.5 times this size, so segments are evicted.
constexpr std::uint64_t kCapacity = 256 << 10;
constexpr std::uint32_t kObjectCount = 96;
constexpr std::uint32_t kWorkingSetCount = 16;

/// Makes writes past `size` short or fail, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t size) : previous_handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    getrlimit(RLIMIT_FSIZE, &previous_limit_);
    const rlimit limit{size, previous_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &previous_limit_);
    std::ignore = std::signal(SIGXFSZ, previous_handler_);
  }

 private:
  void (*previous_handler_)(int);
  rlimit previous_limit_{};
};

/// Every `database` has the same object IDs and sizes, and other bytes.
std::vector<StoredObject> make_objects(std::uint32_t database) {
  std::vector<StoredObject> objects;
  objects.reserve(kObjectCount);
  for (std::uint32_t index = 0; index < kObjectCount; ++index)
    objects.push_back(make_test_object(index, 1 + index * 85, database));
  return objects;
}

class DiskFaultTest : public testing::Test {
 protected:
  /// Calls `inject_fault` between reads and restarts. No read may return wrong bytes, and after
  /// the last fault the cache must hold a working set again.
  void run_seeds(const std::function<void()>& inject_fault) {
    for (std::uint32_t seed = 1; seed <= kSeedCount; ++seed) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed);
      random_.seed(seed);
      fs::remove_all(directory_);
      open_cache();
      for (int round = 0; round < kFaultsPerSeed; ++round) {
        read_random_objects(objects_);
        inject_fault();
        if (draw_index(2) == 0) open_cache();
      }
      EXPECT_EQ(wrong_read_count_, 0U);
      EXPECT_TRUE(recover_working_set());
    }
  }

  std::size_t draw_index(std::size_t count) { return random_() % count; }

  void open_cache() { cache_.emplace(directory_, kCapacity, DiskAdmission::kFirstMiss); }

  /// Returns whether the read was a hit. Writes the object after a miss.
  bool read_object(const StoredObject& object) {
    const Extent extent = object.reference.get_extent();
    const bool is_indexed = cache_->contains(extent);
    if (const std::optional<SharedBytes> bytes = cache_->read(extent)) {
      wrong_read_count_ += *bytes != object.bytes;
      return true;
    }
    rejected_entry_count_ += is_indexed;
    cache_->write(extent, object.bytes.get_view());
    dropped_write_count_ += !cache_->contains(extent);
    return false;
  }

  void read_random_objects(const std::vector<StoredObject>& objects, int read_count = 40) {
    for (int count = 0; count < read_count; ++count)
      read_object(objects[draw_index(objects.size())]);
  }

  /// A pass can write into a damaged segment, or evict what an earlier one wrote.
  bool recover_working_set() {
    for (int pass = 0; pass < 4; ++pass) {
      std::uint32_t hit_count = 0;
      for (std::uint32_t index = 0; index < kObjectCount; index += kObjectCount / kWorkingSetCount)
        hit_count += read_object(objects_[index]);
      if (hit_count == kWorkingSetCount) return true;
    }
    return false;
  }

  static std::vector<fs::path> list_files(const fs::path& directory) {
    std::vector<fs::path> paths{fs::directory_iterator(directory), {}};
    std::ranges::sort(paths);
    return paths;
  }

  fs::path choose_file() {
    const std::vector<fs::path> paths = list_files(directory_);
    return paths.at(draw_index(paths.size()));
  }

  /// Overwrites the cache's files with a random subset of those in `source`.
  void restore_files(const fs::path& source) {
    for (const fs::path& path : list_files(source)) {
      if (draw_index(3) == 0) continue;
      // Not `copy_file`, whose truncation to 0 makes ext4 write the file back when it is closed.
      const fs::path destination = directory_ / path.filename();
      const File file(destination);
      const std::size_t size = fs::file_size(path);
      ASSERT_TRUE(file.write(0, File(path).read(0, size).value(), ""));
      fs::resize_file(destination, size);
    }
  }

  void save_files(const fs::path& destination) {
    fs::remove_all(destination);
    fs::copy(directory_, destination);
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path directory_ = temporary_directory_.get_path() / "cache";
  const fs::path copy_directory_ = temporary_directory_.get_path() / "copy";
  const std::vector<StoredObject> objects_ = make_objects(0);
  std::mt19937 random_;
  std::optional<DiskCache> cache_;
  std::size_t wrong_read_count_ = 0;
  /// Reads of an indexed entry that the cache found to be damaged.
  std::size_t rejected_entry_count_ = 0;
  std::size_t dropped_write_count_ = 0;
};

TEST_F(DiskFaultTest, survives_corrupt_truncated_and_deleted_files) {
  run_seeds([&] {
    const fs::path path = choose_file();
    const std::size_t offset = draw_index(fs::file_size(path) + 1);
    if (const std::size_t action = draw_index(4); action == 0) {
      fs::remove(path);
    } else if (action == 1) {
      fs::resize_file(path, offset);
    } else {
      std::fstream(path).seekp(static_cast<std::streamoff>(offset))
          << make_test_object(random_(), 1 + draw_index(16)).bytes.get_view();
    }
  });
  EXPECT_GT(rejected_entry_count_, 0U);
}

TEST_F(DiskFaultTest, survives_stale_files) {
  run_seeds([&] {
    save_files(copy_directory_);
    // Few reads leave the same segment open, so that later writes follow a hole in it.
    read_random_objects(objects_, draw_index(2) == 0 ? 5 : 40);
    restore_files(copy_directory_);
  });
  EXPECT_GT(rejected_entry_count_, 0U);
}

TEST_F(DiskFaultTest, survives_files_of_another_database) {
  const std::vector<StoredObject> foreign_objects = make_objects(1);
  run_seeds([&] {
    // Both databases continue from the same files, and so write the same segments.
    save_files(copy_directory_);
    cache_.emplace(copy_directory_, kCapacity, DiskAdmission::kFirstMiss);
    read_random_objects(foreign_objects);
    open_cache();
    read_random_objects(objects_);
    restore_files(copy_directory_);
  });
  EXPECT_GT(rejected_entry_count_, 0U);
}

TEST_F(DiskFaultTest, keeps_its_entries_during_and_after_a_shortage_of_descriptors) {
  cache_.emplace(directory_, 4 * kCapacity, DiskAdmission::kFirstMiss);
  const auto count_hits = [&](std::span<const StoredObject> objects) {
    std::size_t hit_count = 0;
    for (const StoredObject& object : objects) hit_count += read_object(object);
    return hit_count;
  };
  const std::span<const StoredObject> first_objects = std::span(objects_).first(kObjectCount / 2);
  count_hits(first_objects);
  // UBSan needs a pipe for its first check of each dynamic type, as in the destruction of a
  // segment.
  cache_.emplace(directory_, 4 * kCapacity, DiskAdmission::kFirstMiss);
  ASSERT_EQ(count_hits(first_objects), first_objects.size());
  {
    const DescriptorShortage shortage;
    count_hits(std::span(objects_).last(kObjectCount / 2));
  }
  EXPECT_GT(dropped_write_count_, 0U);
  EXPECT_GE(count_hits(objects_), first_objects.size());
  EXPECT_EQ(count_hits(objects_), objects_.size());
  open_cache();
  EXPECT_TRUE(recover_working_set());
}

TEST_F(DiskFaultTest, survives_a_full_disk) {
  run_seeds([&] {
    const FileSizeLimit limit(draw_index(64 << 10));
    if (draw_index(2) == 0) open_cache();
    read_random_objects(objects_);
  });
  EXPECT_GT(dropped_write_count_, 0U);
  // A failed write must leave no entry behind, and must damage no other entry.
  EXPECT_EQ(rejected_entry_count_, 0U);
}

}  // namespace
}  // namespace fenceline
