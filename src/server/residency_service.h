#pragma once

#include <optional>

#include "replication/replication_node.h"
#include "residency/filler.h"
#include "residency/plan_controller.h"
#include "residency/plan_subscriber.h"
#include "server/server_options.h"

namespace fenceline {

/// Wires the parts that make, distribute and follow the residency plan. Thread-safe.
class ResidencyService {
 public:
  /// `executor` has one thread, and runs the channels of PeerService::kResidencyPlan. `filler` may
  /// be null.
  ResidencyService(const Executor& executor, const ServerOptions& options, PoolMember self,
                   IncarnationId incarnation, const ReplicationServices& services,
                   const ReplicationNode& replication, Filler* filler);

  /// Returns null unless this server is the primary.
  std::shared_ptr<const PoolState> get_pool_state() const;
  /// The functions are empty on a replica.
  PoolCommands get_pool_commands();

  /// Saves the plan for the next primary. Returns by `deadline`.
  Task<> save_plan(Deadline deadline);

  /// See `PlanSubscriber::has_reached_primary`.
  bool has_reached_primary() const { return subscriber_->has_reached_primary(); }

 private:
  const Executor executor_;
  /// Only on a candidate.
  std::optional<PlanController> controller_;
  std::optional<PlanSubscriber> subscriber_;
};

}  // namespace fenceline
