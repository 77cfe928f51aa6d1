#include "object_store/user_divider.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace fenceline {
namespace {

/// An application's cached lookups need about 0.1, and reads of old data 0.6 or more.
constexpr double kMaxOrdinaryReadsPerStatement = 0.25;
/// A user's weight is its statements for each read, between 1 and this value. So cheap statements
/// gain a bulk reader at most the weight of an application.
constexpr double kMaxStatementWeight = 10;

// Shares of the limit.
constexpr double kMinKindShare = 0.05;
/// While some users are limited, another may exceed its share by this many seconds of the limit.
constexpr double kMaxExcessSeconds = 0.1;

/// The share of what ordinary lookups leave that bulk users may take from hedges.
constexpr double kBulkSurplusShare = 0.3;
/// Covers the variance of the hedges and of their lookups.
constexpr double kHedgePadding = 1.3;
/// A client that waits for quota sends no more than its rate, which could then never grow.
constexpr double kDemandPadding = 1.5;
/// The share of a user's rate that is spread evenly, so that it can start on another server.
constexpr double kEvenRateShare = 0.02;
constexpr Duration kReleaseDelay = std::chrono::seconds(1);

bool is_bulk(const UserDemand& demand) {
  return demand.user != UserId() && demand.distinct_lookups > kMaxOrdinaryReadsPerStatement *
                                                                  demand.priority_weight *
                                                                  demand.statements;
}

double compute_weight(const UserDemand& demand) {
  const bool is_cheap =
      demand.user == UserId() || demand.statements >= kMaxStatementWeight * demand.distinct_lookups;
  return demand.priority_weight *
         (is_cheap ? kMaxStatementWeight
                   : std::max(demand.statements / demand.distinct_lookups, 1.0));
}

}  // namespace

void UserDivider::sum_reports(std::span<const StoreDemand> demands, TimePoint now) {
  std::map<UserId, User> earlier_users = std::exchange(users_, {});
  UserDemand& unattributed = users_[UserId()].demand;
  for (const StoreDemand& server : demands) {
    double lookups = server.lookups;
    for (const UserDemand& report : server.users) {
      if (report.user == UserId()) continue;
      UserDemand& sum = users_[report.user].demand;
      sum = {report.user,
             sum.lookups + report.lookups,
             sum.distinct_lookups + report.distinct_lookups,
             sum.statements + report.statements,
             sum.is_limited || report.is_limited,
             report.priority_weight};
      lookups -= report.lookups;
    }
    unattributed.lookups += std::max(lookups, 0.0);
  }
  for (auto& [id, user] : users_) {
    if (const auto earlier = earlier_users.find(id); earlier != earlier_users.end()) {
      earlier->second.demand = user.demand;
      user = earlier->second;
    } else if (user.demand.is_limited) {
      // A new primary continues the limits of its predecessor.
      user.is_limited = true;
      user.shortage_time = excess_time_ = now;
    }
  }
}

double UserDivider::get_padded_demand(const User& user) {
  return user.demand.lookups * (user.is_limited ? kDemandPadding : 1);
}

void UserDivider::compute_shares(std::span<User* const> users, const Budget& budget) const {
  struct Kind {
    void divide_rate(double rate) const {
      const Rates rates = divide_max_min(rate, demands, weights);
      for (const auto& [user, share] : std::views::zip(members, rates)) user->share = share;
    }

    std::vector<User*> members;
    Rates demands;
    Rates weights;
  } ordinary, bulk;
  for (User* user : users) {
    Kind& kind = is_bulk(user->demand) ? bulk : ordinary;
    kind.members.push_back(user);
    kind.demands.push_back(get_padded_demand(*user));
    kind.weights.push_back(compute_weight(user->demand));
  }
  double hedged_rate = 0;
  for (const User& user : users_ | std::views::values)
    hedged_rate += user.is_limited || is_bulk(user.demand) ? 0 : user.demand.lookups;
  const double hedge_rate = kHedgePadding * std::min(budget.hedge_demand, hedged_rate);

  const double min_rate = kMinKindShare * budget.limit;
  const double min_bulk_rate = std::min(sum_rates(bulk.demands), min_rate);
  const double ordinary_rate = budget.read_rate - min_bulk_rate;
  const double surplus =
      std::max(ordinary_rate - sum_rates(ordinary.demands) - budget.reserved_rate, 0.0);
  ordinary.divide_rate(std::max(ordinary_rate, min_rate));
  bulk.divide_rate(min_bulk_rate + std::max(kBulkSurplusShare * surplus, surplus - hedge_rate));
}

void UserDivider::update_users(std::span<const StoreDemand> demands, const Budget& budget,
                               bool has_excess, TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  // The state is from an earlier term as the primary.
  if (elapsed > kReleaseDelay) users_.clear();
  sum_reports(demands, now);
  if (!has_excess && !has_limited_users()) return;
  std::vector<User*> users;
  for (User& user : users_ | std::views::values) users.push_back(&user);
  compute_shares(users, budget);
  for (auto& [id, user] : users_) {
    if (id == UserId() || user.is_limited) continue;
    const double excess_rate = user.demand.lookups - user.share;
    const double seconds = std::chrono::duration<double>(std::min(elapsed, kReleaseDelay)).count();
    user.excess_count = excess_rate > 0 ? user.excess_count + excess_rate * seconds : 0;
    if (user.excess_count <= (has_excess ? 0 : kMaxExcessSeconds * budget.limit)) continue;
    user.is_limited = true;
    user.excess_count = 0;
    user.shortage_time = excess_time_ = now;
  }
}

void UserDivider::release_users(bool fits_limit, Duration hold_period, TimePoint now) {
  if (!fits_limit) excess_time_ = now;
  for (User& user : users_ | std::views::values) {
    if (now - user.shortage_time >= kReleaseDelay || now - excess_time_ >= hold_period)
      user.is_limited = false;
  }
}

bool UserDivider::has_limited_users() const {
  return std::ranges::any_of(users_ | std::views::values, &User::is_limited);
}

double UserDivider::get_unattributed_demand() const { return users_.at(UserId()).demand.lookups; }

StoreDemand UserDivider::exclude_limited_users(const StoreDemand& demand) const {
  StoreDemand rest = demand;
  rest.users.clear();
  for (const UserDemand& report : demand.users) {
    if (!users_.at(report.user).is_limited) continue;
    rest.lookups = std::max(rest.lookups - report.lookups, 0.0);
    rest.distinct_lookups = std::max(rest.distinct_lookups - report.distinct_lookups, 0.0);
    // The average still includes the hedges from before the limit.
    rest.hedges = std::min(rest.hedges, rest.lookups);
  }
  return rest;
}

double UserDivider::divide_rate(const Budget& budget, TimePoint now) {
  Budget rest = budget;
  std::vector<User*> limited_users;
  for (auto& [id, user] : users_) {
    if (user.is_limited) {
      limited_users.push_back(&user);
    } else {
      // An overload limits user 0, and must leave the other users their shares.
      rest.read_rate -= id == UserId() ? user.share : user.demand.lookups;
    }
  }
  compute_shares(limited_users, rest);
  double rate = 0;
  for (User* user : limited_users) {
    if (user->share < get_padded_demand(*user)) user->shortage_time = now;
    rate += user->share;
  }
  return rate;
}

void UserDivider::grant_rates(double rate_factor, double primary_rate,
                              std::span<const StoreDemand> demands,
                              std::span<StoreQuota> quotas) const {
  std::map<UserId, Rates> server_demands;
  for (const auto& [id, user] : users_) {
    if (user.is_limited) server_demands[id].resize(demands.size());
  }
  for (std::size_t index = 0; index < demands.size(); ++index) {
    for (const UserDemand& report : demands[index].users) {
      if (const auto entry = server_demands.find(report.user); entry != server_demands.end())
        entry->second[index] = kDemandPadding * report.lookups;
    }
  }
  Rates primary_demands;
  for (const auto& [id, user_demands] : server_demands) {
    const double total = rate_factor * users_.at(id).share;
    const Rates rates = divide_max_min((1 - kEvenRateShare) * total, user_demands);
    const double even_rate = (total - sum_rates(rates)) / static_cast<double>(rates.size());
    for (const auto& [quota, rate] : std::views::zip(quotas, rates))
      quota.user_rates.emplace_back(id, rate + even_rate);
    primary_demands.push_back(user_demands.back());
  }
  // A change must not wait for a first report, or fail for lack of one.
  const double min_rate = kMinKindShare * quotas.back().request_limit /
                          static_cast<double>(std::max(server_demands.size(), 1UZ));
  const Rates primary_rates = divide_max_min(primary_rate, primary_demands);
  for (const auto& [granted, rate] : std::views::zip(quotas.back().user_rates, primary_rates))
    granted.rate = std::max(granted.rate + rate, min_rate);
}

}  // namespace fenceline
