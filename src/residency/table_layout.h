#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "common/identifiers.h"
#include "schema/key_encoding.h"

namespace fenceline {

/// The objects of one column's index in one partition.
struct IndexSize {
  ColumnId column;
  /// Each range holds a piece of each segment.
  std::uint32_t segment_count = 0;
  std::uint64_t bytes = 0;
};

struct PartitionSize {
  std::uint64_t get_total_bytes() const { return block_bytes + metadata_bytes; }

  /// An encoded value of the partition column. Empty if there is no lower bound.
  EncodedKey lower_bound;
  std::uint64_t block_bytes = 0;
  /// Of the manifests and the indexes that are objects of their own.
  std::uint64_t metadata_bytes = 0;
  /// The part of `metadata_bytes` that those indexes take.
  absl::InlinedVector<IndexSize, 1> indexes;
};

/// A table's partitions that have rows, in ascending order of their lower bounds. The *age* of a
/// partition is the number of partitions after it.
using TableLayout = std::vector<PartitionSize>;

inline double sum_bytes(const TableLayout& layout) {
  std::uint64_t bytes = 0;
  for (const PartitionSize& partition : layout) bytes += partition.get_total_bytes();
  return static_cast<double>(bytes);
}

/// The tables that have a primary key. No layout is null.
using TableLayouts = std::map<TableId, std::shared_ptr<const TableLayout>>;

}  // namespace fenceline
