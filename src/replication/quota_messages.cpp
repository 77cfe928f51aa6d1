#include "replication/quota_messages.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

constexpr double kMaxNumber = 1e15;

double decode_number(double number) { return number > 0 && number <= kMaxNumber ? number : 0; }

PacedRates decode_rates(const google::protobuf::RepeatedField<double>& numbers) {
  PacedRates rates{};
  std::ranges::transform(numbers | std::views::take(rates.size()), rates.begin(), decode_number);
  return rates;
}

std::vector<UserDemand> decode_user_demands(const proto::StoreUsage& message) {
  std::vector<UserDemand> demands;
  for (const proto::UserDemand& user : message.user_demands()) {
    demands.push_back({UserId{user.user_id()}, decode_number(user.lookups()),
                       decode_number(user.distinct_lookups()), decode_number(user.statements()),
                       user.is_limited()});
  }
  return demands;
}

}  // namespace

void encode_usage(const StoreUsage& usage, proto::FollowerReport& report) {
  const auto& [demand, activity] = usage;
  proto::StoreUsage& message = *report.mutable_store_usage();
  message.set_lookup_demand(demand.lookups);
  message.set_distinct_lookup_demand(demand.distinct_lookups);
  message.set_hedge_demand(demand.hedges);
  message.mutable_paced_demands()->Assign(demand.paced.begin(), demand.paced.end());
  message.set_large_fill_demand(demand.large_fills);
  message.set_essential_count(activity.essential_count);
  message.set_lookup_count(activity.lookup_count);
  message.set_other_count(activity.other_count);
  message.set_has_refusals(activity.has_refusals);
  message.set_is_throttled(activity.is_throttled);
  message.set_is_congested(activity.is_congested);
  message.set_throttled_count(activity.throttled_count);
  message.clear_user_demands();
  for (const UserDemand& user : demand.users) {
    proto::UserDemand& entry = *message.add_user_demands();
    entry.set_user_id(user.user.value);
    entry.set_lookups(user.lookups);
    entry.set_distinct_lookups(user.distinct_lookups);
    entry.set_statements(user.statements);
    entry.set_is_limited(user.is_limited);
  }
}

StoreUsage decode_usage(const proto::FollowerReport& report) {
  const proto::StoreUsage& message = report.store_usage();
  return {{decode_number(message.lookup_demand()), decode_number(message.distinct_lookup_demand()),
           decode_number(message.hedge_demand()), decode_rates(message.paced_demands()),
           decode_number(message.large_fill_demand()), decode_user_demands(message)},
          {decode_number(message.essential_count()), decode_number(message.lookup_count()),
           decode_number(message.other_count()), message.has_refusals(), message.is_throttled(),
           message.is_congested(), decode_number(message.throttled_count())}};
}

void encode_quota(const StoreQuota& quota, proto::Heartbeat& heartbeat) {
  heartbeat.set_request_limit(quota.request_limit);
  heartbeat.set_server_count(static_cast<std::uint32_t>(quota.server_count));
  heartbeat.set_read_rate(quota.read_rate);
  heartbeat.mutable_paced_rates()->Assign(quota.paced_rates.begin(), quota.paced_rates.end());
  heartbeat.set_is_overloaded(quota.is_overloaded);
  for (const auto& [user, rate] : quota.user_rates) {
    proto::UserRate& entry = *heartbeat.add_user_rates();
    entry.set_user_id(user.value);
    entry.set_rate(rate);
  }
}

StoreQuota decode_quota(const proto::Heartbeat& heartbeat) {
  std::vector<UserRate> user_rates;
  for (const proto::UserRate& entry : heartbeat.user_rates())
    user_rates.emplace_back(UserId{entry.user_id()}, decode_number(entry.rate()));
  return {.request_limit = decode_number(heartbeat.request_limit()),
          .server_count = std::max(heartbeat.server_count(), 1U),
          .read_rate = decode_number(heartbeat.read_rate()),
          .paced_rates = decode_rates(heartbeat.paced_rates()),
          .is_overloaded = heartbeat.is_overloaded(),
          .user_rates = std::move(user_rates)};
}

}  // namespace fenceline
