#include "maintenance/stored_log.h"

#include "log/database_identity.h"
#include "log/log_audit.h"
#include "replication/effect_executor.h"

namespace fenceline {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(10);

struct IgnoringObserver final : LogObserver {
  void handle_slot(const LogState&, std::span<const Commit>) override {}
  void handle_reset(const LogState&) override {}
};

}  // namespace

Task<Result<LogState>> read_stored_log(ObjectReader& reader) {
  CO_ASSIGN_OR_RETURN(const DatabaseIdentity identity, co_await load_identity(reader, nullptr));
  CO_ASSIGN_OR_RETURN(AuditedLog log,
                      co_await audit_stored_log(reader, nullptr, identity.incarnation));
  if (log.problem)
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}", *log.problem);
  co_return std::move(log.state);
}

Task<Result<AuditedLog>> audit_stored_log(ObjectReader& reader, ObjectWriter* lister,
                                          IncarnationId incarnation) {
  EffectQueue queue;
  Effects effects(queue);
  IgnoringObserver observer;
  LogReader log(queue, incarnation, observer);
  std::optional<Status> status;
  log.read_to_end(
      add_audit(effects, log, lister != nullptr, [&](const Status& result) { status = result; }));
  const std::optional<std::string>& problem = queue.get_stop_reason();
  while (!status && !problem) {
    for (auto& [id, effect] : queue.take_effects()) {
      const EffectResult result =
          co_await perform_effect(std::move(effect), reader, lister, kRequestTimeout);
      queue.complete_effect(id, result);
    }
  }
  if (problem && log.get_state().next_slot == 0)
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}", *problem);
  CO_RETURN_IF_ERROR(status.value_or(Status()));
  co_return AuditedLog{log.get_state(), problem};
}

}  // namespace fenceline
