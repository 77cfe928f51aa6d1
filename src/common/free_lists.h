#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace fenceline {

/// For its lifetime, the programs' `operator new` returns the small blocks that the calling thread
/// has freed last, so that a lookup reuses the cache lines of the previous one. mimalloc uses all
/// other free blocks of a page first. Keeps at most 260 KiB. See journal/lookup-forms.md.
class FreeLists {
 public:
  static inline constinit thread_local FreeLists* current = nullptr;

  FreeLists() { current = this; }
  FreeLists(const FreeLists&) = delete;
  ~FreeLists() {
    current = nullptr;
    for (std::size_t size = kGranularity; size <= kMaxSize; size += kGranularity) {
      while (void* block = pop_block(size)) operator delete(block);
    }
  }

  /// The size to allocate on every thread, so that a block serves all sizes of its list.
  static std::size_t round_size(std::size_t size) {
    return get_index(size) < kListCount ? (get_index(size) + 1) * kGranularity : size;
  }

  /// Returns null if the list is empty.
  void* pop_block(std::size_t size) {
    const std::size_t index = get_index(size);
    return index < kListCount && counts_[index] > 0 ? blocks_[index][--counts_[index]] : nullptr;
  }

  /// Returns false if the caller must free `block`.
  bool push_block(void* block, std::size_t size) {
    const std::size_t index = get_index(size);
    if (index >= kListCount || counts_[index] == kMaxBlockCount || block == nullptr) return false;
    blocks_[index][counts_[index]++] = block;
    return true;
  }

 private:
  static constexpr std::size_t kGranularity = 16;
  static constexpr std::size_t kMaxSize = 1024;
  static constexpr std::size_t kListCount = kMaxSize / kGranularity;
  static constexpr std::size_t kMaxBlockCount = 8;

  /// A size of 0 has no list.
  static std::size_t get_index(std::size_t size) { return (size - 1) / kGranularity; }

  std::array<unsigned char, kListCount> counts_{};
  alignas(64) std::array<std::array<void*, kMaxBlockCount>, kListCount> blocks_{};
};

}  // namespace fenceline
