#pragma once

#include <cstddef>

namespace fenceline {

/// Sees the calls of operator new and operator delete on one thread. A build with a sanitizer keeps
/// that sanitizer's operators, which call no observer.
class AllocationObserver {
 public:
  /// Precedes the allocation, and may refuse it by throwing std::bad_alloc.
  virtual void add_allocation(std::size_t size) = 0;
  virtual void remove_allocation(std::size_t size) noexcept = 0;

 protected:
  ~AllocationObserver() = default;
};

inline constinit thread_local AllocationObserver* allocation_observer = nullptr;

}  // namespace fenceline
