#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

/// The scale of `ResidencyTarget::priority`. A partition's *read density* is its reads for each
/// byte, divided by that of all data. Each priority covers a factor of 2, and 0 all below 1/32.
namespace fenceline {

/// The lowest priority of a *popular* partition: a read density of 1/2.
inline constexpr std::uint8_t kPopularPriority = 5;
inline constexpr std::uint8_t kMaxPriority = 63;
/// A second copy ranks this many priorities below a first one. It saves a third as many misses, and
/// only while a zone is lost. See journal/second-copies.md.
inline constexpr int kSecondCopyPriorityOffset = 3;

/// Returns the geometric middle of the priority's interval.
inline double get_read_density(std::uint8_t priority) {
  return std::exp2(priority - kPopularPriority - 0.5);
}

/// Returns the priority before it is rounded down.
inline double compute_priority_level(double read_density) {
  return std::clamp<double>(std::log2(read_density) + kPopularPriority + 1, 0, kMaxPriority);
}

/// Returns `previous` while `read_density` is within a factor of 2 of its middle.
inline std::uint8_t compute_priority(double read_density, std::uint8_t previous) {
  const double level = compute_priority_level(read_density);
  return std::abs(level - (previous + 0.5)) < 1 ? previous : static_cast<std::uint8_t>(level);
}

}  // namespace fenceline
