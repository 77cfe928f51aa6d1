#include "common/allocation_guard.h"

#include <algorithm>
#include <exception>
#include <new>

namespace fenceline {
namespace {

constexpr std::size_t kCheckInterval = 1 << 20;
/// What may be allocated after an exception handler without a check. DuckDB rolls back after any
/// error, and a failed allocation in the rollback would end the process.
constexpr std::size_t kCleanupSize = 16 << 10;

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
  if (unchecked_size_ < kCheckInterval - kCleanupSize || !can_refuse_) return;
  if (std::uncaught_exceptions() > 0 || std::current_exception())
    unchecked_size_ = kCheckInterval - kCleanupSize;
  if (unchecked_size_ < kCheckInterval) return;
  unchecked_size_ = 0;
  if (status_ && interruption_ != nullptr) status_ = interruption_->check();
  if (status_) status_ = memory_.resize(allocated_size_);
  if (!status_) throw std::bad_alloc();
}

void AllocationGuard::remove_allocation(std::size_t size) noexcept {
  allocated_size_ -= std::min(size, allocated_size_);
}

}  // namespace fenceline
