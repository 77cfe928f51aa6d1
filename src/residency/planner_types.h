#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cache/residency_plan.h"
#include "common/clock.h"
#include "residency/table_layout.h"

/// The planner's inputs, and the draft that its stages pass to each other.
namespace fenceline {

struct PlannerMember {
  MemberId id;
  /// The failure domain. Empty if the member is a zone of its own.
  std::string zone;
  /// The size of its disk cache, including the part that is filled on demand.
  std::uint64_t capacity_bytes = 0;
  /// It gets no ranges, and loses those that it has.
  bool is_draining = false;
  /// Set by the planner during its grace period: it keeps its ranges, but gets no further ones.
  bool is_absent = false;
  /// The disk space of its part of the tables that have no layout, as it reports it.
  std::uint64_t retained_bytes = 0;

  friend bool operator==(const PlannerMember&, const PlannerMember&) = default;
};

inline double sum_capacities(std::span<const PlannerMember> members) {
  double bytes = 0;
  for (const PlannerMember& member : members) bytes += static_cast<double>(member.capacity_bytes);
  return bytes;
}

inline double sum_retained_bytes(std::span<const PlannerMember> members) {
  double bytes = 0;
  for (const PlannerMember& member : members) bytes += static_cast<double>(member.retained_bytes);
  return bytes;
}

/// `members` are sorted by ID.
inline std::optional<std::size_t> find_member_index(std::span<const PlannerMember> members,
                                                    MemberId id) {
  const auto member = std::ranges::lower_bound(members, id, {}, &PlannerMember::id);
  if (member == members.end() || member->id != id) return std::nullopt;
  return static_cast<std::size_t>(member - members.begin());
}

struct KeySample {
  /// The first key of a row group, a block or a manifest.
  EncodedKey key;
  /// The block bytes from `key` up to the next sample of the same partition.
  std::uint64_t bytes = 0;
};

/// A share is a fraction of the pool's capacity. journal/residency-plan.md has the measurements.
struct PlannerOptions {
  /// How long a member that disappeared keeps its ranges.
  Duration grace_period = std::chrono::minutes(5);
  /// The rate at which balancing replaces first owners, in the whole pool. It bounds the space that
  /// moving ranges take twice.
  double moved_bytes_per_second = 4e9;
  /// The limit of all resident data. The rest is filled on demand.
  double resident_share = 0.88;
  /// Second copies are planned if those for most reads fit in this share, beside all metadata and
  /// the first copies of the popular groups.
  double replicated_share = 0.84;
  /// The limit of the metadata, if it and one copy of the popular blocks exceed `resident_share`.
  double small_pool_metadata_share = 0.25;
};

/// A copy that the previous plan lacks is added only while this fraction of the capacity is left
/// below the limit, so that small changes of sizes and priorities do not move data.
inline constexpr double kHysteresisShare = 0.02;

struct PartitionDraft {
  /// Includes the row groups that two ranges hold.
  float block_bytes = 0;
  float metadata_bytes = 0;
  float read_share = 0;
  /// An index into `PlanDraft::tables`.
  std::uint32_t table_index = 0;
  std::uint8_t priority = 0;
  /// Of the blocks and of the metadata, in this plan and in the previous one.
  std::uint8_t copy_count = 0;
  std::uint8_t metadata_copy_count = 0;
  std::uint8_t previous_copy_count = 0;
  std::uint8_t previous_metadata_copy_count = 0;
  /// The part of `block_bytes` and of `read_share` that belongs to the table's narrow columns.
  float narrow_bytes = 0;
  float narrow_read_share = 0;
  /// At least the values for all columns.
  std::uint8_t narrow_priority = 0;
  std::uint8_t narrow_copy_count = 0;
  std::uint8_t previous_narrow_copy_count = 0;
};

/// What an owner holds and serves.
struct OwnerLoad {
  /// Resident, or expected to be cached on demand.
  double bytes = 0;
  double read_share = 0;
};

inline constexpr std::size_t kMaxCopyCount = 2;

struct TableDraft {
  TableId id;
  const TableLayout* layout = nullptr;
  /// Parallel to `layout`. Part of `PlanDraft::partitions`.
  std::span<PartitionDraft> partitions;
  std::vector<OwnedRange> ranges;
  /// Parallel to `ranges`: the fraction of the table in each.
  std::vector<double> range_shares;
  /// Whether this plan has split any range.
  bool is_split = false;
  /// Of the first owners and of the second owners of all ranges.
  std::array<OwnerLoad, kMaxCopyCount> loads;
  ColumnMask narrow_columns = 0;
  std::vector<ColumnSize> column_sizes;
  /// See omitted_indexes.h.
  ColumnMask omitted_indexes = 0;
  /// Set if the table has no layout. It then has no `partitions`, and keeps this plan. Only an
  /// owner that is no longer a member is replaced.
  std::shared_ptr<const TablePlan> retained_plan;
};

struct PlanDraft {
  std::vector<TableDraft> tables;
  std::vector<PartitionDraft> partitions;
};

}  // namespace fenceline
