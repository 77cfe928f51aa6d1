#pragma once

#include <cstddef>
#include <list>
#include <mutex>
#include <utility>

#include "common/event.h"
#include "common/interruption.h"

namespace fenceline {

/// Admits tasks in the order of their arrival while the sum of their sizes is within a capacity.
/// A task that exceeds the capacity runs alone. Thread-safe.
class AsyncSemaphore {
 public:
  /// Releases its size when it is destroyed.
  class Permit {
   public:
    Permit(AsyncSemaphore& semaphore, std::size_t size) : semaphore_(&semaphore), size_(size) {}
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), size_(other.size_) {}
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->release_size(size_);
    }

   private:
    AsyncSemaphore* semaphore_;
    std::size_t size_;
  };

  explicit AsyncSemaphore(std::size_t capacity) : capacity_(capacity) {}

  /// Errors: kQueryCanceled.
  Task<Result<Permit>> acquire_permit(std::size_t size, const Interruption& interruption);

 private:
  struct Waiter {
    std::size_t size = 0;
    Event admitted;
  };

  void release_size(std::size_t size);
  /// Requires `mutex_`.
  void admit_waiters();

  const std::size_t capacity_;
  std::mutex mutex_;
  std::size_t used_size_ = 0;
  std::list<Waiter*> waiters_;
};

}  // namespace fenceline
