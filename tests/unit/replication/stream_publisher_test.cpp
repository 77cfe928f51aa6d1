#include "replication/stream_publisher.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fenceline {
namespace {

class DiscardingChannel final : public Channel {
 public:
  void send_message(std::string_view, std::string_view) override {}
  void send_shared_message(SharedBytes) override {}
  Executor get_executor() const override { return {}; }
  void close() override {}
};

double get_primary_quota(double follower_demand) {
  StreamPublisher publisher;
  proto::FollowerReport report;
  report.mutable_store_usage()->set_lookup_demand(follower_demand);
  publisher.handle_report(std::make_shared<DiscardingChannel>(), report);
  QuotaDivider divider(1000);
  return publisher.send_heartbeats(0, divider, {}).read_rate;
}

TEST(StreamPublisher, treats_an_invalid_demand_as_zero) {
  EXPECT_EQ(get_primary_quota(std::nan("")), get_primary_quota(0));
  EXPECT_EQ(get_primary_quota(-1e6), get_primary_quota(0));
}

}  // namespace
}  // namespace fenceline
