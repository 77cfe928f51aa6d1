#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "block_storage/partition_content.h"

/// An index summary maps the values of one column to the blocks that may hold them, across all
/// partitions of a table. It states only facts about immutable objects, so a change of the table
/// can leave it incomplete but never wrong. See journal/index-summary.md.
namespace fenceline {

/// A lookup probes up to this many partitions individually, without a summary.
inline constexpr std::size_t kMaxProbedPartitionCount = 4;

/// A block's object, and the position of a column in that file.
using BlockColumn = std::pair<ObjectId, std::uint32_t>;

/// Returns nothing if the file of `block` lacks `column`.
std::optional<BlockColumn> find_block_column(const Block& block, ColumnId column);

/// A hash index over some blocks, in the format of block_index.h.
struct SummarySegment {
  ObjectReference object;
  std::vector<Extent> pages;
  /// By the ordinals in `pages`.
  std::vector<BlockColumn> blocks;
  std::uint64_t row_count = 0;
  /// Has reached the size limit, so merging it with another would gain nothing.
  bool is_full = false;
};

/// The blocks of one partition, so that a lookup can exclude it without reading a manifest.
struct CoveredContent {
  absl::InlinedVector<std::uint32_t, 4> block_ordinals;
  /// A further block does not store the column, so the partition is never excluded as a whole.
  bool has_constant_block = false;
};

struct IndexSummary {
  std::size_t get_memory_size() const;

  /// Returns null if the summary does not cover `content`, which must not be empty.
  const CoveredContent* find_content(const ContentView& content) const;
  void add_content(const ContentView& content, CoveredContent covered);
  /// Its blocks take the next ordinals.
  void add_segment(SummarySegment segment);

  std::vector<SummarySegment> segments;
  /// Counted through the blocks of all segments.
  absl::flat_hash_map<BlockColumn, std::uint32_t> block_ordinals;
  /// By `ContentView::compute_identity`. The manifests name the blocks and map their columns, so
  /// they determine a column's values.
  absl::flat_hash_map<std::uint64_t, CoveredContent> contents;
};

std::string encode_index_summary(const IndexSummary& summary);
[[nodiscard]] Result<IndexSummary> decode_index_summary(std::string_view bytes);

/// What a summary states about some values of its column.
struct SummaryMatches {
  bool excludes_content(const ContentView& content) const;
  bool excludes_block(const Block& block) const;

  std::shared_ptr<const IndexSummary> summary;
  ColumnId column;
  /// The covered blocks that may hold one of the values. Sorted.
  std::vector<std::size_t> block_ordinals;
};

/// Reads one page of each segment for each of `values`, which are the lower bounds of the ranges.
Task<Result<SummaryMatches>> find_summary_matches(ObjectCache& cache, ObjectReference summary,
                                                  ColumnId column,
                                                  std::span<const KeyRange> values);

}  // namespace fenceline
