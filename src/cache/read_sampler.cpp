#include "cache/read_sampler.h"

#include <algorithm>
#include <bit>
#include <random>
#include <utility>

namespace fenceline {
namespace {

/// Bounds the effect of one statement that reads very many partitions.
constexpr std::uint64_t kMaxPeriod = 1 << 20;

}  // namespace

std::uint64_t ReadSampler::draw_sample() const {
  thread_local std::minstd_rand generator(std::random_device{}());
  const std::uint64_t period = period_.load(std::memory_order_relaxed);
  return (generator() & (period - 1)) == 0 ? period : 0;
}

void ReadSampler::add_sample(TableId table, std::string_view lower_bound, ColumnMask columns,
                             double read_count) {
  const std::scoped_lock lock(mutex_);
  counts_[table][std::pair(std::string(lower_bound), columns)] += read_count;
  if (++sample_count_ % kSamplesPerRate == 0) period_ = std::min(period_ * 2, kMaxPeriod);
}

ReadCounts ReadSampler::take_counts() {
  const std::scoped_lock lock(mutex_);
  // The period changes in proportion to the shortfall of samples, by a factor of 2 to 16.
  const std::size_t divisor =
      std::bit_floor(kSamplesPerRate / (std::exchange(sample_count_, 0) + 1));
  period_ = std::max<std::uint64_t>(period_ / std::clamp<std::size_t>(divisor, 2, 16), 1);
  return std::exchange(counts_, {});
}

}  // namespace fenceline
