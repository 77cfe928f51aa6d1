#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

/// The scale of `ResidencyTarget::priority`. A partition's *read density* is its reads for each
/// byte, divided by that of all data. Each priority covers a factor of 2, and 0 all below 1/32.
namespace fenceline {

/// The lowest priority of a *popular* partition: a read density of 1/2.
inline constexpr std::uint8_t kPopularPriority = 5;

/// Returns the geometric middle of the priority's interval.
inline double get_read_density(std::uint8_t priority) {
  return std::exp2(priority - kPopularPriority - 0.5);
}

/// Returns `previous` while `read_density` is within a factor of 2 of its middle.
inline std::uint8_t compute_priority(double read_density, std::uint8_t previous) {
  constexpr double kMaxLevel = 63;
  const double level = std::clamp(std::log2(read_density) + kPopularPriority + 1, 0.0, kMaxLevel);
  return std::abs(level - (previous + 0.5)) < 1 ? previous : static_cast<std::uint8_t>(level);
}

}  // namespace fenceline
