#include "object_store/fair_division.h"

#include <algorithm>
#include <numeric>

namespace fenceline {

double sum_rates(std::span<const double> rates) { return std::reduce(rates.begin(), rates.end()); }

Rates divide_max_min(double total, std::span<const double> demands,
                     std::span<const double> weights) {
  const auto get_weight = [&](std::size_t index) { return weights.empty() ? 1 : weights[index]; };
  std::vector<std::size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](std::size_t index) { return demands[index] / get_weight(index); });
  double weight_sum = weights.empty() ? static_cast<double>(demands.size()) : sum_rates(weights);
  Rates rates(demands.size());
  for (const std::size_t index : order) {
    const double weight = get_weight(index);
    total -= rates[index] = std::min(demands[index], total * weight / std::max(weight_sum, weight));
    weight_sum -= weight;
  }
  return rates;
}

}  // namespace fenceline
