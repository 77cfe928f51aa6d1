#include "block_storage/manifest_writer.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

constexpr TransactionId kWriter{Epoch{1}, 1};

class ManifestWriterTest : public testing::Test, public ObjectSink {
 protected:
  TransactionId get_transaction_id() const override { return kWriter; }
  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override {
    const StoredObject object = make_stored_object({kWriter, ++counter_, kind}, std::move(bytes));
    store_.put_object(object);
    co_return object.reference;
  }
  void discard_object(const Garbage& /*garbage*/) override {}

  /// Each row is a row group, and each block has 10 rows.
  void append_manifest(std::size_t block_count, std::size_t key_size = 0) {
    std::vector<ManifestBlock> blocks;
    while (blocks.size() < block_count) {
      const RowGroup group{.extent = {.checksum = Checksum{1}},
                           .row_count = 1,
                           .first_key = EncodedKey(key_size, 'k')};
      blocks.push_back(compress_block({.object = {{kWriter, ++counter_, ObjectKind::kBlock}},
                                       .row_groups = std::vector(10, group)}));
    }
    const ObjectReference object = expect_ok(
        run_to_completion(add_object(ObjectKind::kManifest, encode_manifest(blocks, kWriter))));
    append_manifest_entry(definition_, object, blocks, content_);
  }

  /// Writes the manifests that a deletion of `row` replaces, and returns the row count of each.
  std::vector<std::uint64_t> rewrite_manifests(std::uint64_t row, bool slices_first_block = false) {
    ManifestWriter writer(cache_, *this, definition_, content_.get_view());
    writer.narrow_selection({.deleted = {&row, 1}});
    std::vector<ManifestBlock> blocks = expect_ok(run_to_completion(writer.load_blocks()));
    if (slices_first_block)
      blocks.front().block.sliced_files = {{{kWriter, ++counter_, ObjectKind::kBlock}}};
    content_ = expect_ok(run_to_completion(writer.replace_blocks(std::move(blocks))));
    std::vector<std::uint64_t> row_counts;
    for (const ManifestEntry& entry : content_.get_view().list_manifests())
      row_counts.push_back(entry.row_count);
    return row_counts;
  }

  /// Deletes the blocks that begin with `first_rows`. Returns whether each manifest is still there.
  std::vector<bool> delete_blocks(std::span<const std::uint64_t> first_rows) {
    std::vector<std::uint64_t> rows;
    for (const std::uint64_t first : first_rows) {
      for (std::uint64_t row = first; row < first + 10; ++row) rows.push_back(row);
    }
    ManifestWriter writer(cache_, *this, definition_, content_.get_view());
    writer.narrow_selection({.deleted = rows});
    std::vector<ManifestBlock> blocks = expect_ok(run_to_completion(writer.load_blocks()));
    std::erase_if(blocks, [&](const ManifestBlock& stored) {
      return std::ranges::contains(first_rows, stored.first_row);
    });
    const PartitionContent result =
        expect_ok(run_to_completion(writer.replace_blocks(std::move(blocks))));
    EXPECT_EQ(result.row_count, content_.row_count - rows.size());
    const ManifestEntries entries = result.get_view().list_manifests();
    std::vector<bool> are_kept;
    for (const ManifestEntry& entry : content_.get_view().list_manifests())
      are_kept.push_back(std::ranges::contains(entries, entry.object, &ManifestEntry::object));
    EXPECT_EQ(entries.size(), are_kept.size());
    return are_kept;
  }

 private:
  MemoryObjectStore store_;
  ObjectCache cache_{store_, nullptr, {}};
  TableDefinition definition_;
  PartitionContent content_;
  std::uint32_t counter_ = 0;
};

TEST_F(ManifestWriterTest, merges_small_neighbours_and_keeps_large_ones) {
  for (const std::size_t block_count : {1, 1, 40, 1, 41}) append_manifest(block_count);
  EXPECT_EQ(rewrite_manifests(20), (std::vector<std::uint64_t>{10, 420, 410}));
  EXPECT_EQ(rewrite_manifests(430), (std::vector<std::uint64_t>{10, 420, 410}));
  EXPECT_EQ(rewrite_manifests(429), (std::vector<std::uint64_t>{430, 410}));
}

TEST_F(ManifestWriterTest, keeps_the_manifests_between_changed_ones) {
  for (int count = 0; count < 5; ++count) append_manifest(40);
  EXPECT_EQ(delete_blocks(std::array<std::uint64_t, 3>{0, 1200, 1600}),
            (std::vector{false, true, true, false, false}));
}

TEST_F(ManifestWriterTest, halves_only_the_parts_with_a_sliced_block) {
  append_manifest(16, 500);
  EXPECT_EQ(rewrite_manifests(0), (std::vector<std::uint64_t>{160}));
  EXPECT_EQ(rewrite_manifests(0, true), (std::vector<std::uint64_t>{40, 40, 80}));
}

}  // namespace
}  // namespace fenceline
