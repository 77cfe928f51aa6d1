#pragma once

#include <span>
#include <vector>

#include "residency/planner_types.h"

namespace fenceline {

/// Sets the copy counts of a draft's partitions from their priorities.
class TargetSelection {
 public:
  /// `members` are sorted by ID. All three arguments must outlive this object.
  TargetSelection(PlanDraft& draft, std::span<const PlannerMember> members,
                  const PlannerOptions& options);

  /// Limited by the capacity of the whole pool only. Also sets each table's `loads`.
  void select_for_pool();
  /// Also limited by the capacity of each owner of the tables' ranges.
  void select_for_owners();

 private:
  enum class Content : std::uint8_t { kMetadata, kAll };

  /// The fraction of one copy of a table that a member holds.
  struct MemberShare {
    std::size_t member_index = 0;
    double share = 0;
  };

  void select_copies();
  void select_for_small_pool();
  /// Adds the copy `copy_index` to each of `partitions` that has the preceding one, as far as the
  /// planned bytes stay within `limit_share` of the pool. Returns whether all have it.
  bool add_copies(std::span<PartitionDraft* const> partitions, Content content,
                  std::size_t copy_index, double limit_share);
  bool reserve_at_owners(std::span<const MemberShare> owners, double bytes, bool is_held);
  /// Whether the previous plan had `copy_count` copies of most popular blocks.
  bool had_popular_copies(std::size_t copy_count) const;
  void compute_loads();

  PlanDraft& draft_;
  std::span<const PlannerMember> members_;
  const PlannerOptions& options_;
  double capacity_bytes_ = 0;
  std::size_t max_copy_count_ = 0;
  /// By descending priority, then by ascending age. `popular_` is a prefix.
  std::vector<PartitionDraft*> order_;
  std::span<PartitionDraft* const> popular_;
  double planned_bytes_ = 0;
  /// Indexed by table and copy. Empty while only the pool's capacity is a limit.
  std::vector<std::array<std::vector<MemberShare>, kMaxCopyCount>> owner_shares_;
  /// Parallel to `members_`.
  std::vector<double> member_bytes_;
};

}  // namespace fenceline
