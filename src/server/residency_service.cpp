#include "server/residency_service.h"

#include "common/event.h"

namespace fenceline {
namespace {

Task<> save_and_notify(PlanController& controller, Deadline deadline,
                       std::shared_ptr<Event> completion) {
  co_await controller.save_plan(deadline);
  completion->set();
}

}  // namespace

ResidencyService::ResidencyService(const Executor& executor, const ServerOptions& options,
                                   PoolMember self, IncarnationId incarnation,
                                   const ReplicationServices& services,
                                   const ReplicationNode& replication, Filler* filler)
    : executor_(executor) {
  const auto is_primary = [&replication] { return replication.get_role() == ServerRole::kPrimary; };
  const bool is_replica = services.writer == nullptr;
  if (!is_replica) {
    const auto has_reached_predecessor = [&replication] {
      return replication.has_reached_predecessor();
    };
    controller_.emplace(
        executor,
        PlanControllerServices{services.reader, *services.writer, services.cache, services.catalog,
                               is_primary, has_reached_predecessor},
        incarnation, PlannerOptions{.grace_period = options.ownership_grace_period});
    services.network.add_service(PeerService::kResidencyPlan,
                                 std::bind_front(&PlanController::accept_follower, &*controller_));
  }
  const auto get_primary_address = [&replication, is_primary] {
    return is_primary() ? std::string() : replication.get_primary_address();
  };
  const auto empty_progress = std::make_shared<const FillProgress>(
      FillProgress{.capacity = options.cache.disk_size, .can_fill = false});
  const auto get_fill_progress = [filler, empty_progress] {
    return filler != nullptr ? filler->get_progress() : empty_progress;
  };
  const auto notify_filler = [filler] {
    if (filler != nullptr) filler->notify_plan_change();
  };
  subscriber_.emplace(executor,
                      PlanSubscriberServices{services.network, services.cache, get_primary_address,
                                             get_fill_progress, notify_filler},
                      std::move(self), is_replica);
}

std::shared_ptr<const PoolState> ResidencyService::get_pool_state() const {
  return controller_ ? controller_->get_pool_state() : nullptr;
}

PoolCommands ResidencyService::get_pool_commands() {
  if (!controller_) return {};
  return {std::bind_front(&PlanController::request_drain, &*controller_),
          std::bind_front(&PlanController::cancel_drain, &*controller_),
          std::bind_front(&PlanController::set_refill, &*controller_)};
}

Task<> ResidencyService::save_plan(Deadline deadline) {
  if (!controller_) co_return;
  // The thread has a low priority and may be planning, so the wait has its own deadline.
  const auto completion = std::make_shared<Event>();
  spawn_task(executor_, save_and_notify(*controller_, deadline, completion));
  co_await completion->wait(deadline);
}

}  // namespace fenceline
