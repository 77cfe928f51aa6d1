#include "cache/resident_store.h"

#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include "cache/disk_tier.h"
#include "common/checksum.h"
#include "common/concurrency.h"
#include "support/descriptor_shortage.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"
#include "test_objects.h"

namespace fenceline {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kCapacity = 64 << 10;

class ResidentStoreTest : public testing::Test {
 protected:
  void restart() { store_.emplace(directory_, kCapacity); }

  std::string_view get_bytes(std::uint64_t offset, std::uint64_t size) const {
    return object_.bytes.get_view().substr(offset, size);
  }
  Extent make_extent(std::uint64_t offset, std::uint64_t size) const {
    return {object_.reference.id, offset, size, compute_checksum(get_bytes(offset, size))};
  }
  PieceId write_range(std::uint64_t offset, std::uint64_t size,
                      PieceKind kind = PieceKind::kPlanned) {
    const PieceId id = make_piece_id(make_extent(offset, size), kind);
    EXPECT_TRUE(store_->write_piece(id, get_bytes(offset, size)));
    return id;
  }
  bool can_read(std::uint64_t offset, std::uint64_t size) {
    const std::optional<SharedBytes> bytes = store_->read_extent(make_extent(offset, size));
    EXPECT_TRUE(!bytes || bytes->get_view() == get_bytes(offset, size));
    return bytes.has_value();
  }
  fs::path get_only_file() const { return *fs::directory_iterator(directory_); }
  void corrupt_byte(std::streamoff offset) const {
    std::fstream file(get_only_file(), std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(~byte));
  }

  TemporaryDirectory parent_;
  fs::path directory_ = parent_.get_path() / "resident";
  StoredObject object_ = make_test_object(1, 100'000);
  std::optional<ResidentStore> store_{std::in_place, directory_, kCapacity};
};

TEST_F(ResidentStoreTest, reads_extents_that_one_or_several_pieces_cover) {
  write_range(1000, 4000);
  write_range(4500, 1500);
  const PieceId last = write_range(6000, 1000, PieceKind::kStaged);
  EXPECT_TRUE(can_read(1200, 300));
  EXPECT_TRUE(can_read(1000, 6000));
  EXPECT_FALSE(can_read(999, 2));
  EXPECT_FALSE(can_read(6999, 2));
  store_->erase_piece(last);
  EXPECT_FALSE(can_read(5999, 2));
  EXPECT_FALSE(store_->read_range(object_.reference.id, {1000, ~std::uint64_t{0}}));
  EXPECT_TRUE(store_->take_lost_pieces().empty());
}

TEST_F(ResidentStoreTest, keeps_intact_pieces_during_a_shortage_of_descriptors) {
  write_range(1000, 4000);
  const PieceId section = make_derived_piece_id(make_extent(0, 500), "bounds");
  const PieceId packed = make_piece_id(make_extent(6000, 500), PieceKind::kPacked);
  ASSERT_TRUE(store_->write_piece(section, "section"));
  ASSERT_TRUE(store_->write_piece(packed, "pages"));
  const StoredPiece stored = store_->list_packed_pieces(packed.object).at(0);
  const auto count_successful_reads = [&] {
    return std::ranges::count(
        std::array{can_read(1200, 300), store_->read_derived(section).has_value(),
                   store_->read_piece(stored, {0, 5}, true).has_value(),
                   store_->read_range(packed.object, {1000, 10}).has_value()},
        true);
  };
  ASSERT_EQ(count_successful_reads(), 4);
  const PieceId further = make_piece_id(make_extent(9000, 10), PieceKind::kPlanned);
  std::optional<DescriptorShortage> shortage(std::in_place);
  const auto read_count = count_successful_reads();
  const bool is_written = store_->write_piece(further, get_bytes(9000, 10));
  shortage.reset();
  EXPECT_EQ(read_count, 0);
  EXPECT_FALSE(is_written);
  EXPECT_EQ(store_->get_shortage_count(), 1);
  EXPECT_TRUE(store_->take_lost_pieces().empty());
  EXPECT_EQ(count_successful_reads(), 4);
}

TEST_F(ResidentStoreTest, leaves_no_pages_of_a_direct_piece_in_memory_and_reads_none_ahead) {
  struct statfs file_system{};
  ASSERT_EQ(statfs(parent_.get_path().c_str(), &file_system), 0);
  if (file_system.f_type != EXT4_SUPER_MAGIC)
    GTEST_SKIP() << "other file systems, such as tmpfs and overlayfs, can ignore the advice";
  constexpr std::size_t kPieceSize = 4 << 20;
  const auto page_size = static_cast<std::size_t>(getpagesize());
  const auto count_cached_pages = [&] {
    const File file = File::open_existing(get_only_file());
    void* address = mmap(nullptr, kPieceSize, PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
    std::vector<unsigned char> pages(kPieceSize / page_size);
    EXPECT_EQ(mincore(address, kPieceSize, pages.data()), 0);
    munmap(address, kPieceSize);
    return std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) != 0; });
  };
  store_.emplace(directory_, std::uint64_t{1} << 40, PieceReadMode::kDirect);
  const PieceId id = make_piece_id(make_extent(0, 500), PieceKind::kPacked);
  ASSERT_TRUE(store_->write_piece(id, std::string(kPieceSize, 'x')));
  // The kernel drops no dirty page, and may keep a few that are briefly referenced.
  const auto written_count = count_cached_pages();
  EXPECT_LT(written_count, kPieceSize / page_size / 2);
  const StoredPiece piece = store_->list_packed_pieces(id.object).at(0);
  EXPECT_TRUE(store_->read_piece(piece, {0, 8 * page_size}, true));
  EXPECT_LE(count_cached_pages(), written_count + 8);
}

TEST_F(ResidentStoreTest, keeps_all_but_staged_pieces_across_a_restart) {
  const PieceId section = make_derived_piece_id(make_extent(0, 500), "bounds");
  ASSERT_TRUE(store_->write_piece(section, "section"));
  write_range(0, 5000);
  write_range(5000, 100, PieceKind::kStaged);
  EXPECT_EQ(store_->get_staged_size(), 4096);
  restart();
  EXPECT_TRUE(can_read(0, 5000));
  EXPECT_FALSE(can_read(5000, 100));
  EXPECT_EQ(store_->read_derived(section), SharedBytes("section"));
  EXPECT_FALSE(store_->read_derived(make_derived_piece_id(make_extent(0, 500), "other bounds")));
  EXPECT_EQ(store_->get_size(), 3 * 4096);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory_), {}), 2);
}

TEST_F(ResidentStoreTest, reports_a_corrupt_piece_as_lost) {
  const PieceId piece = write_range(0, 5000);
  corrupt_byte(4000);
  EXPECT_TRUE(can_read(0, 4000));
  EXPECT_FALSE(can_read(4000, 10));
  EXPECT_EQ(store_->take_lost_pieces(), std::vector{piece});
  EXPECT_TRUE(fs::is_empty(directory_));

  const PieceId section = make_derived_piece_id(make_extent(0, 500), "bounds");
  ASSERT_TRUE(store_->write_piece(section, "section"));
  corrupt_byte(10);
  EXPECT_FALSE(store_->read_derived(section));
  EXPECT_EQ(store_->take_lost_pieces(), std::vector{section});
  EXPECT_EQ(store_->get_size(), 0);
}

TEST_F(ResidentStoreTest, recovers_from_the_deletion_of_its_directory) {
  const PieceId piece = write_range(0, 5000);
  fs::remove_all(directory_);
  EXPECT_FALSE(can_read(0, 10));
  EXPECT_EQ(store_->take_lost_pieces(), std::vector{piece});
  write_range(0, 5000);
  EXPECT_TRUE(can_read(0, 10));
}

TEST_F(ResidentStoreTest, ignores_truncated_unknown_and_foreign_files) {
  write_range(0, 5000);
  fs::resize_file(get_only_file(), 4999);
  std::ofstream(directory_ / "1-2-3") << "unknown";
  restart();
  EXPECT_EQ(store_->get_size(), 0);

  write_range(0, 5000);
  // Another database has the same object ID.
  object_ = make_test_object(1, 100'000, 1);
  restart();
  EXPECT_FALSE(store_->contains(make_piece_id(make_extent(0, 5000), PieceKind::kPlanned)));
  EXPECT_FALSE(can_read(0, 10));
}

TEST_F(ResidentStoreTest, refuses_pieces_beyond_its_capacity) {
  write_range(0, kCapacity - 1);
  const PieceId piece = make_piece_id(make_extent(kCapacity, 1), PieceKind::kPlanned);
  EXPECT_FALSE(store_->write_piece(piece, get_bytes(kCapacity, 1)));
  store_.emplace(directory_, kCapacity / 2);
  EXPECT_TRUE(fs::is_empty(directory_));
}

TEST(DiskTier, gives_the_demand_filled_cache_the_space_that_pieces_leave) {
  constexpr std::uint64_t kDiskSize = 1 << 20;
  const TemporaryDirectory directory;
  DiskTier disk(directory.get_path(), kDiskSize, DiskAdmission::kFirstMiss);
  const auto fill_on_demand = [&](std::uint32_t first_index) {
    Extent last;
    for (std::uint32_t index = first_index; index < first_index + 100; ++index) {
      const StoredObject object = make_test_object(index, 16 << 10);
      disk.start_write(last = object.reference.get_extent(), object.bytes);
    }
    wait_until([&] { return disk.contains(last) && disk.get_demand_size() > kDiskSize / 4 * 3; });
  };
  fill_on_demand(1);
  const StoredObject block = make_test_object(0, kDiskSize / 2);
  const Extent extent = block.reference.get_extent();
  const PieceId piece = make_piece_id(extent, PieceKind::kPlanned);
  const EventLoop loop("test");
  ASSERT_TRUE(block_on(loop.get_executor(), disk.write_piece(piece, block.bytes)));
  EXPECT_LE(disk.get_demand_size(), kDiskSize / 2);
  EXPECT_EQ(block_on(loop.get_executor(), disk.read(extent)), block.bytes);
  block_on(loop.get_executor(), disk.erase_pieces({piece}));
  fill_on_demand(1000);
}

}  // namespace
}  // namespace fenceline
