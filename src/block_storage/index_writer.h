#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "block_storage/rewrite_plan.h"
#include "block_storage/segment_writer.h"
#include "common/async_semaphore.h"

namespace fenceline {

/// Derives the indexes of one new content of a partition. Call one of the `start` methods, then
/// `add_block` for each block that is written, and then `finish`. Its arguments must outlive it.
/// Used from one single-threaded executor.
class IndexWriter {
 public:
  /// Discards the indexes of `content` that the definition lacks. So a change never leaves an index
  /// behind that misses rows.
  IndexWriter(WriterServices services, const BlockReader& reader, const ContentView& content);

  /// Extends the indexes by the rows that `delta` inserts, or rebuilds them if one has no
  /// segments, or has degraded and `delta` is large beside the partition. `rewrites` apply `delta`
  /// to `old_blocks`.
  void start_change(const RowDelta& delta, std::span<const ManifestBlock> old_blocks,
                    std::span<const BlockRewrite> rewrites);
  /// Builds the indexes that the content lacks or has unfinished, and keeps the others.
  void start_build();

  /// Whether `block` lacks the bounds of a column with an unfinished index. A patch of it would
  /// too.
  bool needs_new_summaries(const Block& block) const;
  /// After `start_change`: whether an index keeps the entries of the deleted rows.
  bool keeps_deleted_entries() const { return !is_rebuild_ && !pending_.empty(); }
  /// Whether `add_block` reads its `bytes`.
  bool needs_block_bytes() const { return !pending_.empty() && inserted_rows_ == nullptr; }
  /// `block` has its object ID and its row groups, and `bytes` is its file.
  Task<Status> add_block(const Block& block, std::string_view bytes);
  /// Like `add_block`. `lists` has the block's entries for each index that is built or extended, in
  /// the order of their column IDs after `start_build`.
  Task<Status> add_entries(const Block& block, std::vector<EntryList> lists);
  /// Runs `step`, which reads `stored` and calls `add_block`, once its entries fit the memory of
  /// the transaction's rewrites. The caller holds none of that memory.
  Task<Status> run_throttled(const ManifestBlock& stored, Task<Status> step) const;
  /// Takes the blocks of the manifests that are replaced, including the unchanged ones.
  void check_block_order(std::span<const ManifestBlock> blocks);
  /// Discards the indexes of format 1 in `blocks`, unless the new content will lack an index.
  void discard_block_indexes(std::span<ManifestBlock> blocks) const;

  /// Returns `content`, which is the new one, with its indexes.
  Task<Result<PartitionContent>> finish(PartitionContent content);

 private:
  struct PendingIndex {
    PartitionIndex index;
    /// The entries that no segment has yet.
    std::vector<EntryList> lists;
    std::size_t entry_count = 0;
    std::size_t memory_size = 0;
  };

  void start_rebuild();
  Task<Status> add_kept_blocks(const ContentView& content);
  Task<Status> add_kept_block(const ManifestBlock& stored);
  void record_block(const Block& block);
  Task<Status> add_lists(std::span<PendingIndex> indexes, std::vector<EntryList> lists);
  Task<Status> limit_buffers();
  Task<Status> write_entries(PendingIndex& pending);
  Task<Status> finish_index(PendingIndex& pending, const ContentView& content);

  WriterServices services_;
  const BlockReader& reader_;
  ContentView old_content_;
  /// The indexes that stay as they are, and those that gain entries.
  std::vector<PartitionIndex> kept_;
  std::vector<PendingIndex> pending_;
  /// Null if every row of an added block gets an entry.
  const SortedRows* inserted_rows_ = nullptr;
  /// Whether the blocks that are not written need entries too.
  bool is_rebuild_ = false;
  absl::flat_hash_set<ObjectId> added_blocks_;
  std::uint64_t added_row_count_ = 0;
  /// The memory of the entries in `pending_`, and of those that are being written.
  std::size_t buffered_size_ = 0;
  std::size_t writing_size_ = 0;
  /// While `limit_buffers` writes, the other blocks wait here instead of filling the next buffer.
  AsyncSemaphore limit_turn_{1};
};

/// Whether `content` has rows, but not each index of `definition`.
bool lacks_indexes(const TableDefinition& definition, const ContentView& content);

/// Whether `content` has rows, and its index of `column` is missing, unfinished, or has so many
/// stale entries or short hashes that it should be rebuilt.
bool needs_index_build(const ContentView& content, ColumnId column);

/// Whether `content` is so small that any change of it builds the indexes that it lacks.
bool is_small_partition(const ContentView& content);

/// Removes the elements of `indexes` that satisfy `predicate`, and discards their segments.
void discard_indexes_if(ObjectSink& sink, std::vector<PartitionIndex>& indexes,
                        const auto& predicate) {
  for (const PartitionIndex& index : indexes) {
    if (predicate(index)) discard_segments(sink, index.segments);
  }
  std::erase_if(indexes, predicate);
}

/// Discards the indexes of `packed` that `definition` lacks, and returns the others. Reads nothing.
std::vector<PartitionIndex> discard_unused_indexes(ObjectSink& sink,
                                                   const TableDefinition& definition,
                                                   std::string_view packed);

/// Discards the index object of format 1 that `block` may have.
void discard_block_index(ObjectSink& sink, Block& block);

}  // namespace fenceline
