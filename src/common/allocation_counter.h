#pragma once

#include <algorithm>
#include <cstddef>

namespace fenceline {

/// The bytes that one thread has allocated and not freed. src/allocator updates it.
struct AllocationCounter {
  void add_allocation(std::size_t size) { allocated_size += size; }
  /// The allocation may be older than the counter.
  void remove_allocation(std::size_t size) { allocated_size -= std::min(size, allocated_size); }

  std::size_t allocated_size = 0;
};

/// Null while this thread's allocations are not counted.
inline constinit thread_local AllocationCounter* allocation_counter = nullptr;

}  // namespace fenceline
