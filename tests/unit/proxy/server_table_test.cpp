#include "proxy/server_table.h"

#include <gtest/gtest.h>

#include "proxy/resend_budget.h"

namespace fenceline::proxy {
namespace {

using namespace std::chrono_literals;
using proto::ServerStatus;

class ServerChoice : public testing::Test {
 protected:
  ServerChoice() {
    answer_probes(*primary, ServerStatus::PRIMARY, "near");
    answer_probes(*standby, ServerStatus::STANDBY, "near");
    answer_probes(*near, ServerStatus::REPLICA, "near");
    answer_probes(*far, ServerStatus::REPLICA, "far");
  }

  void answer_probes(ServerState& server, ServerStatus::Role role, const char* zone,
                     Duration latency = 1ms) {
    ServerStatus status;
    status.set_role(role);
    status.set_zone(zone);
    for (int count = 0; count < 30; ++count) {
      server.probe_time = now - latency;
      server.record_status(status, now);
    }
  }

  ServerPointer choose_reader() const { return table.choose_server(Port::kRead, {}, now); }

  TimePoint now = TimePoint() + 1h;
  ServerTable table{std::vector<NetworkAddress>{{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}}, "near"};
  ServerPointer primary = table.get_servers()[0];
  ServerPointer standby = table.get_servers()[1];
  ServerPointer near = table.get_servers()[2];
  ServerPointer far = table.get_servers()[3];
};

TEST_F(ServerChoice, reads_from_own_zone_then_replica_then_standby_then_primary) {
  for (const ServerPointer& expected : {near, far, standby, primary}) {
    EXPECT_EQ(choose_reader(), expected);
    expected->record_failure("refused", now);
  }
  EXPECT_EQ(choose_reader(), nullptr);
  EXPECT_TRUE(table.are_all_unreachable());
}

TEST_F(ServerChoice, avoids_silent_and_stopping_server) {
  near->probe_time = now;
  now += ServerState::kMinSilence - 1ms;
  EXPECT_EQ(choose_reader(), near);
  now += 1ms;
  EXPECT_EQ(choose_reader(), far);
  answer_probes(*far, ServerStatus::STOPPING, "far");
  EXPECT_EQ(choose_reader(), standby);
}

TEST_F(ServerChoice, leaves_slow_server_unless_all_are_slow) {
  EXPECT_EQ(table.find_better_server(*near, now), nullptr);
  answer_probes(*near, ServerStatus::REPLICA, "near", 40ms);
  EXPECT_EQ(table.find_better_server(*near, now), far);
  for (const ServerPointer& server : {primary, standby, far})
    answer_probes(*server, server->role.value(), "far", 20ms);
  EXPECT_EQ(table.find_better_server(*near, now), nullptr);
}

TEST_F(ServerChoice, spreads_connections_without_oscillating) {
  answer_probes(*far, ServerStatus::REPLICA, "near");
  near->connection_count = 9;
  while (table.find_better_server(*near, now) == far) {
    --near->connection_count;
    ++far->connection_count;
  }
  EXPECT_EQ(near->connection_count, 5U);
  EXPECT_EQ(table.find_better_server(*far, now), nullptr);
}

TEST_F(ServerChoice, gives_up_silent_primary_only_for_another) {
  primary->probe_time = now;
  now += 1min;
  EXPECT_EQ(table.choose_server(Port::kWrite, {}, now), nullptr);
  EXPECT_FALSE(table.is_replaced(*primary, now));
  answer_probes(*standby, ServerStatus::PRIMARY, "near");
  EXPECT_TRUE(table.is_replaced(*primary, now));
  EXPECT_EQ(table.choose_server(Port::kWrite, {}, now), standby);
}

TEST_F(ServerChoice, removes_only_unlisted_unreachable_server_that_is_no_seed) {
  proto::ServerDirectory directory;
  for (const char* address : {"a:1", "e:1", "invalid"}) directory.add_sql_addresses(address);
  const std::vector<ServerPointer> added = table.apply_directory(directory, false);
  ASSERT_EQ(added.size(), 1U);
  EXPECT_FALSE(added[0]->allows_loopback);
  added[0]->record_failure("refused", now);
  far->record_failure("refused", now);
  now += ServerTable::kRemovalDelay;
  EXPECT_FALSE(table.remove_if_departed(added[0], now));
  table.apply_directory({}, false);
  EXPECT_TRUE(table.remove_if_departed(added[0], now));
  EXPECT_FALSE(table.remove_if_departed(far, now));
  EXPECT_EQ(table.get_servers().size(), 4U);
}

TEST(ResendBudget, allows_a_burst_and_then_a_tenth_of_requests) {
  ResendBudget budget;
  const TimePoint now = TimePoint() + 1h;
  int resend_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    budget.record_request();
    if (budget.try_take_resend(now)) ++resend_count;
  }
  EXPECT_NEAR(resend_count, 1200, 2);
  EXPECT_TRUE(budget.try_take_resend(now + 100ms));
}

}  // namespace
}  // namespace fenceline::proxy
