#include "common/memory_budget.h"

#include <atomic>
#include <limits>

namespace fenceline {
namespace {

std::atomic<std::size_t> budget_size = std::numeric_limits<std::size_t>::max();
std::atomic<std::size_t> reserved_size;

std::size_t get_limit(MemoryPriority priority) {
  const std::size_t budget = budget_size;
  if (priority == MemoryPriority::kOptional) return budget / 2;
  return priority == MemoryPriority::kNormal ? budget - budget / 8 : budget;
}

}  // namespace

void set_memory_budget(std::size_t size) { budget_size = size; }

std::size_t get_memory_budget() { return budget_size; }

std::size_t get_reserved_memory() { return reserved_size; }

Status reserve_memory(std::size_t size, MemoryPriority priority, std::string_view purpose) {
  const std::size_t limit = get_limit(priority);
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
  return {};
}

void release_memory(std::size_t size) { reserved_size -= size; }

Status MemoryReservation::grow(std::size_t size) {
  const bool is_small = priority_ == MemoryPriority::kNormal && size <= kMaxSmallSize;
  RETURN_IF_ERROR(
      reserve_memory(size - size_, is_small ? MemoryPriority::kSmall : priority_, purpose_));
  size_ = size;
  return {};
}

}  // namespace fenceline
