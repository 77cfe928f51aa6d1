#include "common/eager_task.h"

namespace fenceline {

EagerTask::EagerTask(std::unexpected<Error>&& error) : task_(make_task(std::move(error))) {}

Task<Status> EagerTask::make_task(Status&& status) { return make_ready_task(std::move(status)); }

Task<Status> EagerTask::run_in_sequence(Task<Status> first, absl::AnyInvocable<EagerTask()> next) {
  CO_RETURN_IF_ERROR(co_await std::move(first));
  CO_COMPLETE(next());
  co_return Status();
}

}  // namespace fenceline
