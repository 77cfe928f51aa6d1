#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace fenceline::bench {

/// They start in this order.
enum class DisturbanceKind : std::uint8_t {
  kUnusedIndexes,
  kOverload,
  kNoisyUser,
  kDashboard,
  kBulkLoad,
  kSlowReplica,
  kHalfCutZone,
  kStoreOutage,
  kZoneFreeze,
  kZoneKill,
};

/// Indexed by DisturbanceKind, followed by the name of a combination.
inline constexpr std::array<std::string_view, 11> kDisturbanceNames = {
    "unused-indexes", "overload",     "noisy-user",  "dashboard", "bulk-load",    "slow-replica",
    "half-cut-zone",  "store-outage", "zone-freeze", "zone-kill", "bad-month-end"};

/// docs/benchmarking.md defines each disturbance.
struct DisturbanceOptions {
  std::set<DisturbanceKind> kinds;
  double control_seconds = 30;
  double disturbance_seconds = 60;
  double recovery_seconds = 20;

  /// Of each noisy user, to all replicas together.
  std::size_t noisy_connection_count = 250;
  double dashboard_rate = 200;
  std::size_t bulk_connection_count = 4;
  std::uint32_t bulk_partition_count = 2000;
  /// The cores that all replicas share during `overload`.
  std::size_t pinned_core_count = 6;
  double capacity_seconds = 10;
  double index_timeout_seconds = 600;
  /// If true, the store holds each request during its outage, instead of closing the connection.
  bool stalls_store = false;

  /// `name` is one of `kDisturbanceNames`.
  void add_disturbance(std::string_view name);
  std::vector<std::string> get_names() const;

  bool has_zone_fault() const {
    return kinds.contains(DisturbanceKind::kZoneFreeze) ||
           kinds.contains(DisturbanceKind::kZoneKill);
  }
  /// If false, the disturbances follow the base phase.
  bool is_in_peak() const {
    return has_zone_fault() || kinds.contains(DisturbanceKind::kSlowReplica) ||
           kinds.contains(DisturbanceKind::kHalfCutZone);
  }
  /// Returns the time that the disturbances' phases add to a run, if each takes its timeout.
  double compute_added_seconds() const;
};

}  // namespace fenceline::bench
