#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>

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
    for (List& list : lists_) {
      while (list.first != nullptr) operator delete(std::exchange(list.first, list.first->next));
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
    List& list = lists_[get_index(size)];
    if (list.first == nullptr) return nullptr;
    list.size -= size;
    return std::exchange(list.first, list.first->next);
  }

  /// `block` has `size` bytes. Returns false if the caller must free it.
  bool push_block(void* block, std::size_t size) {
    if (block == nullptr || !has_list(size) || size != round_size(size)) return false;
    List& list = lists_[get_index(size)];
    if (list.size + size > kMaxListSize) return false;
    list.size += size;
    list.first = new (block) Block{list.first};
    return true;
  }

 private:
  struct Block {
    Block* next = nullptr;
  };
  struct List {
    Block* first = nullptr;
    std::size_t size = 0;
  };

  static constexpr std::size_t kMaxBlockSize = 16 << 10;
  static constexpr std::size_t kMaxListSize = 28 << 10;
  static constexpr std::size_t kListCount = 36;

  static bool has_list(std::size_t size) { return size - 1 < kMaxBlockSize; }
  /// The sizes are 16 bytes apart up to 128, and then there are four for each power of two.
  static std::size_t get_shift(std::size_t size) { return std::bit_width((size - 1) | 127) - 3; }
  static std::size_t get_index(std::size_t size) {
    return ((get_shift(size) - 4) * 4) + ((size - 1) >> get_shift(size));
  }

  std::array<List, kListCount> lists_{};
};

}  // namespace fenceline
