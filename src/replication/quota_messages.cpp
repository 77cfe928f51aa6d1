#include "replication/quota_messages.h"

#include <cmath>

namespace fenceline {
namespace {

double decode_rate(double rate) { return std::isfinite(rate) && rate > 0 ? rate : 0; }

void encode_rates(const SecondaryRates& rates, proto::SecondaryRates& message) {
  message.set_hedge(rates.hedge);
  message.set_fill(rates.fill);
  message.set_scan(rates.scan);
}

SecondaryRates decode_rates(const proto::SecondaryRates& message) {
  return {decode_rate(message.hedge()), decode_rate(message.fill()), decode_rate(message.scan())};
}

}  // namespace

void encode_usage(const StoreUsage& usage, proto::FollowerReport& report) {
  report.set_demand(usage.demand);
  report.set_distinct_demand(usage.distinct_demand);
  encode_rates(usage.secondary_demands, *report.mutable_secondary_demands());
  report.set_small_fill_demand(usage.small_fill_demand);
  report.set_has_refusals(usage.has_refusals);
  report.set_is_throttled(usage.is_throttled);
  report.set_is_congested(usage.is_congested);
}

StoreUsage decode_usage(const proto::FollowerReport& report) {
  return {.demand = decode_rate(report.demand()),
          .distinct_demand = decode_rate(report.distinct_demand()),
          .secondary_demands = decode_rates(report.secondary_demands()),
          .has_refusals = report.has_refusals(),
          .is_throttled = report.is_throttled(),
          .is_congested = report.is_congested(),
          .small_fill_demand = decode_rate(report.small_fill_demand())};
}

void encode_quota(const StoreQuota& quota, proto::Heartbeat& heartbeat) {
  heartbeat.set_quota(quota.rate);
  heartbeat.set_burst_size(quota.burst_size);
  encode_rates(quota.secondary_rates, *heartbeat.mutable_secondary_rates());
  heartbeat.set_is_saturated(quota.is_saturated);
}

StoreQuota decode_quota(const proto::Heartbeat& heartbeat) {
  return {.rate = heartbeat.quota(),
          .burst_size = heartbeat.burst_size(),
          .secondary_rates = decode_rates(heartbeat.secondary_rates()),
          .is_saturated = heartbeat.is_saturated()};
}

}  // namespace fenceline
