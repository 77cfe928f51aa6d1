#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>

#include "common/memory_budget.h"

namespace fenceline {

/// Reserves the row groups that are read together, before each is decoded. Thread-safe.
class DecodingMemory {
 public:
  /// Errors: kOutOfMemory.
  [[nodiscard]] Status add_size(std::size_t size) {
    if (size == 0 || (size_ += size) <= kUnreservedSize) return {};
    const std::scoped_lock lock(mutex_);
    return memory_.resize(size_ - kUnreservedSize);
  }

 private:
  /// Lookups continue when other statements hold the whole budget.
  static constexpr std::size_t kUnreservedSize = 4 << 20;

  std::atomic<std::size_t> size_ = 0;
  std::mutex mutex_;
  MemoryReservation memory_{"decoded rows"};
};

}  // namespace fenceline
