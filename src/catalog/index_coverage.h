#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "catalog/merged_segment.h"
#include "catalog/table_version.h"

namespace fenceline {

struct PartitionSegment {
  std::size_t partition_index = 0;
  SegmentView segment;
};

/// Says where the entries of one column's finished indexes are searched in one table version. Each
/// segment appears once: as a source of a merged segment, or as uncovered. It refers to the bytes
/// of the version's pages.
struct IndexCoverage {
  struct Merged {
    bool has_sources() const;

    ObjectReference object;
    std::shared_ptr<const PackedMergedSegment> stored;
    /// By ordinal. Empty if the version lacks that segment, or a newer merged segment has it.
    std::vector<std::optional<PartitionSegment>> sources;
  };

  /// Adds the segments of `index` as uncovered ones.
  void add_index(std::size_t partition_index, const IndexView& index);

  /// The finished ones. The oldest comes first.
  std::vector<Merged> merged;
  std::vector<PartitionSegment> uncovered;
  /// Each with the index of its partition.
  std::vector<std::pair<std::size_t, std::string_view>> inline_pages;
  /// Whether each partition with rows has a finished index with segments.
  bool is_complete = true;
};

/// Returns null unless `load_index_coverage` has succeeded for `table` and `column`.
std::shared_ptr<const IndexCoverage> find_index_coverage(const TableVersion& table,
                                                         ColumnId column);

/// Reads the merged segments of `column`. If there are any, `table` keeps the result.
Task<Result<std::shared_ptr<const IndexCoverage>>> load_index_coverage(CacheReader cache,
                                                                       const TableVersion& table,
                                                                       ColumnId column,
                                                                       RequestClass request_class);

Task<Result<std::shared_ptr<const PackedMergedSegment>>> load_merged_segment(
    CacheReader cache, const ObjectReference& object, RequestClass request_class);

/// Whether `column` has a finished merged segment.
bool has_merged_segments(const TableVersion& table, ColumnId column);

/// Returns the index of the partition whose residency target applies to merged segments: the last
/// one with rows, which is usually the most read. `partitions` has rows.
std::size_t find_merged_segment_host(const PartitionMap& partitions);

/// Loads a version whose partitions have the index segments that lookups read: not the covered
/// ones, and the merged ones in their host. It serves only to plan and fill caches.
Task<Result<std::shared_ptr<const TableVersion>>> load_resident_version(CacheReader cache,
                                                                        ObjectReference reference);

}  // namespace fenceline
