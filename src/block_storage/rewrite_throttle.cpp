#include "block_storage/rewrite_throttle.h"

#include "common/interruptible_wait.h"

namespace fenceline {
namespace {

/// A smaller rewrite never waits for another transaction.
constexpr std::size_t kMinQueuedSize = 4 << 20;

const Interruption kNoInterruption;

}  // namespace

Task<Status> RewriteThrottle::acquire_size(std::size_t size, const Interruption* interruption) {
  static auto& overdrafts = *new AsyncSemaphore(get_memory_budget() / 2);
  if (interruption == nullptr) interruption = &kNoInterruption;
  bool fits = false;
  while (true) {
    fits = size_ + size <= max_size_ && memory_.resize(size_ + size);
    if (fits || size_ == 0) break;
    const std::shared_ptr<Event> released = released_;
    CO_RETURN_IF_ERROR(co_await wait_interruptibly(*released, *interruption));
  }
  size_ += size;
  if (fits || size < kMinQueuedSize) co_return Status();
  auto permit = co_await overdrafts.acquire_permit(size, *interruption);
  if (!permit) {
    release_size(size);
    co_return std::unexpected(std::move(permit).error());
  }
  overdraft_permit_.emplace(*std::move(permit));
  co_return Status();
}

void RewriteThrottle::release_size(std::size_t size) {
  size_ -= size;
  memory_.shrink(size_);
  if (size_ == 0) overdraft_permit_.reset();
  std::exchange(released_, std::make_shared<Event>())->set();
}

}  // namespace fenceline
