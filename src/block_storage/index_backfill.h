#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "block_storage/index_writer.h"

/// Builds the indexes of a partition in steps, while other transactions change its rows.
///
/// Invariant: in an unfinished index, only a row that is older than the index and lies before
/// `BackfillState::end_position` can lack its entry. Writers extend the index like a finished one.
/// The position of a row is its key, or else its ordinal, which no change increases. So the steps
/// move from the last block to the first, and no row change invalidates one.
///
/// Race: between a step's snapshot and its installation, the index may be dropped and created
/// again, or the content exchanged. The step would then skip rows that no writer has indexed. Each
/// of those changes `BackfillState::id`, and a step is installed only into the state that it read.
namespace fenceline {

/// Whether an index that needs a build has no unfinished index yet.
bool needs_backfill_start(const TableDefinition& definition, const ContentView& content);

/// Returns `content` with those unfinished indexes, empty. A step can follow once `transaction` has
/// committed it.
PartitionContent start_backfill(const TableDefinition& definition, PartitionContent content,
                                TransactionId transaction);

/// One step, of the unfinished indexes that are at one position. Used from one single-threaded
/// executor.
class IndexBackfill {
 public:
  /// `base` is committed, and has an unfinished index of `definition`, which must outlive this.
  IndexBackfill(const TableDefinition& definition, PartitionContent base);

  /// Writes the segments of as many blocks as `memory_size` bytes allow, and of at least one.
  Task<Status> write_segments(WriterServices services, std::size_t memory_size);

  /// Returns `current` with those segments, and reads no block. Returns nothing if the step is
  /// obsolete; the caller must then undo what `write_segments` added and discarded.
  Task<Result<std::optional<PartitionContent>>> install_segments(
      WriterServices services, const TableDefinition& current_definition, PartitionContent current);

 private:
  struct Target {
    ColumnId column;
    BackfillState base_state;
    /// Replace the leading segments of the index.
    std::vector<IndexSegment> segments;
    bool is_ordered = true;
    /// The entries that no segment has yet.
    std::vector<EntryList> lists;
  };

  /// Returns the blocks that precede `end_position_` in the last manifest that has any.
  Task<Result<std::vector<ManifestBlock>>> load_next_blocks(WriterServices services);
  Task<Status> add_blocks(WriterServices services, std::span<const ManifestBlock> stored);
  Task<Status> flush_entries(WriterServices services);
  /// Returns `content` with the bounds of the indexed columns in the blocks that the step has read.
  Task<Result<PartitionContent>> install_summaries(WriterServices services,
                                                   const TableDefinition& current_definition,
                                                   PartitionContent content);

  const TableDefinition& definition_;
  const PartitionContent base_;
  std::vector<Target> targets_;
  /// The positions of the last block that the step has read, and of the first.
  EncodedKey last_position_;
  EncodedKey end_position_;
  std::uint64_t remaining_row_count_ = 0;
  std::uint64_t loaded_manifests_size_ = 0;
  std::size_t buffer_size_ = 0;
  std::size_t max_buffer_size_ = 0;
  bool has_flushed_ = false;
  absl::flat_hash_map<ObjectId, ManifestBlock> summarized_blocks_;
};

}  // namespace fenceline
