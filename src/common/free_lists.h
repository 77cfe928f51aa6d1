#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <new>

namespace fenceline {

/// For its lifetime, the programs' `operator new` returns the small blocks that the calling thread
/// has freed last, so that a lookup reuses the cache lines of the previous one. mimalloc uses all
/// other free blocks of a page first. Keeps at most 1 MiB. See journal/lookup-forms.md.
class FreeLists {
 public:
  static inline constinit thread_local FreeLists* current = nullptr;

  FreeLists() { current = this; }
  FreeLists(const FreeLists&) = delete;
  ~FreeLists() {
    current = nullptr;
    for (std::size_t index = 0; index < kListCount; ++index) {
      while (counts_[index] > 0) operator delete(blocks_[index][counts_[index]--]);
    }
  }

  /// The size to allocate on every thread, so that a block serves all sizes of its list. These are
  /// mimalloc's own size classes.
  static std::size_t round_size(std::size_t size) {
    return has_list(size) ? (((size - 1) >> get_shift(size)) + 1) << get_shift(size) : size;
  }

  /// `size` is rounded. Returns null if its list is empty.
  void* pop_block(std::size_t size) {
    if (!has_list(size)) return nullptr;
    const std::size_t index = get_index(size);
    if (counts_[index] == 0) return nullptr;
    __builtin_prefetch(blocks_[index][counts_[index] - 1], 1);
    return blocks_[index][counts_[index]--];
  }

  /// `block` has `size` bytes. Returns false if the caller must free it.
  bool push_block(void* block, std::size_t size) {
    if (block == nullptr || !has_list(size) || size != round_size(size)) return false;
    const std::size_t index = get_index(size);
    if (counts_[index] == kMaxBlockCount || counts_[index] * size >= kMaxBlockSize) return false;
    blocks_[index][++counts_[index]] = block;
    return true;
  }

 private:
  static constexpr std::size_t kMaxBlockSize = 16 << 10;
  static constexpr std::size_t kMaxBlockCount = 63;
  static constexpr std::size_t kListCount = 36;

  static bool has_list(std::size_t size) { return size - 1 < kMaxBlockSize; }
  /// The sizes are 16 bytes apart up to 128, and then there are four for each power of two.
  static std::size_t get_shift(std::size_t size) { return std::bit_width((size - 1) | 127) - 3; }
  static std::size_t get_index(std::size_t size) {
    return ((get_shift(size) - 4) * 4) + ((size - 1) >> get_shift(size));
  }

  std::array<unsigned char, kListCount> counts_{};
  /// Each list starts at its element 1. A link within a block would make `pop_block` wait for
  /// memory.
  std::array<std::array<void*, kMaxBlockCount + 1>, kListCount> blocks_{};
};

}  // namespace fenceline
