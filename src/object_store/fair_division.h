#pragma once

#include <span>
#include <vector>

namespace fenceline {

using Rates = std::vector<double>;

double sum_rates(std::span<const double> rates);

/// Divides `total` max-min fairly, and gives none more than its demand. `weights` are positive, or
/// empty for equal weights.
Rates divide_max_min(double total, std::span<const double> demands,
                     std::span<const double> weights = {});

}  // namespace fenceline
