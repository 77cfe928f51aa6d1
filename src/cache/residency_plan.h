#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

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
  /// Of the blocks. With 0, their row groups are cached on demand.
  std::uint8_t copy_count = 0;
  /// Of the manifests and the indexes. At least `copy_count`.
  std::uint8_t metadata_copy_count = 0;
  /// Increases with the reads for each byte. Comparable among the tables of one plan.
  std::uint8_t priority = 0;

  friend bool operator==(const ResidencyTarget&, const ResidencyTarget&) = default;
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
  Placement make_placement(TableId table, std::size_t range_index, std::size_t copy_count) const;

  friend bool operator==(const TablePlan&, const TablePlan&) = default;

  std::vector<OwnedRange> ranges = {{}};
  std::vector<ResidencyTarget> targets = {{}};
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
