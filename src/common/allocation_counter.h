#pragma once

#include <algorithm>
#include <cstddef>

namespace fenceline {

/// The bytes that one thread has allocated and not freed. src/allocator updates it.
struct AllocationCounter {
  void add_allocation(std::size_t size) {
    allocated_size += size;
    net_size += static_cast<std::ptrdiff_t>(size);
  }
  /// The allocation may be older than the counter.
  void remove_allocation(std::size_t size) {
    allocated_size -= std::min(size, allocated_size);
    net_size -= static_cast<std::ptrdiff_t>(size);
  }

  std::size_t allocated_size = 0;
  /// Also subtracts the older allocations that were freed.
  std::ptrdiff_t net_size = 0;
};

/// Null while this thread's allocations are not counted.
inline constinit thread_local AllocationCounter* allocation_counter = nullptr;

}  // namespace fenceline
