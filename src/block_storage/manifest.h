#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "cache/object_cache.h"
#include "schema/key_encoding.h"

namespace fenceline {

namespace proto {
class IndexPageLocation;
class PartitionContent;
}  // namespace proto

/// Bounds of one column's values, which need not be tight. Both are empty only if every value is
/// NULL.
struct ColumnSummary {
  void include(const ColumnSummary& other);

  ColumnId column;
  EncodedKey minimum;
  EncodedKey maximum;
  bool has_null = false;
};

const ColumnSummary* find_summary(std::span<const ColumnSummary> summaries, ColumnId column);

/// Returns nothing unless each of `summary_lists` has a summary of `column`.
std::optional<ColumnSummary> merge_summaries(std::ranges::range auto&& summary_lists,
                                             ColumnId column) {
  ColumnSummary merged{column};
  for (const std::vector<ColumnSummary>& summaries : summary_lists) {
    const ColumnSummary* summary = find_summary(summaries, column);
    if (summary == nullptr) return std::nullopt;
    merged.include(*summary);
  }
  return merged;
}

struct RowGroup {
  Extent extent;
  std::uint32_t row_count = 0;
  /// The sizes of the Parquet column chunks that make up the extent.
  std::vector<std::uint32_t> chunk_sizes;
  /// Empty in a table without a primary key.
  EncodedKey first_key;
  EncodedKey last_key;
  /// The ordinal of its first row in the partition. Derived, not stored.
  std::uint64_t first_row = 0;
};

/// One Parquet file.
struct Block {
  std::uint64_t get_row_count() const;

  ObjectReference object;
  /// The table column of each Parquet column, or 0 for none.
  std::vector<ColumnId> column_ids;
  /// The value of a column that the file lacks, where it is not the column's initial value.
  std::map<ColumnId, Value> constants;
  /// Of key, partition and indexed columns, unless their values are long.
  std::vector<ColumnSummary> summaries;
  std::vector<RowGroup> row_groups;
  /// Holds the pages of `indexes`. A block of one row group needs no index.
  std::optional<ObjectReference> index_object;
  std::map<ColumnId, std::vector<Extent>> indexes;
  /// The approximate memory size of the rows in the file.
  std::uint64_t decoded_size = 0;
};

/// The blocks of one partition, in key order. Their key ranges do not overlap.
struct Manifest {
  std::size_t get_memory_size() const { return memory_size; }

  std::vector<Block> blocks;
  std::size_t memory_size = 0;
};

std::string encode_manifest(std::span<const Block> blocks);
[[nodiscard]] Result<Manifest> decode_manifest(std::string_view bytes);

/// Returns the objects of `manifest`.
std::vector<ObjectReference> list_block_objects(const Manifest& manifest);

/// What a partition map holds about the rows of a partition.
struct PartitionContent {
  bool is_empty() const { return row_count == 0; }

  /// Absent if there are no rows, or if the manifest is inline.
  std::optional<ObjectReference> manifest;
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  /// Of indexed columns, so that a lookup by index can skip partitions without their manifests.
  std::vector<ColumnSummary> summaries;
  /// A manifest of up to kMaxInlineManifestSize bytes is not an object of its own. A cold lookup in
  /// a small partition therefore takes one request instead of two in sequence.
  std::string inline_manifest;
};

inline constexpr std::size_t kMaxInlineManifestSize = 512;

/// Returns null unless the manifest is cached or inline. `content` must not be empty.
std::shared_ptr<const Manifest> find_manifest(ObjectCache& cache, const PartitionContent& content);
Task<Result<std::shared_ptr<const Manifest>>> load_manifest(ObjectCache& cache,
                                                            const PartitionContent& content);

/// Returns the objects that `content` references directly.
[[nodiscard]] Result<std::vector<ObjectReference>> list_content_objects(
    const PartitionContent& content);

void encode_page_location(const Extent& page, proto::IndexPageLocation& message);
Extent decode_page_location(const ObjectId& object, const proto::IndexPageLocation& message);

void encode_content(const PartitionContent& content, proto::PartitionContent& message);
[[nodiscard]] Result<PartitionContent> decode_content(const proto::PartitionContent& message);

}  // namespace fenceline
