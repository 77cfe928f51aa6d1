#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "common/async_semaphore.h"
#include "common/event.h"
#include "common/memory_budget.h"

namespace fenceline {

/// Bounds the memory of the blocks that one transaction rewrites at a time. Used from one thread.
class RewriteThrottle {
 public:
  explicit RewriteThrottle(std::size_t max_size) : max_size_(max_size) {}

  /// Waits until `size` fits the limit and the server's budget, or until no other rewrite runs.
  /// A large rewrite that exceeds the budget then takes turns with those of other transactions.
  /// `interruption` may be null. Errors: kQueryCanceled.
  Task<Status> acquire_size(std::size_t size, const Interruption* interruption);
  void release_size(std::size_t size);

 private:
  const std::size_t max_size_;
  std::size_t size_ = 0;
  /// Optional, so that it takes no memory that the rest of the statement requires.
  MemoryReservation memory_{"rewritten blocks", MemoryPriority::kOptional};
  /// Held while a large rewrite runs without a reservation.
  std::optional<AsyncSemaphore::Permit> overdraft_permit_;
  std::shared_ptr<Event> released_ = std::make_shared<Event>();
};

}  // namespace fenceline
