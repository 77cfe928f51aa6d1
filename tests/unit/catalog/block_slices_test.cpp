#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "block_storage/block_patch.h"
#include "block_storage/partition_writer.h"
#include "support/result_matchers.h"
#include "tracking_sink.h"

namespace fenceline {
namespace {

/// The ID and an incompressible value.
using Row = std::pair<std::int64_t, std::int64_t>;

/// One partition. The parameter says whether the ID is its primary key.
class BlockSlicesTest : public testing::TestWithParam<bool> {
 protected:
  BlockSlicesTest() {
    definition_.columns = {{{1}, "id", {TypeId::kBigint}}, {{2}, "value", {TypeId::kBigint}}};
    if (GetParam()) definition_.primary_key = {ColumnId{1}};
  }
  ~BlockSlicesTest() override { runtime_.stop(); }

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return expect_ok(block_on(runtime_.get_io_executor(0), std::move(task)));
  }

  /// Deletes `deleted_count` rows from `first_ordinal`, and inserts rows with random IDs.
  void change_rows(std::size_t first_ordinal, std::size_t deleted_count,
                   std::size_t inserted_count) {
    const std::size_t end = std::min(first_ordinal + deleted_count, rows_.size());
    const auto deleted = std::views::iota(first_ordinal, end) | std::ranges::to<std::vector>();
    const auto first = rows_.begin() + static_cast<std::ptrdiff_t>(first_ordinal);
    rows_.erase(first, first + std::ssize(deleted));
    const std::ptrdiff_t old_count = std::ssize(rows_);
    std::vector<ColumnVector> columns = make_empty_columns(definition_);
    for (std::size_t count = 0; count < inserted_count; ++count) {
      const Row row{random_() >> 1, random_() >> 1};
      rows_.push_back(row);
      columns[0].append_value(row.first);
      columns[1].append_value(row.second);
    }
    if (GetParam()) {
      std::sort(rows_.begin() + old_count, rows_.end());
      std::ranges::inplace_merge(rows_, rows_.begin() + old_count);
    }
    const PartitionWriter writer({cache_, sink_, runtime_, throttle_}, definition_);
    content_ = run_task(writer.change_rows(content_, std::move(columns), deleted));
  }

  /// Checks that each live file belongs to exactly one block, and the bounds of fragmentation.
  std::vector<Block> check_blocks() {
    const ManifestEntries manifests = content_.get_view().list_manifests();
    std::set<ObjectId> referenced;
    for (const ManifestEntry& entry : manifests) {
      if (!entry.is_inline()) referenced.insert(entry.object.id);
    }
    std::vector<Block> blocks = run_task(load_blocks(cache_, manifests));
    std::uint64_t byte_count = 0;
    for (const Block& block : blocks) {
      std::map<ObjectId, std::uint64_t> live_sizes;
      for (const RowGroup& group : block.row_groups)
        live_sizes[group.extent.object] += group.extent.size;
      EXPECT_EQ(live_sizes.size(), block.get_file_count());
      EXPECT_LE(block.get_file_count(), kMaxBlockFileCount);
      for (const auto& [file, size] : live_sizes) EXPECT_TRUE(referenced.insert(file).second);
      std::uint64_t slices_size = 0;
      for (const ObjectReference& file : block.sliced_files) {
        EXPECT_GE(2 * live_sizes[file.id], file.size);
        slices_size += live_sizes[file.id];
      }
      EXPECT_EQ(block.slices_size, slices_size);
      byte_count += block.get_stored_size();
    }
    EXPECT_EQ(sink_.get_live_objects(), referenced);
    EXPECT_EQ(content_.byte_count, byte_count);
    EXPECT_EQ(content_.row_count, rows_.size());
    return blocks;
  }

  std::vector<Row> read_rows(std::span<const Block> blocks) {
    std::vector<Row> rows;
    const BlockReader reader(cache_, definition_);
    for (const Block& block : blocks) {
      const SharedBytes bytes = run_task(read_block_files(cache_, block, {}));
      const auto columns =
          expect_ok(reader.decode_row_groups(block, block.row_groups, bytes.get_view()));
      for (const auto [id, value] : std::views::zip(columns[0].integers, columns[1].integers))
        rows.emplace_back(id, value);
    }
    return rows;
  }

  std::mt19937_64 random_{1};
  TableDefinition definition_;
  PartitionContent content_;
  /// In stored order.
  std::vector<Row> rows_;
  MemoryObjectStore store_;
  TrackingSink sink_{store_};
  RewriteThrottle throttle_{64 << 20};
  Runtime runtime_{1, 2};
  ObjectCache cache_{store_, nullptr, {}};
};

TEST_P(BlockSlicesTest, rows_and_garbage_match_the_model_under_random_changes) {
  change_rows(0, 0, 400'000);
  std::size_t max_file_count = 0;
  for (int step = 0; step < 600; ++step) {
    const std::size_t ordinal = random_() % rows_.size();
    if (step % 10 == 0) {
      // Whole row groups vanish, and no other one changes.
      const std::vector<RowGroup> groups = check_blocks().front().row_groups;
      const RowGroup& group = groups[ordinal % groups.size()];
      change_rows(group.first_row, group.row_count, 0);
    } else {
      const std::size_t deleted_count = step % 7 == 0 ? 3000 : 1;
      change_rows(ordinal, deleted_count, step % 97 == 0 ? 60 : random_() % 3);
    }
    const std::vector<Block> blocks = check_blocks();
    max_file_count = std::max(max_file_count, blocks.front().get_file_count());
    ASSERT_TRUE(!HasFailure() && (step % 20 != 19 || read_rows(blocks) == rows_))
        << "step=" << step;
  }
  EXPECT_EQ(max_file_count, kMaxBlockFileCount);
}

TEST_P(BlockSlicesTest, a_changed_row_writes_few_row_groups_on_average) {
  change_rows(0, 0, 128 * kRowsPerGroup);
  constexpr std::size_t kChangeCount = 500;
  std::size_t written_count = 0;
  for (std::size_t step = 0; step < kChangeCount; ++step) {
    change_rows(random_() % rows_.size(), 1, 0);
    const Block block = check_blocks().at(0);
    for (const RowGroup& group : block.row_groups)
      written_count += group.extent.object == block.object.id ? 1 : 0;
  }
  EXPECT_LE(written_count, 4 * kChangeCount);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutKey, BlockSlicesTest, testing::Bool());

}  // namespace
}  // namespace fenceline
