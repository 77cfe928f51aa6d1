#include "object_store/quota_divider.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "common/assertion.h"

namespace fenceline {
namespace {

// Shares of the limit.
constexpr double kTargetUtilization = 0.95;
/// No lookup borrows in an overload, so it needs less margin.
constexpr double kOverloadUtilization = 0.98;
/// Further requests for the log and the lease take nothing from the reads.
constexpr double kMaxEssentialShare = 0.45;
constexpr double kPrimaryShare = 0.2;
constexpr double kPacedShare = 0.05;
constexpr double kMinSharedShare = 0.2;
/// Spread evenly, so that an idle server can start at once.
constexpr double kIdleShare = 0.05;
/// If the unlimited users need less, the limited ones get the treatment of an overload.
constexpr double kMinProtectedShare = 0.1;
/// Of an equal share: what a server that is cut off reads, with its paced requests and its polls.
constexpr double kUnreachableShare = kCutOffReadShare + 0.1;

// How long the whole demand must fit the limit before the limits of users end. A client that is
// refused slows down, so its demand fits only while it is limited.
constexpr Duration kProtectingHoldPeriod = std::chrono::seconds(10);
constexpr Duration kMinHoldPeriod = std::chrono::seconds(1);

// Debts, in seconds of the limit.
constexpr double kOverloadDebt = 0.25;
constexpr double kMaxDebt = 1;
constexpr double kRepaymentSeconds = 2;
/// In an overload, each repaid request is a refused lookup.
constexpr double kOverloadRepaymentSeconds = 16;

// The share of large fills rises linearly to this value while the distinct lookups rise from the
// limit to kFullOverload times that. See journal/hedging.md.
constexpr double kMaxFillShare = 0.8;
constexpr double kFullOverload = 1.2;

/// Of the mean demand. It absorbs the variance of arrivals.
constexpr double kHeadroomShare = 0.15;
/// The share of what lookups leave that hedges may take from paced requests.
constexpr double kMaxHedgeShare = 0.75;

/// Divides `total` among the paced classes of `demands`, after `fill_rate` of it for the fill.
/// Returns what they leave of it.
double grant_paced_rates(double total, double fill_rate, std::span<const StoreDemand> demands,
                         std::span<StoreQuota> quotas) {
  std::array<Rates, kPacedClassCount> unmet_demands;
  PacedRates class_demands{};
  for (std::size_t index = 0; index < kPacedClassCount; ++index) {
    for (const auto& [demand, quota] : std::views::zip(demands, quotas))
      unmet_demands[index].push_back(std::max(demand.paced[index] - quota.paced_rates[index], 0.0));
    class_demands[index] = sum_rates(unmet_demands[index]);
  }
  class_demands[kPacedFill] = std::max(class_demands[kPacedFill] - fill_rate, 0.0);
  Rates class_rates = divide_max_min(total - fill_rate, class_demands);
  class_rates[kPacedFill] += fill_rate;
  for (std::size_t index = 0; index < kPacedClassCount; ++index) {
    const Rates rates = divide_max_min(class_rates[index], unmet_demands[index]);
    for (const auto& [quota, rate] : std::views::zip(quotas, rates))
      quota.paced_rates[index] += rate;
    total -= sum_rates(rates);
  }
  // Rounding can make the sum of the rates exceed `total`.
  return std::max(total, 0.0);
}

/// Meets `demands` max-min fairly. Half of what remains of `total` is spread evenly, and half in
/// proportion to each server's demand and paced rates.
void grant_read_rates(double total, const Rates& demands, std::span<StoreQuota> quotas) {
  const Rates rates = divide_max_min(total, demands);
  Rates weights;
  for (const auto& [quota, demand] : std::views::zip(quotas, demands))
    weights.push_back(demand + sum_rates(quota.paced_rates));
  const double half_surplus = std::max(total - sum_rates(rates), 0.0) / 2;
  const double weight_sum = sum_rates(weights);
  for (const auto& [quota, rate, weight] : std::views::zip(quotas, rates, weights)) {
    quota.read_rate +=
        rate + half_surplus * (weight / weight_sum + 1 / static_cast<double>(quotas.size()));
  }
}

StoreDemand sum_demands(std::span<const StoreDemand> demands) {
  StoreDemand total;
  for (const StoreDemand& demand : demands) {
    total.lookups += demand.lookups;
    total.distinct_lookups += demand.distinct_lookups;
    total.hedges += demand.hedges;
    total.large_fills += std::min(demand.large_fills, demand.paced[kPacedFill]);
    std::ranges::transform(total.paced, demand.paced, total.paced.begin(), std::plus());
  }
  return total;
}

/// Returns the share of the lookups' rate that large fills may take.
double compute_fill_share(double distinct_lookups, double limit) {
  return kMaxFillShare * std::clamp((distinct_lookups / limit - 1) / (kFullOverload - 1), 0.0, 1.0);
}

}  // namespace

std::vector<StoreQuota> QuotaDivider::divide_limit(std::span<const StoreDemand> demands,
                                                   const StoreActivity& activity, TimePoint now) {
  FENCELINE_ASSERT(!demands.empty() && !demands.back().is_unreachable && now >= division_time_);
  std::vector<StoreDemand> reachable;
  std::ranges::copy_if(demands, std::back_inserter(reachable),
                       std::not_fn(&StoreDemand::is_unreachable));
  StoreActivity limit_activity = activity;
  // A higher limit ends in 503s, which protected users and unreachable servers would get too.
  limit_activity.has_refusals &= !protects_users_ && reachable.size() == demands.size();
  const double limit = request_limit_.update_limit(limit_activity, now);
  const double shortfall = kTargetUtilization * store_capacity_.update_shortfall(activity, now);

  const double equal_rate = limit / static_cast<double>(demands.size());
  const double unreachable_rate =
      kUnreachableShare * equal_rate * static_cast<double>(demands.size() - reachable.size());
  // Unreachable servers may also be frozen, and a majority then has their lookups too.
  const double deducted_rate = 2 * reachable.size() < demands.size() ? unreachable_rate : 0;
  std::vector<StoreQuota> reachable_quotas =
      divide_rates(reachable, activity, limit - deducted_rate,
                   std::max(shortfall, unreachable_rate) - deducted_rate, now);

  std::vector<StoreQuota> quotas;
  // A silent server that receives its grant was only paused, so it may borrow as the others do.
  const StoreQuota silent_quota{.read_rate = kCutOffReadShare * equal_rate,
                                .is_overloaded = reachable_quotas.back().is_overloaded};
  auto next_quota = reachable_quotas.begin();
  for (const StoreDemand& demand : demands) {
    StoreQuota& quota =
        quotas.emplace_back(demand.is_unreachable ? silent_quota : std::move(*next_quota++));
    quota.request_limit = limit;
    quota.server_count = demands.size();
  }
  return quotas;
}

std::vector<StoreQuota> QuotaDivider::divide_rates(std::span<const StoreDemand> demands,
                                                   const StoreActivity& activity, double limit,
                                                   double reserved_rate, TimePoint now) {
  const double elapsed_seconds =
      std::chrono::duration<double>(now - std::exchange(division_time_, now)).count();
  const StoreDemand& primary = demands.back();
  const StoreDemand total = sum_demands(demands);

  essential_rate_.add_events(activity.essential_count);
  const double essential_rate =
      std::min(essential_rate_.update_rate(elapsed_seconds), kMaxEssentialShare * limit);
  const Rates primary_rates =
      divide_max_min(kPrimaryShare * limit, std::array{primary.lookups, sum_rates(primary.paced)});
  const double primary_paced_rate = primary_rates[1];
  const double paced_demand = std::max(sum_rates(total.paced) - primary_paced_rate, 0.0);
  double paced_rate = std::min(paced_demand, kPacedShare * limit);
  double upload_rate = std::min(primary.uploads, kMinUploadShare * limit);
  const double guaranteed_rate = essential_rate + upload_rate + primary_paced_rate + paced_rate;

  const auto update_debt = [&](double& debt, double request_count, double further_rate) {
    debt = std::clamp(debt + request_count + (further_rate - limit) * elapsed_seconds, 0.0,
                      kMaxDebt * limit);
  };
  update_debt(debt_, activity.lookup_count + activity.other_count, essential_rate);
  update_debt(lookup_debt_, activity.lookup_count, guaranteed_rate);
  const bool has_excess = lookup_debt_ > kOverloadDebt * limit;

  users_.update_users(demands, {limit, limit - guaranteed_rate, reserved_rate, total.hedges},
                      has_excess || is_overloaded_, now);
  users_.release_users(guaranteed_rate + total.lookups <= limit,
                       protects_users_ ? kProtectingHoldPeriod : kMinHoldPeriod, now);
  std::vector<StoreDemand> unlimited_demands;
  for (const StoreDemand& demand : demands)
    unlimited_demands.push_back(users_.exclude_limited_users(demand));
  const StoreDemand unlimited = sum_demands(unlimited_demands);
  // The averages lag behind the debt, so they may not yet show which user to limit.
  is_overloaded_ = (has_excess && 2 * users_.get_unattributed_demand() >= total.lookups) ||
                   ((has_excess || is_overloaded_) && guaranteed_rate + unlimited.lookups > limit);
  const bool has_limited_users = users_.has_limited_users();
  if (has_excess && has_limited_users && !is_overloaded_) lookup_debt_ = 0;
  protects_users_ =
      has_limited_users && !is_overloaded_ && unlimited.lookups > kMinProtectedShare * limit;

  const double available_rate =
      is_overloaded_ || (has_limited_users && !protects_users_)
          ? kOverloadUtilization * limit - debt_ / kOverloadRepaymentSeconds
          : kTargetUtilization * limit - debt_ / kRepaymentSeconds;
  const double primary_read_rate = std::min(primary_rates[0], unlimited_demands.back().lookups);
  const double shared_rate =
      std::max(available_rate - guaranteed_rate - primary_read_rate, kMinSharedShare * limit);
  double surplus = shared_rate;
  const auto take_rate = [&surplus](double demand) {
    const double rate = std::clamp(demand, 0.0, surplus);
    surplus -= rate;
    return rate;
  };
  double fill_rate = take_rate(std::min(
      total.large_fills, compute_fill_share(unlimited.distinct_lookups, limit) * shared_rate));
  const double lookup_demand = unlimited.lookups - primary_read_rate;
  const double primary_user_rate =
      take_rate(std::min(primary_rates[0] - primary_read_rate, surplus - lookup_demand));
  const double user_rate = users_.divide_rate(
      {limit, surplus + primary_read_rate, reserved_rate, unlimited.hedges}, now);
  take_rate(user_rate);
  const double user_fill_rate = std::min(
      total.large_fills - fill_rate, compute_fill_share(total.distinct_lookups, limit) * user_rate);
  fill_rate += user_fill_rate;
  paced_rate += fill_rate;
  const double lookup_rate = take_rate(lookup_demand);
  take_rate(reserved_rate);
  upload_rate += take_rate(std::min(primary.uploads - upload_rate, (1 - kMaxHedgeShare) * surplus));
  const double small_fill_demand = total.paced[kPacedFill] - total.large_fills;
  paced_rate += take_rate(
      std::min(paced_demand - small_fill_demand - paced_rate, (1 - kMaxHedgeShare) * surplus));
  const double hedge_rate = take_rate(unlimited.hedges);
  const double headroom_rate = take_rate(kHeadroomShare * (unlimited.lookups + unlimited.hedges));
  const Rates last_rates = divide_max_min(
      surplus, std::array{primary.uploads - upload_rate, std::max(paced_demand - paced_rate, 0.0)});
  upload_rate += take_rate(last_rates[0]);
  paced_rate += take_rate(last_rates[1]);

  std::vector<StoreQuota> quotas(demands.size(),
                                 {.request_limit = limit, .is_overloaded = is_overloaded_});
  users_.grant_rates(user_rate > 0 ? 1 - user_fill_rate / user_rate : 1, primary_user_rate, demands,
                     quotas);
  quotas.back().upload_rate = std::max(upload_rate, kMinUploadShare * limit);
  quotas.back().is_primary = true;
  quotas.back().read_rate = primary_read_rate;
  grant_paced_rates(primary_paced_rate, 0, demands.last(1), std::span(quotas).last(1));
  surplus += grant_paced_rates(paced_rate, fill_rate, demands, quotas);
  const double idle_rate = kIdleShare * limit / static_cast<double>(demands.size());
  const double hedge_coverage = hedge_rate > 0 ? hedge_rate / unlimited.hedges : 0;
  // In an overload there is no surplus that could give a lightly loaded server its headroom.
  const double lookup_factor = is_overloaded_ ? 1 + kHeadroomShare : 1;
  Rates read_demands;
  for (const auto& [demand, quota] : std::views::zip(unlimited_demands, quotas)) {
    read_demands.push_back(lookup_factor * demand.lookups + hedge_coverage * demand.hedges +
                           idle_rate - quota.read_rate);
  }
  grant_read_rates(lookup_rate + hedge_rate + headroom_rate + surplus, read_demands, quotas);
  return quotas;
}

}  // namespace fenceline
