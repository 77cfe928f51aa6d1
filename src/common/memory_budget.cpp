#include "common/memory_budget.h"

#include <algorithm>
#include <atomic>
#include <limits>

#include "common/memory_account.h"
#include "common/memory_queue.h"
#include "common/resident_limit.h"

namespace fenceline {
namespace {

std::atomic<std::size_t> budget_size = std::numeric_limits<std::size_t>::max();
std::atomic<std::size_t> reserved_size;
thread_local const MemoryAccountScope* current_scope = nullptr;

}  // namespace

void set_memory_budget(std::size_t size) { budget_size = size; }

std::size_t get_memory_budget() { return budget_size; }

std::size_t get_reserved_memory() { return reserved_size; }

std::size_t get_memory_limit(MemoryPriority priority) {
  const std::size_t budget = budget_size;
  if (priority == MemoryPriority::kOverdraft) return std::numeric_limits<std::size_t>::max();
  if (priority == MemoryPriority::kOptional)
    return budget / 2 + std::min<std::size_t>(get_unused_grant_size(), budget / 16 * 3);
  return priority == MemoryPriority::kNormal ? budget - budget / 16 : budget;
}

std::size_t get_user_memory_limit(MemoryPriority priority) {
  const std::size_t limit = get_memory_limit(priority);
  return priority == MemoryPriority::kOptional ? limit : limit - budget_size / 16 * 3;
}

Status reserve_memory(std::size_t size, MemoryPriority priority, std::string_view purpose) {
  const std::size_t limit = get_memory_limit(priority);
  // Adding first would let a request that is refused make concurrent ones fail.
  std::size_t reserved = reserved_size;
  do {
    if (size > limit || reserved > limit - size) {
      return make_error(ErrorCode::kOutOfMemory,
                        "out of memory: cannot reserve {} bytes for {}: all sessions hold {} MiB "
                        "of query_memory={} MiB; retry later or with less data",
                        size, purpose, reserved >> 20, budget_size >> 20);
    }
  } while (!reserved_size.compare_exchange_weak(reserved, reserved + size));
  if (reserved + size > budget_size / 8) check_resident_size(size);
  return {};
}

void release_memory(std::size_t size) {
  if ((reserved_size -= size) <= budget_size / 8) end_immediate_purging();
}

MemoryAccountScope::MemoryAccountScope(std::shared_ptr<MemoryAccount> account)
    : account_(std::move(account)), outer_scope_(std::exchange(current_scope, this)) {}

MemoryAccountScope::~MemoryAccountScope() { current_scope = outer_scope_; }

std::shared_ptr<MemoryAccount> MemoryAccountScope::get_current_account() {
  return current_scope != nullptr ? current_scope->account_ : nullptr;
}

Status MemoryReservation::grow(std::size_t size) {
  if (!account_ && size_ == 0) account_ = MemoryAccountScope::get_current_account();
  const bool is_small = priority_ == MemoryPriority::kNormal && size <= kMaxSmallSize;
  const MemoryPriority priority = is_small ? MemoryPriority::kSmall : priority_;
  RETURN_IF_ERROR(account_ ? account_->reserve(size - size_, priority, purpose_)
                           : reserve_memory(size - size_, priority, purpose_));
  if (!account_) MemoryQueue::get_instance().resize_unattributed(size_, size);
  size_ = size;
  return {};
}

void MemoryReservation::release(std::size_t released_size) {
  if (!account_) MemoryQueue::get_instance().resize_unattributed(size_, size_ - released_size);
  size_ -= released_size;
  account_ ? account_->release(released_size, priority_) : release_memory(released_size);
}

}  // namespace fenceline
