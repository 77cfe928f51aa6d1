// Makes mimalloc the allocator of operator new, in the shared libraries too. The standard library's
// array and nothrow forms call these operators.
#include <mimalloc.h>

#include <new>

#include "common/allocation_observer.h"

using fenceline::allocation_observer;

void* operator new(std::size_t size) {
  if (allocation_observer != nullptr) [[unlikely]]
    allocation_observer->add_allocation(mi_good_size(size));
  return mi_new(size);
}

void operator delete(void* pointer) noexcept {
  if (allocation_observer != nullptr) [[unlikely]]
    allocation_observer->remove_allocation(mi_usable_size(pointer));
  mi_free(pointer);
}

void operator delete(void* pointer, std::size_t) noexcept { operator delete(pointer); }

void* operator new(std::size_t size, std::align_val_t alignment) {
  return mi_new_aligned(size, static_cast<std::size_t>(alignment));
}

void operator delete(void* pointer, std::align_val_t) noexcept { mi_free(pointer); }

void operator delete(void* pointer, std::size_t, std::align_val_t) noexcept { mi_free(pointer); }
