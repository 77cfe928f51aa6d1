#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/memory_budget.h"

namespace fenceline {

struct ReferenceEvent;

/// The changes of foreign keys that a transaction has yet to check or to propagate. A copy, as each
/// savepoint makes, takes constant time. An addition to a copy invalidates all later copies.
class ReferenceQueue {
 public:
  using EventPointer = std::shared_ptr<const ReferenceEvent>;

  bool is_empty() const { return event_count_ == 0; }
  std::span<const EventPointer> get_events() const {
    return {storage_ ? storage_->events.data() : nullptr, event_count_};
  }

  /// `size` is the memory of `event`. Errors: kOutOfMemory.
  [[nodiscard]] Status add_event(EventPointer event, std::size_t size);

 private:
  struct Storage {
    std::vector<EventPointer> events;
    MemoryReservation memory{"pending checks of foreign keys"};
  };

  std::shared_ptr<Storage> storage_;
  std::size_t event_count_ = 0;
  std::size_t memory_size_ = 0;
};

struct PendingReferences {
  bool is_empty() const { return statement.is_empty() && deferred.is_empty(); }

  /// Due at the end of the current statement.
  ReferenceQueue statement;
  /// Due at COMMIT or SET CONSTRAINTS.
  ReferenceQueue deferred;
};

}  // namespace fenceline
