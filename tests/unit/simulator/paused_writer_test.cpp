#include <gtest/gtest.h>

#include "simulator/cluster.h"
#include "simulator/query_workload.h"

namespace fenceline::simulator {
namespace {

/// Two candidates and two replicas. The seed varies only the workload and the latencies.
class PausedWriter : public testing::TestWithParam<std::uint64_t> {
 protected:
  testing::AssertionResult wait_until(const auto& is_finished) {
    cluster_.run_until(environment_.scheduler.get_time() + 90s, is_finished);
    if (const auto& violation = environment_.checker.get_violation())
      return testing::AssertionFailure() << violation->message;
    return testing::AssertionResult(is_finished());
  }

  void run_clients() {
    if (!are_clients_running_) return;
    for (std::size_t index = 0; index < cluster_.servers.size(); ++index) {
      if (cluster_.servers[index]->is_paused()) continue;
      cluster_.servers[index]->post_event({}, [this, index] {
        cluster_.workloads[index].start_transaction();
        start_query(environment_, behavior_, *cluster_.servers[index]);
      });
    }
    environment_.scheduler.schedule_action(250ms, [this] { run_clients(); });
  }

  testing::AssertionResult pause_before_slot_write(Server& server, Duration duration) {
    environment_.faults = {.slot_pause_rate = 1, .max_duration = duration};
    const testing::AssertionResult result = wait_until([&] { return server.is_paused(); });
    environment_.faults = {};
    server.pause_process(duration);
    return result;
  }

  const ServerBehavior behavior_;
  Cluster cluster_{{}, GetParam(), behavior_};
  Environment& environment_ = cluster_.environment;
  bool are_clients_running_ = true;
};

TEST_P(PausedWriter, ResumesAfterTruncation) {
  const Checker& checker = environment_.checker;
  const auto has_converged = [&] { return !cluster_.find_divergence(); };
  ASSERT_TRUE(wait_until(has_converged));
  const std::size_t primary_index = cluster_.servers[0]->is_primary() ? 0 : 1;
  Server& standby = *cluster_.servers[1 - primary_index];
  Server& replica = *cluster_.servers[2];
  const std::string key = format_slot_key(checker.get_slot_count());
  run_clients();

  // The primary resumes first and writes `key`. That slot is no fence, so truncation deletes it.
  ASSERT_TRUE(pause_before_slot_write(*cluster_.servers[primary_index], 3s));
  ASSERT_TRUE(pause_before_slot_write(standby, 10s));
  standby.receive_isolation_end = replica.receive_isolation_end = Duration::max();
  replica.store_isolation_end = Duration::max();
  ASSERT_TRUE(wait_until([&] { return environment_.bucket.contains(key); }));
  ASSERT_TRUE(wait_until([&] { return !environment_.bucket.contains(key); }));
  ASSERT_TRUE(wait_until([&] { return environment_.statistics["writes_to_truncated_slots"] > 0; }));

  // The late TAKEOVER continues the checksum chain of both its writer and `replica`.
  replica.store_isolation_end = {};
  const Lsn lsn = checker.get_lsn();
  ASSERT_TRUE(wait_until([&] { return replica.get_snapshot()->lsn > lsn; }));
  standby.receive_isolation_end = replica.receive_isolation_end = {};
  are_clients_running_ = false;
  ASSERT_TRUE(wait_until(has_converged));
  EXPECT_GT(checker.get_acknowledged_lsn(), lsn);
  EXPECT_GT(environment_.statistics["answered_queries"], 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PausedWriter, testing::Range<std::uint64_t>(1, 31));

}  // namespace
}  // namespace fenceline::simulator
