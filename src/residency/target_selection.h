#pragma once

#include <span>
#include <vector>

#include "residency/planner_types.h"
#include "residency/pool_sizing.h"

namespace fenceline {

/// Sets the copy counts of a draft's partitions from their priorities.
class TargetSelection {
 public:
  /// `members` are sorted by ID. All three arguments must outlive this object.
  TargetSelection(PlanDraft& draft, std::span<const PlannerMember> members,
                  const PlannerOptions& options);

  /// Call it first: it leaves arbitrary copy counts.
  CapacityForecast forecast_capacities();
  /// Limited by the capacity of the whole pool only. Also sets each table's `loads`.
  void select_for_pool();
  /// Also limited by the capacity of each owner of the tables' ranges.
  void select_for_owners();

 private:
  enum class Content : std::uint8_t { kMetadata, kAll };

  /// The unit of residency: a partition's narrow columns, or the others. A copy of the others
  /// includes the narrow ones.
  struct ColumnGroup {
    std::uint8_t get_priority() const {
      return is_narrow ? partition->narrow_priority : partition->priority;
    }
    std::uint8_t get_previous_copy_count() const {
      return is_narrow ? partition->previous_narrow_copy_count : partition->previous_copy_count;
    }
    /// The next three count nothing twice over the groups of a partition.
    double get_block_bytes() const {
      return select_part(partition->narrow_bytes, partition->block_bytes);
    }
    double get_metadata_bytes() const {
      return select_part(partition->metadata_bytes, partition->metadata_bytes);
    }
    double get_read_share() const {
      return select_part(partition->narrow_read_share, partition->read_share);
    }
    double select_part(double narrow_value, double total) const {
      if (is_narrow) return narrow_value;
      return partition->narrow_priority > partition->priority ? total - narrow_value : total;
    }

    PartitionDraft* partition = nullptr;
    bool is_narrow = false;
  };
  using ColumnGroups = std::span<const ColumnGroup>;

  /// The fraction of one copy of a table that a member holds.
  struct MemberShare {
    std::size_t member_index = 0;
    double share = 0;
  };

  void select_copies();
  /// Returns the priority at which single copies would fill the pool.
  int find_marginal_priority() const;
  /// `single_bytes` are those of all metadata and of one copy of `groups`.
  bool should_replicate(ColumnGroups groups, double single_bytes) const;
  void add_second_copies();
  /// Adds the copy `copy_index` to each of `groups` that has the preceding one, as far as the
  /// planned bytes stay within `limit_share` of the pool. Returns whether all have it.
  bool add_copies(ColumnGroups groups, Content content, std::size_t copy_index, double limit_share);
  bool reserve_at_owners(std::span<const MemberShare> owners, double bytes, bool is_held);
  /// Whether the previous plan had `copy_count` copies of most of `groups`, by their reads.
  static bool had_copies(ColumnGroups groups, std::size_t copy_count);
  ColumnGroups list_groups(int min_priority) const;
  void compute_loads();

  PlanDraft& draft_;
  std::span<const PlannerMember> members_;
  const PlannerOptions& options_;
  double capacity_bytes_ = 0;
  /// Of the tables with a `retained_plan`. `planned_bytes_` includes it.
  double retained_bytes_ = 0;
  std::size_t max_copy_count_ = 0;
  /// By descending priority, then by ascending age. `popular_` is a prefix.
  std::vector<ColumnGroup> order_;
  ColumnGroups popular_;
  double planned_bytes_ = 0;
  /// Indexed by table and copy. Empty while only the pool's capacity is a limit.
  std::vector<std::array<std::vector<MemberShare>, kMaxCopyCount>> owner_shares_;
  /// Parallel to `members_`.
  std::vector<double> member_bytes_;
};

}  // namespace fenceline
