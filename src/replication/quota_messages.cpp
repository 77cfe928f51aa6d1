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
}

StoreUsage decode_usage(const proto::FollowerReport& report) {
  const proto::StoreUsage& message = report.store_usage();
  return {{decode_number(message.lookup_demand()), decode_number(message.distinct_lookup_demand()),
           decode_number(message.hedge_demand()), decode_rates(message.paced_demands()),
           decode_number(message.large_fill_demand())},
          {decode_number(message.essential_count()), decode_number(message.lookup_count()),
           decode_number(message.other_count()), message.has_refusals(), message.is_throttled(),
           message.is_congested()}};
}

void encode_quota(const StoreQuota& quota, proto::Heartbeat& heartbeat) {
  heartbeat.set_request_limit(quota.request_limit);
  heartbeat.set_server_count(static_cast<std::uint32_t>(quota.server_count));
  heartbeat.set_read_rate(quota.read_rate);
  heartbeat.mutable_paced_rates()->Assign(quota.paced_rates.begin(), quota.paced_rates.end());
  heartbeat.set_is_overloaded(quota.is_overloaded);
}

StoreQuota decode_quota(const proto::Heartbeat& heartbeat) {
  return {.request_limit = decode_number(heartbeat.request_limit()),
          .server_count = std::max(heartbeat.server_count(), 1U),
          .read_rate = decode_number(heartbeat.read_rate()),
          .paced_rates = decode_rates(heartbeat.paced_rates()),
          .is_overloaded = heartbeat.is_overloaded()};
}

}  // namespace fenceline
