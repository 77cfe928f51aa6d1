#include "object_store/quota_division.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace fenceline {
namespace {

// Shares of the store's limit.
constexpr double kMinReadShare = 0.5;
constexpr double kMaxReadShare = 0.85;
constexpr double kMaxUtilization = 0.95;
constexpr double kReserveShare = 0.05;
constexpr double kScanShare = 0.15;

// The fill's guaranteed share of the reads rises linearly between these values while the distinct
// lookups rise from the read limit to kFullOverload times that. See journal/hedging.md.
constexpr double kMinFillShare = 0.05;
constexpr double kMaxFillShare = 0.8;
constexpr double kFullOverload = 1.2;

// Multiples of the mean demand, which absorb the variance of arrivals.
constexpr double kLookupHeadroom = 0.15;
constexpr double kHedgeHeadroom = 0.1;
/// The share of what lookups leave that hedges may take from the fill and scans.
constexpr double kMaxHedgeShare = 0.8;
/// Hedges barely lower the p99 if they cover less than this share of the reads.
constexpr double kMinUsefulHedgeCoverage = 0.5;

/// One value in requests per second for each server.
using Rates = std::vector<double>;

double sum_rates(const Rates& rates) { return std::reduce(rates.begin(), rates.end()); }

Rates divide_max_min(double total, const Rates& demands) {
  std::vector<std::size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return demands[index]; });
  Rates rates(demands.size());
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    const double fair_share = total / static_cast<double>(order.size() - rank);
    total -= rates[order[rank]] = std::min(demands[order[rank]], fair_share);
  }
  return rates;
}

/// Adds half of `total` to the lookups' rates evenly, and half in proportion to `weights`.
void spread_rate(double total, const Rates& weights, std::span<StoreQuota> quotas) {
  const double even_share = 1 / static_cast<double>(quotas.size());
  const double weight_sum = sum_rates(weights);
  for (const auto& [quota, weight] : std::views::zip(quotas, weights))
    quota.rate += total * (even_share + (weight_sum > 1 ? weight / weight_sum : even_share)) / 2;
}

double compute_guaranteed_fill_share(double lookup_load) {
  const double overload = std::clamp((lookup_load - 1) / (kFullOverload - 1), 0.0, 1.0);
  return std::lerp(kMinFillShare, kMaxFillShare, overload);
}

/// Returns the share of `surplus` that the fill's large requests get before the hedges.
double compute_preferred_fill_share(double surplus, double hedge_demand) {
  if (surplus >= hedge_demand) return 0;
  return kMaxHedgeShare *
         std::min((1 - surplus / hedge_demand) / (1 - kMinUsefulHedgeCoverage), 1.0);
}

/// Gives `large_rate` of `total` to the large requests, and the rest to any requests.
Rates divide_fill_rate(double total, double large_rate, const Rates& large_demands, Rates demands) {
  Rates rates = divide_max_min(large_rate, large_demands);
  std::ranges::transform(demands, rates, demands.begin(), std::minus());
  std::ranges::transform(rates, divide_max_min(total - large_rate, demands), rates.begin(),
                         std::plus());
  return rates;
}

}  // namespace

std::vector<StoreQuota> divide_request_limit(double request_limit,
                                             std::span<const StoreUsage> usages) {
  const double unreserved_rate = kMaxUtilization * request_limit - usages.back().reserved_usage;
  const double read_limit =
      std::clamp(unreserved_rate, kMinReadShare * request_limit, kMaxReadShare * request_limit);
  Rates lookups, hedges, fills, large_fills, scans;
  double distinct_demand = 0;
  for (const StoreUsage& usage : usages) {
    lookups.push_back(usage.demand);
    hedges.push_back(usage.secondary_demands.hedge * (1 + kHedgeHeadroom));
    fills.push_back(usage.secondary_demands.fill);
    large_fills.push_back(std::max(fills.back() - usage.small_fill_demand, 0.0));
    scans.push_back(usage.secondary_demands.scan);
    distinct_demand += usage.distinct_demand;
  }

  double surplus = read_limit;
  const auto grant_rate = [&surplus](double demand) {
    const double rate = std::clamp(demand, 0.0, surplus);
    surplus -= rate;
    return rate;
  };
  const double fill_demand = sum_rates(fills);
  const double scan_demand = sum_rates(scans);
  const double large_fill_demand = sum_rates(large_fills);
  const double hedge_demand = sum_rates(hedges);
  double fill_rate = grant_rate(std::min(fill_demand, kMinFillShare * read_limit));
  const double guaranteed_rate =
      read_limit * compute_guaranteed_fill_share(distinct_demand / read_limit);
  double large_fill_rate = grant_rate(std::min(large_fill_demand, guaranteed_rate) - fill_rate);
  const double lookup_rate = grant_rate(sum_rates(lookups));
  const double headroom = grant_rate(kLookupHeadroom * lookup_rate);
  large_fill_rate +=
      grant_rate(std::min(large_fill_demand - fill_rate - large_fill_rate,
                          surplus * compute_preferred_fill_share(surplus, hedge_demand)));
  fill_rate += large_fill_rate;
  const double background_reserve =
      std::min(std::max(large_fill_demand - fill_rate, 0.0) + scan_demand,
               (1 - kMaxHedgeShare) * (surplus + fill_rate) - fill_rate);
  const double hedge_rate = grant_rate(std::min(hedge_demand, surplus - background_reserve));
  double scan_rate = grant_rate(std::min({scan_demand, kScanShare * request_limit, surplus / 2}));
  fill_rate += grant_rate(fill_demand - fill_rate);
  scan_rate += grant_rate(scan_demand - scan_rate);

  lookups = divide_max_min(lookup_rate, lookups);
  hedges = divide_max_min(hedge_rate, hedges);
  fills = divide_fill_rate(fill_rate, large_fill_rate, large_fills, fills);
  scans = divide_max_min(scan_rate, scans);
  if (hedge_rate > 0 && hedge_rate == hedge_demand) {
    const double idle_reserve = std::clamp(unreserved_rate - read_limit, 0.0, hedge_rate);
    for (double& rate : hedges) rate *= 1 + idle_reserve / hedge_rate;
  }
  std::vector<StoreQuota> quotas;
  Rates totals;
  for (std::size_t index = 0; index < usages.size(); ++index) {
    quotas.push_back({.rate = lookups[index],
                      .burst_size = read_limit / static_cast<double>(usages.size()),
                      .secondary_rates = {hedges[index], fills[index], scans[index]},
                      .is_saturated = surplus == 0});
    totals.push_back(quotas.back().get_total_rate());
  }
  spread_rate(headroom, lookups, quotas);
  spread_rate(surplus, totals, quotas);
  quotas.back().reserve_rate = kReserveShare * request_limit;
  return quotas;
}

}  // namespace fenceline
