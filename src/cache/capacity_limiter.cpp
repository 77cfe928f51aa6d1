#include "cache/capacity_limiter.h"

#include <algorithm>
#include <cmath>

#include "common/memory_budget.h"
#include "common/metrics.h"
#include "common/resident_limit.h"

namespace fenceline {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(50);
/// Statements take up to twice what they reserve. With this share, that makes 2.5 budgets.
constexpr double kSpareBudgetShare = 0.5;
constexpr double kResidentSizePerReservedByte = 2;
constexpr double kPeakDecayFactor = 0.98;
/// The share falls linearly from 1 to kShareAtBound within this part of the caches' size below the
/// bound, and continues to fall beyond it.
constexpr double kReductionRangeShare = 0.125;
constexpr double kShareAtBound = 0.5;
constexpr double kMinShare = 0.25;
/// Bounds the evictions of one update.
constexpr double kMaxShareStep = 1.0 / 64;

}  // namespace

double CapacityLimiter::update_share(std::size_t resident_growth, std::size_t reserved_size) {
  peak_reserved_size_ =
      std::max(kPeakDecayFactor * peak_reserved_size_, static_cast<double>(reserved_size));
  const double max_growth = cache_size_ + kSpareBudgetShare * budget_size_ +
                            kResidentSizePerReservedByte * peak_reserved_size_;
  const double headroom =
      (max_growth - static_cast<double>(resident_growth)) / (kReductionRangeShare * cache_size_);
  const double share = std::clamp(std::lerp(kShareAtBound, 1.0, headroom), kMinShare, 1.0);
  return share_ = std::clamp(share, share_ - kMaxShareStep, share_ + kMaxShareStep);
}

Task<> limit_cache_capacity(MemoryTier& memory, CacheOptions options) {
  auto& share_gauge = get_gauge("fenceline_cache_memory_share",
                                "Share of the memory caches' sizes that resident memory allows");
  share_gauge.Set(1);
  CapacityLimiter limiter(options.memory_size + options.catalog_memory_size, get_memory_budget());
  while (set_immediate_purging != nullptr) {
    const double share = limiter.update_share(read_resident_growth(), get_reserved_memory());
    keep_immediate_purging(share < 1);
    memory.set_capacity_share(share);
    share_gauge.Set(share);
    co_await sleep_for(kUpdateInterval);
  }
}

}  // namespace fenceline
