#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "catalog/table_version.h"
#include "residency/fill_progress.h"
#include "residency/planner_types.h"
#include "residency/pool_sizing.h"

namespace fenceline {

/// What a connected replica has reported. Immutable once shared.
struct MemberState {
  PlannerMember member;
  absl::flat_hash_map<TableId, std::shared_ptr<const TableFillProgress>> tables;
  /// Whether it loads its part of the plan.
  bool can_fill = true;
};

using MemberStates = std::map<MemberId, std::shared_ptr<const MemberState>>;

struct PartitionResidency {
  std::uint8_t target_copy_count = 0;
  /// The share of the partition's planned blocks and metadata that connected replicas hold. It is 0
  /// if nothing of them is planned, and 1 if the partition is empty.
  double cached_fraction = 0;
  /// Each is at least the preceding count.
  std::uint8_t narrow_copy_count = 0;
  std::uint8_t metadata_copy_count = 0;
};

struct PoolSummary {
  std::size_t member_count = 0;
  std::size_t zone_count = 0;
  std::uint64_t capacity = 0;
  /// Of all copies that the connected replicas should hold.
  std::uint64_t expected_size = 0;
  std::uint64_t held_size = 0;
};

/// A capacity that either larger disks or more replicas would give the pool.
struct SizingOption {
  double capacity_factor = 1;
  /// The mean for each of the present replicas.
  std::uint64_t disk_size = 0;
  /// With the present disks.
  std::size_t replica_count = 0;
  double request_rate = 0;
  double saved_request_rate = 0;
  double replicated_share = 0;
};

/// The primary's knowledge of the pool at one time. Immutable once shared.
struct PoolState {
  /// Returns one element for each partition of `table`.
  std::vector<PartitionResidency> describe_partitions(const TableVersion& table) const;
  PoolSummary compute_summary() const;
  /// Empty without a replica.
  std::vector<SizingOption> list_sizing_options() const;
  /// Whether `member` owns nothing, in a plan that the replicas have had time to receive.
  bool is_drained(MemberId member) const;

  std::shared_ptr<const ResidencyPlan> plan = std::make_shared<ResidencyPlan>();
  MemberStates members;
  /// The plan and the tables of a few seconds earlier, which the reports reflect. A report lists
  /// only incomplete partitions, so whatever was added since then counts as missing.
  std::shared_ptr<const ResidencyPlan> reported_plan = plan;
  std::shared_ptr<const TableLayouts> reported_layouts = std::make_shared<TableLayouts>();
  /// When `members` was listed.
  TimePoint listing_time;
  PoolSizing sizing;
};

/// Returns null unless this server is the primary. Thread-safe.
using PoolStateSource = std::function<std::shared_ptr<const PoolState>()>;

}  // namespace fenceline
