#pragma once

#include "cache/memory_tier.h"
#include "common/task.h"

namespace fenceline {

/// Keeps a server's resident memory within its caches' sizes and 2.5 times the memory budget.
///
/// A cache counts the bytes of its entries. Size classes, partly used pages and the state of each
/// table can add half as much again, which only the resident size shows. So the caches lose
/// capacity while that size approaches the bound. An eviction rarely frees a page,
/// but later entries reuse its space. See journal/bugs/bug-F003-caches-exceed-resident-bound.md.
///
/// Deterministic; performs no I/O.
class CapacityLimiter {
 public:
  CapacityLimiter(std::size_t cache_size, std::size_t budget_size)
      : cache_size_(static_cast<double>(cache_size)),
        budget_size_(static_cast<double>(budget_size)) {}

  /// Returns the share of its capacity that each cache may use. `reserved_size` is the used part of
  /// the budget. Call it about twenty times a second.
  double update_share(std::size_t resident_growth, std::size_t reserved_size);

 private:
  double cache_size_;
  double budget_size_;
  /// Decays slowly, because the allocator retains freed pages for a second.
  double peak_reserved_size_ = 0;
  double share_ = 1;
};

/// Applies a `CapacityLimiter` to `memory` for ever. Returns at once under a sanitizer, whose own
/// memory dominates the resident size.
Task<> limit_cache_capacity(MemoryTier& memory, CacheOptions options);

}  // namespace fenceline
