#include "common/interruptible_wait.h"

#include <algorithm>

namespace fenceline {

Deadline get_next_check_time(const Interruption& interruption) {
  constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(50);
  // The checks of many statements then share one wake-up of their thread.
  constexpr Duration kAlignment = std::chrono::milliseconds(10);
  const Deadline time = make_deadline(kCancellationCheckInterval);
  return std::min(interruption.deadline.load(), time - time.time_since_epoch() % kAlignment);
}

Task<Status> wait_interruptibly(Event& event, const Interruption& interruption) {
  while (true) {
    const bool is_set = co_await event.wait(get_next_check_time(interruption));
    if (is_set) co_return Status();
    CO_RETURN_IF_ERROR(interruption.check());
  }
}

}  // namespace fenceline
