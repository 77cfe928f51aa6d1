#include "block_storage/rewrite_throttle.h"

namespace fenceline {

Task<> RewriteThrottle::acquire_size(std::size_t size) {
  while (true) {
    const bool fits = size_ + size <= max_size_ && memory_.resize(size_ + size);
    if (fits || size_ == 0) break;
    const std::shared_ptr<Event> released = released_;
    co_await released->wait();
  }
  size_ += size;
}

void RewriteThrottle::release_size(std::size_t size) {
  size_ -= size;
  memory_.shrink(size_);
  std::exchange(released_, std::make_shared<Event>())->set();
}

}  // namespace fenceline
