#include "cache/capacity_limiter.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

constexpr std::size_t kCacheSize = 1280 << 20;
constexpr std::size_t kBudgetSize = 256 << 20;

double compute_steady_share(CapacityLimiter& limiter, std::size_t resident_growth,
                            std::size_t reserved_size = 0) {
  for (int count = 0; count < 1000; ++count) limiter.update_share(resident_growth, reserved_size);
  return limiter.update_share(resident_growth, reserved_size);
}

TEST(CapacityLimiter, follows_the_resident_size_down_to_a_quarter) {
  CapacityLimiter limiter(kCacheSize, kBudgetSize);
  EXPECT_EQ(compute_steady_share(limiter, kCacheSize / 2), 1);
  EXPECT_GT(limiter.update_share(10 * kCacheSize, 0), 0.98);
  EXPECT_EQ(compute_steady_share(limiter, 10 * kCacheSize), 0.25);
  EXPECT_EQ(compute_steady_share(limiter, kCacheSize / 2), 1);
}

TEST(CapacityLimiter, ignores_the_memory_of_statements_until_it_is_purged) {
  CapacityLimiter limiter(kCacheSize, kBudgetSize);
  const std::size_t resident_growth = kCacheSize / 8 * 7 + 2 * kBudgetSize;
  EXPECT_EQ(compute_steady_share(limiter, resident_growth, kBudgetSize), 1);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(limiter.update_share(resident_growth, 0), 1);
  EXPECT_EQ(compute_steady_share(limiter, resident_growth), 0.25);
}

TEST(CapacityLimiter, keeps_a_fragmented_heap_within_the_bound) {
  CapacityLimiter limiter(kCacheSize, kBudgetSize);
  std::size_t cached_size = 0;
  std::size_t resident_growth = 0;
  for (int count = 0; count < 10'000; ++count) {
    const double capacity = limiter.update_share(resident_growth, 0) * kCacheSize;
    cached_size = std::min(cached_size + (4 << 20), static_cast<std::size_t>(capacity));
    // An eviction frees no page.
    resident_growth = std::max(resident_growth, cached_size / 10 * 16);
  }
  EXPECT_LE(resident_growth, kCacheSize + kBudgetSize / 2);
  EXPECT_GT(cached_size, kCacheSize * 0.55);
}

}  // namespace
}  // namespace fenceline
