#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "cache/column_mask.h"
#include "cache/placement.h"
#include "schema/key_encoding.h"

/// The residency plan says which replicas own each part of a table, and what they should hold. The
/// primary makes it. It is a hint: a wrong or stale plan costs time, never an answer.
namespace fenceline {

/// The unit of ownership: a range of the primary key, in all partitions of a table, together with
/// an interval of the hashes of indexed values. Each ends where the table's next range starts.
struct OwnedRange {
  EncodedKey lower_key;
  std::uint64_t lower_hash = 0;
  /// In different zones. Owner `n` holds the partitions whose copy count exceeds `n`.
  MemberIds owners;
  /// Empty unless the range is moving. These replace `owners` once they have copied it.
  MemberIds next_owners;

  friend bool operator==(const OwnedRange&, const OwnedRange&) = default;
};

/// Applies to the partitions from `lower_bound` up to the table's next target. A new partition
/// therefore has the target of the one that it replaces or follows, without a new plan.
struct ResidencyTarget {
  /// An encoded value of the partition column.
  EncodedKey lower_bound;
  /// Of all columns of the blocks. With 0, their row groups are cached on demand.
  std::uint8_t copy_count = 0;
  /// Of the manifests and the indexes. At least both other counts.
  std::uint8_t metadata_copy_count = 0;
  /// Increases with the reads for each byte. Comparable among the tables of one plan.
  std::uint8_t priority = 0;
  /// Of `TablePlan::narrow_columns`. Each is 0 unless it exceeds the value for all columns.
  std::uint8_t narrow_copy_count = 0;
  std::uint8_t narrow_priority = 0;

  friend bool operator==(const ResidencyTarget&, const ResidencyTarget&) = default;
};

/// The resident size of a column, as a fraction of the stored size of its table's blocks.
struct ColumnSize {
  ColumnId column;
  float fraction = 0;

  friend bool operator==(const ColumnSize&, const ColumnSize&) = default;
};

struct TablePlan {
  /// Whether both lists ascend strictly from an empty key and a hash of 0.
  bool is_valid() const;

  /// Both return an index into `ranges`.
  std::size_t find_key_range(std::string_view key) const;
  std::size_t find_hash_range(std::uint64_t hash) const;
  /// Identifies one copy of a range within its table, in any plan.
  std::uint64_t compute_copy_id(std::size_t range_index, std::size_t owner_rank) const;
  KeyRange get_key_bounds(std::size_t range_index) const;
  const ResidencyTarget& find_target(std::string_view partition_lower_bound) const;
  /// Returns how many owners hold `columns` of the partitions of `target`.
  std::size_t count_copies(const ResidencyTarget& target, ColumnMask columns) const;
  Placement make_placement(TableId table, std::size_t range_index, std::size_t copy_count) const;

  friend bool operator==(const TablePlan&, const TablePlan&) = default;

  std::vector<OwnedRange> ranges = {{}};
  std::vector<ResidencyTarget> targets = {{}};
  /// The columns that many reads need by themselves, and that can be resident without the others.
  ColumnMask narrow_columns = 0;
  /// Empty unless the planner has needed them.
  std::vector<ColumnSize> column_sizes;
};

/// Immutable once shared. Successive plans share their unchanged tables.
struct ResidencyPlan {
  /// An absent table has one range, which rendezvous hashing places, and no resident partition.
  std::shared_ptr<const TablePlan> get_table_plan(TableId table) const;

  /// Each is valid.
  absl::flat_hash_map<TableId, std::shared_ptr<const TablePlan>> tables;
  /// If set, replicas load only the data of new commits. See `fenceline_set_refill`.
  bool is_refill_paused = false;
};

}  // namespace fenceline
