#include "common/continuation.h"

namespace fenceline {

Continuation::Continuation(std::unexpected<Error>&& error) : task_(make_task(std::move(error))) {}

Task<Status> Continuation::make_task(Status&& status) { return make_ready_task(std::move(status)); }

Task<Status> Continuation::run_in_sequence(Task<Status> first,
                                           absl::AnyInvocable<Continuation()> next) {
  CO_RETURN_IF_ERROR(co_await std::move(first));
  CO_COMPLETE(next());
  co_return Status();
}

}  // namespace fenceline
