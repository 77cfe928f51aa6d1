#pragma once

#include <cstdint>
#include <vector>

#include "common/identifiers.h"
#include "schema/key_encoding.h"

/// What one replica holds of its part of the residency plan. Sizes are bytes of disk space, and
/// add up over the replicas. The expected size of a manifest that is not yet read is an estimate.
namespace fenceline {

struct PartitionFillProgress {
  /// An encoded value of the partition column.
  EncodedKey lower_bound;
  std::uint64_t held_size = 0;
  std::uint64_t expected_size = 0;

  friend bool operator==(const PartitionFillProgress&, const PartitionFillProgress&) = default;
};

struct TableFillProgress {
  TableId table;
  std::uint64_t held_size = 0;
  std::uint64_t expected_size = 0;
  /// Those with `held_size` below `expected_size`, sorted by lower bound.
  std::vector<PartitionFillProgress> incomplete_partitions;
  /// The moving ranges that this replica has copied as a next owner, or for which it has no more
  /// space. See `TablePlan::compute_copy_id`.
  std::vector<std::uint64_t> complete_copy_ids;

  friend bool operator==(const TableFillProgress&, const TableFillProgress&) = default;
};

struct FillProgress {
  /// The size of the disk cache, including the part that is filled on demand.
  std::uint64_t capacity = 0;
  /// The tables of which this replica owns a range, sorted by ID. A table is absent until the
  /// replica has applied its plan.
  std::vector<TableFillProgress> tables;
  /// False if the server has no filler.
  bool can_fill = true;

  friend bool operator==(const FillProgress&, const FillProgress&) = default;
};

}  // namespace fenceline
