#pragma once

#include <cstddef>
#include <memory>

#include "common/event.h"
#include "common/memory_budget.h"

namespace fenceline {

/// Bounds the memory of the blocks that one transaction rewrites at a time. Used from one thread.
class RewriteThrottle {
 public:
  explicit RewriteThrottle(std::size_t max_size) : max_size_(max_size) {}

  /// Waits until `size` fits the limit and the server's budget, or until no other rewrite runs.
  Task<> acquire_size(std::size_t size);
  void release_size(std::size_t size);

 private:
  const std::size_t max_size_;
  std::size_t size_ = 0;
  /// Optional, so that it takes no memory that the rest of the statement requires.
  MemoryReservation memory_{"rewritten blocks", MemoryPriority::kOptional};
  std::shared_ptr<Event> released_ = std::make_shared<Event>();
};

}  // namespace fenceline
