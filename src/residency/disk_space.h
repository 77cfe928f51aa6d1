#pragma once

#include <algorithm>

#include "cache/column_mask.h"
#include "cache/piece_id.h"
#include "residency/table_layout.h"

/// The planner's estimates of the disk space that one copy of a partition takes.
namespace fenceline {

inline float estimate_disk_bytes(std::uint64_t bytes, std::size_t file_count) {
  return static_cast<float>(compute_allocated_size((bytes + file_count - 1) / file_count) *
                            file_count);
}

/// Each range has a file for its manifest sections, and one for its pages of each index segment.
inline float estimate_metadata_bytes(const PartitionSize& size, std::size_t range_count,
                                     ColumnMask omitted_indexes) {
  // The usual size of an index page. Two ranges hold the one at their boundary.
  constexpr std::uint64_t kIndexPageBytes = 8'000;
  std::uint64_t bytes = size.metadata_bytes;
  std::uint64_t segment_count = 0;
  for (const IndexSize& index : size.indexes) {
    if (is_subset(get_column_bit(index.column), omitted_indexes)) {
      bytes -= std::min(bytes, index.bytes);
    } else {
      segment_count += index.segment_count;
    }
  }
  const std::uint64_t duplicate_bytes = (range_count - 1) * segment_count * kIndexPageBytes;
  return estimate_disk_bytes(bytes + std::min(bytes, duplicate_bytes),
                             range_count * (segment_count + 1));
}

}  // namespace fenceline
