#include "common/allocation_guard.h"

#include <algorithm>
#include <exception>
#include <new>

namespace fenceline {
namespace {

/// Also leaves an exception handler this much to allocate before the next refusal.
constexpr std::size_t kCheckInterval = 1 << 20;

}  // namespace

Status AllocationGuard::stop_refusing() {
  auto* guard = static_cast<AllocationGuard*>(allocation_observer);
  if (guard == nullptr) return {};
  guard->can_refuse_ = false;
  return guard->status_;
}

void AllocationGuard::add_allocation(std::size_t size) {
  allocated_size_ += size;
  unchecked_size_ += size;
  if (unchecked_size_ < kCheckInterval || !can_refuse_ || std::uncaught_exceptions() > 0) return;
  unchecked_size_ = 0;
  if (status_ && interruption_ != nullptr) status_ = interruption_->check();
  if (status_) status_ = memory_.resize(allocated_size_);
  if (!status_) throw std::bad_alloc();
}

void AllocationGuard::remove_allocation(std::size_t size) noexcept {
  allocated_size_ -= std::min(size, allocated_size_);
}

}  // namespace fenceline
