#include "bench/disturbance/disturbance.h"

#include <ranges>

#include "bench/disturbance/other_users.h"
#include "bench/disturbance/overload.h"
#include "bench/disturbance/server_faults.h"
#include "bench/disturbance/zone_cut.h"

namespace fenceline::bench {
namespace {

/// Returns the last replica outside the primary's zone, which a zone fault leaves running, or null.
const LocalServer* find_disturbed_replica(const ClusterAddresses& cluster) {
  const auto primary = std::ranges::find_if(cluster.local_servers, &LocalServer::is_primary);
  if (primary == cluster.local_servers.end()) return nullptr;
  for (const LocalServer& server : std::views::reverse(cluster.local_servers)) {
    if (server.replica_number > 0 && server.zone != primary->zone) return &server;
  }
  return nullptr;
}

std::unique_ptr<Disturbance> make_disturbance(DisturbanceKind kind,
                                              const DisturbanceContext& context) {
  switch (kind) {
    case DisturbanceKind::kUnusedIndexes:
      return make_unused_indexes(context);
    case DisturbanceKind::kOverload:
      return make_overload(context);
    case DisturbanceKind::kNoisyUser:
      return make_noisy_users(context);
    case DisturbanceKind::kDashboard:
      return make_dashboard(context);
    case DisturbanceKind::kBulkLoad:
      return make_bulk_load(context);
    case DisturbanceKind::kSlowReplica:
      return make_slow_replica(context, *find_disturbed_replica(context.cluster));
    case DisturbanceKind::kHalfCutZone:
      return make_zone_cut(context, find_disturbed_replica(context.cluster)->zone);
    case DisturbanceKind::kStoreOutage:
      return make_store_outage(context);
    case DisturbanceKind::kZoneFreeze:
    case DisturbanceKind::kZoneKill:
      break;
  }
  return nullptr;
}

}  // namespace

Status check_disturbed_cluster(const ClusterAddresses& cluster, const DisturbanceOptions& options) {
  using enum DisturbanceKind;
  for (const DisturbanceKind kind : options.kinds) {
    std::string_view requirement;
    if (kind == kStoreOutage && cluster.admin_url.empty())
      requirement = "the store emulator's --admin-url";
    if (kind == kOverload && cluster.local_servers.empty()) requirement = "--cluster-dir";
    if ((kind == kSlowReplica || kind == kHalfCutZone) &&
        find_disturbed_replica(cluster) == nullptr)
      requirement = "a --cluster-dir with a running replica outside the primary's zone";
    if (!requirement.empty()) {
      return make_error(ErrorCode::kInvalidParameterValue, "--disturbance={} requires {}",
                        kDisturbanceNames[std::to_underlying(kind)], requirement);
    }
  }
  return {};
}

std::vector<std::unique_ptr<Disturbance>> make_disturbances(const DisturbanceContext& context) {
  std::vector<std::unique_ptr<Disturbance>> disturbances;
  for (const DisturbanceKind kind : context.options.disturbance.kinds) {
    if (auto disturbance = make_disturbance(kind, context))
      disturbances.push_back(std::move(disturbance));
  }
  return disturbances;
}

}  // namespace fenceline::bench
