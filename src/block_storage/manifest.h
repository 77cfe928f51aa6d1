#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "block_storage/cache_reader.h"
#include "block_storage/column_summary.h"

namespace fenceline {

struct RowGroup {
  Extent extent;
  std::uint32_t row_count = 0;
  /// The sizes of the Parquet column chunks that make up the extent.
  std::vector<std::uint32_t> chunk_sizes;
  /// Empty in a table without a primary key.
  EncodedKey first_key;
  EncodedKey last_key;
  /// The ordinal of its first row in the manifest. Derived, not stored.
  std::uint64_t first_row = 0;
  /// Packed, of indexed columns. Empty in a block of one row group.
  std::string summaries;
  /// See key_counts.h. May be empty.
  std::string key_counts;
};

/// An index of format 1 over one column of one block. See block_index.h.
struct BlockIndex {
  /// In the file, so that the index follows a change of `Block::column_ids`.
  std::size_t column_position = 0;
  /// Not empty.
  std::vector<Extent> pages;
};

/// Adjacent row groups: all those of the Parquet file `object`, and slices of earlier files.
///
/// Each change of the rows writes a new `object`, so its ID identifies the rows of the whole block.
/// No other block of the table version references one of the files, so a file is garbage once this
/// block has no slice of it. An offset identifies a row group only together with its file.
struct Block {
  std::uint64_t get_row_count() const;
  /// The files are `object`, with index 0, and then `sliced_files`.
  std::size_t get_file_count() const { return 1 + sliced_files.size(); }
  const ObjectReference& get_file(std::size_t index) const {
    return index == 0 ? object : sliced_files[index - 1];
  }
  /// Returns the index of the file that holds the row group `extent`.
  std::size_t get_file_index(const Extent& extent) const;
  /// The size of all files, with and without their replaced row groups.
  std::uint64_t get_stored_size() const;
  std::uint64_t get_live_size() const { return object.size + slices_size; }
  /// `bytes` is the result of `read_block_files`.
  std::string_view get_row_group_bytes(const RowGroup& group, std::string_view bytes) const;
  /// Returns nothing if the file lacks `column`.
  std::optional<std::size_t> find_column_position(ColumnId column) const;

  ObjectReference object;
  /// The table column of each Parquet column, or 0 for none.
  std::vector<ColumnId> column_ids;
  /// The value of a column that the file lacks, where it is not the column's initial value.
  std::map<ColumnId, Value> constants;
  /// Of key, partition and indexed columns, unless their values are long.
  std::vector<ColumnSummary> summaries;
  std::vector<RowGroup> row_groups;
  /// Of format 1. Holds the pages of `indexes`, until the partition has indexes of format 2.
  std::optional<ObjectReference> index_object;
  std::vector<BlockIndex> indexes;
  /// The approximate memory size of the rows.
  std::uint64_t decoded_size = 0;
  /// The earlier files that hold some of the row groups. They have the same columns as `object`.
  std::vector<ObjectReference> sliced_files;
  /// The size of those row groups.
  std::uint64_t slices_size = 0;
};

/// A block as its manifest lists it.
struct ManifestBlock {
  /// Lacks its row groups if they are compressed.
  Block block;
  EncodedKey first_key;
  EncodedKey last_key;
  std::uint64_t first_row = 0;
  std::uint64_t row_count = 0;
  /// A Zstandard frame, unless the block has few row groups. A lookup decodes only one block's.
  std::string compressed_row_groups;
  std::uint32_t row_groups_size = 0;
};

/// Bounds what a cold lookup transfers, and what a change of few rows rewrites.
inline constexpr std::size_t kMaxManifestBlockCount = 64;

/// Adjacent blocks of one partition, in key order. Their key ranges do not overlap.
struct Manifest {
  std::size_t get_memory_size() const { return memory_size; }

  Extent extent;
  std::vector<ManifestBlock> blocks;
  std::size_t memory_size = 0;
};

/// `writer` is the transaction that stores the manifest, which the IDs of its own blocks then omit.
/// It is empty for an inline manifest.
std::string encode_manifest(std::span<const ManifestBlock> blocks, const TransactionId& writer);
[[nodiscard]] Result<Manifest> decode_manifest(const ObjectReference& object,
                                               std::string_view bytes);

/// Leaves `first_row` at 0, because it is not stored.
ManifestBlock compress_block(Block block);
/// Returns the block with its row groups, whose row ordinals count from `stored.first_row`.
[[nodiscard]] Result<Block> decompress_block(const ManifestBlock& stored);
/// Like `decompress_block` for `manifest->blocks[index]`, through the cache.
[[nodiscard]] Result<std::shared_ptr<const Block>> open_block(
    ObjectCache& cache, const std::shared_ptr<const Manifest>& manifest, std::size_t index);

/// Returns the row groups from the first to the last that overlap the sorted `ranges`.
std::span<const RowGroup> find_row_groups(const Block& block, std::span<const KeyRange> ranges);

/// Returns `part` of `block` if the whole file is in memory, as it is directly after its upload.
std::optional<SharedBytes> find_in_written_block(ObjectCache& cache, const Block& block,
                                                 const Extent& part);

/// Returns the concatenated files of `block`, without caching them.
Task<Result<SharedBytes>> read_block_files(CacheReader cache, const Block& block,
                                           RequestOptions options);

/// Returns the objects of `manifest`.
std::vector<ObjectReference> list_block_objects(const Manifest& manifest);

}  // namespace fenceline
