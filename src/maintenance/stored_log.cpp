#include "maintenance/stored_log.h"

#include "log/database_identity.h"
#include "log/log_reader.h"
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
  co_return co_await read_stored_log(reader, identity.incarnation);
}

Task<Result<LogState>> read_stored_log(ObjectReader& reader, IncarnationId incarnation) {
  EffectQueue queue;
  IgnoringObserver observer;
  LogReader log(queue, incarnation, observer);
  std::optional<Status> status;
  log.read_to_end([&](const Status& result) { status = result; });
  while (!status) {
    for (auto& [id, effect] : queue.take_effects()) {
      const EffectResult result =
          co_await perform_effect(std::move(effect), reader, nullptr, kRequestTimeout);
      queue.complete_effect(id, result);
    }
  }
  CO_RETURN_IF_ERROR(*status);
  co_return log.get_state();
}

}  // namespace fenceline
