#include "common/async_semaphore.h"

#include "common/interruptible_wait.h"

namespace fenceline {

Task<Result<AsyncSemaphore::Permit>> AsyncSemaphore::acquire_permit(
    std::size_t size, const Interruption& interruption) {
  Waiter waiter{size};
  std::unique_lock lock(mutex_);
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  admit_waiters();
  lock.unlock();
  const Status status = co_await wait_interruptibly(waiter.admitted, interruption);
  lock.lock();
  const bool is_admitted = waiter.admitted.is_set();
  if (!is_admitted) {
    waiters_.erase(position);
    admit_waiters();
  }
  lock.unlock();
  if (!is_admitted) co_return std::unexpected(status.error());
  co_return Permit(*this, size);
}

void AsyncSemaphore::release_size(std::size_t size) {
  const std::scoped_lock lock(mutex_);
  used_size_ -= size;
  admit_waiters();
}

void AsyncSemaphore::admit_waiters() {
  while (!waiters_.empty() &&
         (used_size_ == 0 || used_size_ + waiters_.front()->size <= capacity_)) {
    used_size_ += waiters_.front()->size;
    waiters_.front()->admitted.set();
    waiters_.pop_front();
  }
}

}  // namespace fenceline
