// Chooses the allocator of the programs, and reports its calls to the thread's AllocationCounter.

#include "common/allocation_counter.h"

using fenceline::allocation_counter;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)

#include <sanitizer/allocator_interface.h>

namespace {

// A sanitizer keeps its own allocator. Its hooks also see malloc.
const int kHookCount = __sanitizer_install_malloc_and_free_hooks(
    [](const volatile void*, std::size_t size) {
      if (allocation_counter != nullptr) allocation_counter->add_allocation(size);
    },
    [](const volatile void* pointer) {
      if (allocation_counter != nullptr && pointer != nullptr)
        allocation_counter->remove_allocation(__sanitizer_get_allocated_size(pointer));
    });

}  // namespace

#else

#include <mimalloc.h>
#include <sys/prctl.h>

#include <new>

#include "common/free_lists.h"
#include "common/resident_limit.h"

using fenceline::FreeLists;

namespace {

void configure_purging(bool is_immediate) {
  static const auto kDefaultDelay = mi_option_get(mi_option_purge_delay);
  static const bool kDisablesHugePages = prctl(PR_GET_THP_DISABLE, 0UL, 0UL, 0UL, 0UL) > 0;
  mi_option_set(mi_option_purge_delay, is_immediate ? 0 : kDefaultDelay);
  // Each thread has its own partly used pages, which huge pages make resident in full.
  prctl(PR_SET_THP_DISABLE, is_immediate || kDisablesHugePages ? 1UL : 0UL, 0UL, 0UL, 0UL);
}

[[maybe_unused]] const auto kPurgingHook = fenceline::set_immediate_purging = configure_purging;

}  // namespace

// The shared libraries use these operators too, and the array and nothrow forms call them.
void* operator new(std::size_t size) {
  size = FreeLists::round_size(size);
  if (allocation_counter == nullptr) [[likely]] {
    void* const block = FreeLists::current ? FreeLists::current->pop_block(size) : nullptr;
    return block != nullptr ? block : mi_new(size);
  }
  void* const pointer = mi_new(size);
  // For a large block, `mi_good_size` is less than this, which `operator delete` subtracts.
  allocation_counter->add_allocation(mi_usable_size(pointer));
  return pointer;
}

void operator delete(void* pointer) noexcept {
  if (allocation_counter != nullptr) [[unlikely]] {
    allocation_counter->remove_allocation(mi_usable_size(pointer));
  } else if (FreeLists::current &&
             FreeLists::current->push_block(pointer, mi_usable_size(pointer))) {
    return;
  }
  mi_free(pointer);
}

void operator delete(void* pointer, std::size_t size) noexcept {
  if (allocation_counter != nullptr || FreeLists::current == nullptr) {
    operator delete(pointer);
  } else if (!FreeLists::current->push_block(pointer, FreeLists::round_size(size))) {
    mi_free(pointer);
  }
}

void* operator new(std::size_t size, std::align_val_t alignment) {
  return mi_new_aligned(size, static_cast<std::size_t>(alignment));
}

void operator delete(void* pointer, std::align_val_t) noexcept { mi_free(pointer); }

void operator delete(void* pointer, std::size_t, std::align_val_t) noexcept { mi_free(pointer); }

#endif
