#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <ranges>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

namespace fenceline::dialect {

/// Owns the nodes of a tree, which keep their addresses until the arena is destroyed.
class Arena {
 public:
  Arena() = default;
  Arena(const Arena&) = delete;
  ~Arena() {
    for (const Finalizer* entry = finalizers_; entry != nullptr; entry = entry->next)
      entry->destroy(entry->object);
  }

  template <typename T>
  T* create_object(T initial = {}) {
    Finalizer* finalizer = std::is_trivially_destructible_v<T> ? nullptr : allocate<Finalizer>(1);
    T* object = std::construct_at(allocate<T>(1), std::move(initial));
    if (finalizer != nullptr) {
      const auto destroy = [](void* address) { std::destroy_at(static_cast<T*>(address)); };
      finalizers_ = std::construct_at(finalizer, destroy, object, finalizers_);
    }
    return object;
  }

  template <std::ranges::sized_range Range, typename T = std::ranges::range_value_t<Range>>
    requires std::is_trivially_destructible_v<T>
  std::span<T> copy_range(const Range& range) {
    const std::span<T> copy(allocate<T>(std::ranges::size(range)), std::ranges::size(range));
    std::ranges::uninitialized_copy(range, copy);
    return copy;
  }

  /// Returns `make_element(index)` for each index below `count`.
  template <typename Make, typename T = std::invoke_result_t<Make, std::size_t>>
    requires std::is_trivially_destructible_v<T>
  std::span<T> generate_array(std::size_t count, Make make_element) {
    T* elements = allocate<T>(count);
    for (std::size_t index = 0; index < count; ++index)
      std::construct_at(elements + index, make_element(index));
    return {elements, count};
  }

  std::string_view copy_text(std::string_view text) { return std::string_view(copy_range(text)); }

  /// Excludes what the objects allocate themselves.
  std::size_t get_allocated_size() const { return allocated_size_; }

 private:
  /// Each block doubles the capacity, up to this size. Larger ones would come from the kernel, at
  /// the cost of a page fault for each page.
  static constexpr std::size_t kMinBlockSize = std::size_t{4} << 10;
  static constexpr std::size_t kMaxBlockSize = std::size_t{64} << 10;

  struct Finalizer {
    void (*destroy)(void*);
    void* object;
    const Finalizer* next;
  };

  template <typename T>
  T* allocate(std::size_t count) {
    static_assert(alignof(T) <= __STDCPP_DEFAULT_NEW_ALIGNMENT__);
    if (count == 0) return nullptr;
    const std::size_t size = sizeof(T[1]) * count;
    if (std::align(alignof(T), size, free_space_, free_size_) == nullptr) {
      free_size_ = std::max(size, std::clamp(allocated_size_, kMinBlockSize, kMaxBlockSize));
      free_space_ =
          blocks_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(free_size_)).get();
      allocated_size_ += free_size_;
    }
    T* elements = static_cast<T*>(free_space_);
    free_space_ = elements + count;
    free_size_ -= size;
    return elements;
  }

  std::vector<std::unique_ptr<std::byte[]>> blocks_;
  void* free_space_ = nullptr;
  std::size_t free_size_ = 0;
  const Finalizer* finalizers_ = nullptr;
  std::size_t allocated_size_ = 0;
};

}  // namespace fenceline::dialect
