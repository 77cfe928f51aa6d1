// Scenarios that need a fixed sequence of changes. The seed varies only latencies and their order.

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "simulator/cluster.h"
#include "simulator/query_workload.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 20;
constexpr Duration kTimeout = 60s;

Scenario limit_to_two_servers(Scenario scenario) {
  scenario.candidate_count = scenario.replica_count = 1;
  return scenario;
}

/// One candidate and one replica. A violation or a timeout throws, and so fails the test.
class ScriptedCluster {
 public:
  ScriptedCluster(const Scenario& scenario, std::uint64_t seed)
      : cluster_(limit_to_two_servers(scenario), seed, behavior_), seed_(seed) {
    wait_for_convergence();
  }

  Environment& get_environment() { return cluster_.environment; }
  Server& get_primary() { return *cluster_.servers[0]; }
  Server& get_replica() { return *cluster_.servers[1]; }

  TableEntry get_table(const std::string& name) {
    for (const TableEntry& entry : get_primary().get_snapshot()->entries | std::views::values) {
      if (entry.name.name == name) return entry;
    }
    throw std::runtime_error(fmt::format("seed={}: table={} does not exist", seed_, name));
  }

  /// The block of a table with one partition, as the primary knows it.
  const ModelObject* get_block(const std::string& table) {
    return get_primary().get_snapshot()->versions.at(table)->children.at(0)->children.at(0);
  }

  void wait_until(std::string_view description, const auto& is_finished) {
    Environment& environment = get_environment();
    cluster_.run_until(environment.scheduler.get_time() + kTimeout, is_finished);
    if (const auto& violation = environment.checker.get_violation())
      throw std::runtime_error(fmt::format("seed={}: {}", seed_, violation->message));
    if (!is_finished())
      throw std::runtime_error(fmt::format("seed={}: timeout before {}", seed_, description));
  }

  /// Afterwards both servers are at the end of the log, and the bucket holds no garbage.
  void wait_for_convergence() {
    wait_until("convergence", [&] { return !cluster_.find_divergence(); });
  }

  void start_change(const TransactionWorkload::Script& script) {
    get_primary().post_event({}, [=, this] { cluster_.workloads[0].start_transaction(script); });
  }

  void commit_change(const TransactionWorkload::Script& script) {
    const Checker& checker = get_environment().checker;
    const Lsn lsn = checker.get_acknowledged_lsn();
    start_change(script);
    wait_until("the commit", [&] { return checker.get_acknowledged_lsn() > lsn; });
  }

  /// Waits for the answer to one query. The checker compares each object that it reads with the
  /// log.
  void query_replica() {
    Server& replica = get_replica();
    wait_until("the replica's start", [&] { return replica.get_node().is_caught_up(); });
    const std::uint64_t& answer_count = get_environment().statistics["answered_queries"];
    const std::uint64_t earlier_count = answer_count;
    replica.post_event({}, [&] { start_query(get_environment(), behavior_, replica); });
    wait_until("the query's answer", [&] { return answer_count > earlier_count; });
  }

  bool is_cached_on_replica(const ModelObject* object) {
    return std::ranges::contains(get_replica().cache | std::views::values, object);
  }

 private:
  const ServerBehavior behavior_;
  Cluster cluster_;
  std::uint64_t seed_;
};

/// Warms the replica with the table "t", and lets `replace_block` give that table other rows.
void check_recreation(const std::function<void(ScriptedCluster&)>& replace_block) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    for (const bool restarts_replica : {false, true}) {
      SCOPED_TRACE(fmt::format("seed={} restarts_replica={}", seed, restarts_replica));
      ScriptedCluster cluster({.withholds_objects = seed % 2 == 0}, seed);
      cluster.commit_change([](ChangeBuilder& builder) { builder.create_table("t"); });
      cluster.wait_for_convergence();
      cluster.query_replica();
      const ModelObject* old_block = cluster.get_block("t");

      if (restarts_replica) cluster.get_replica().stop_process();
      replace_block(cluster);
      if (restarts_replica) cluster.get_replica().start_process();
      cluster.wait_for_convergence();

      const ModelObject* new_block = cluster.get_block("t");
      ASSERT_EQ(new_block->stored.reference.size, old_block->stored.reference.size);
      ASSERT_TRUE(cluster.is_cached_on_replica(old_block));
      ASSERT_FALSE(cluster.is_cached_on_replica(new_block));
      cluster.query_replica();
      EXPECT_TRUE(cluster.is_cached_on_replica(new_block));
    }
  }
}

TEST(ScriptedScenario, RecreatedTableShowsNoOldRow) {
  check_recreation([](ScriptedCluster& cluster) {
    cluster.commit_change([&](auto& builder) { builder.drop_table(cluster.get_table("t")); });
    cluster.commit_change([](auto& builder) { builder.create_table("t"); });
  });
}

TEST(ScriptedScenario, RecreatedPartitionShowsNoOldRow) {
  check_recreation([](ScriptedCluster& cluster) {
    cluster.commit_change([&](auto& builder) { builder.drop_partition(cluster.get_table("t")); });
    cluster.commit_change([&](auto& builder) { builder.add_partition(cluster.get_table("t")); });
  });
}

/// Whether the last slot that the replica applied has a record of `type`.
bool is_replica_at_record(ScriptedCluster& cluster, proto::LogRecord::Type type) {
  const Bucket& bucket = cluster.get_environment().bucket;
  const LogState& state = cluster.get_replica().get_node().get_log().get_state();
  const auto entry = bucket.find(format_slot_key(state.next_slot - 1));
  if (entry == bucket.end()) return false;
  const auto slot = decode_log_object<proto::LogSlot>(entry->second.bytes).value();
  return std::ranges::contains(slot.records(), type, &proto::LogRecord::type);
}

/// Changes four tables in one transaction, and pauses the replica after its record of `type`.
void check_pause_after_record(proto::LogRecord::Type type, bool is_committed, std::uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={} type={} is_committed={}", seed,
                           proto::LogRecord::Type_Name(type), is_committed));
  Scenario scenario{.withholds_objects = seed % 2 == 0};
  scenario.protocol.checkpoint_interval = 1000;
  scenario.slow_upload_duration = is_committed ? 1s : scenario.protocol.commit_timeout + 1s;
  ScriptedCluster cluster(scenario, seed);
  Environment& environment = cluster.get_environment();
  Server& replica = cluster.get_replica();
  cluster.commit_change([](ChangeBuilder& builder) {
    for (const char* name : {"dropped", "first", "second"}) builder.create_table(name);
  });
  cluster.wait_for_convergence();
  const TableVersions old_versions = replica.get_snapshot()->versions;
  const LogState& state = replica.get_node().get_log().get_state();
  const SlotIndex first_slot = state.next_slot;

  environment.faults.slow_upload_rate = 1;
  cluster.start_change([&](ChangeBuilder& builder) {
    builder.create_table("created");
    builder.drop_table(cluster.get_table("dropped"));
    builder.exchange_partitions(cluster.get_table("first"), cluster.get_table("second"));
  });
  cluster.wait_until("the record", [&] {
    return state.next_slot > first_slot && is_replica_at_record(cluster, type);
  });
  const SlotIndex paused_slot = state.next_slot;
  const TableVersions paused_versions = replica.get_snapshot()->versions;
  replica.pause_process(10s);
  cluster.wait_until("the decision", [&] {
    return environment.statistics["commits"] + environment.statistics["aborts"] == 2;
  });
  ASSERT_TRUE(replica.is_paused());
  ASSERT_EQ(state.next_slot, paused_slot);

  const TableVersions new_versions = cluster.get_primary().get_snapshot()->versions;
  std::vector<TableVersions::value_type> unchanged;
  std::ranges::set_intersection(old_versions, new_versions, std::back_inserter(unchanged));
  ASSERT_EQ(unchanged.size(), is_committed ? 0 : old_versions.size());
  EXPECT_EQ(paused_versions, type == proto::LogRecord::COMMIT ? new_versions : old_versions);
  cluster.wait_for_convergence();
  EXPECT_EQ(replica.get_snapshot()->versions, new_versions);
  cluster.query_replica();
}

TEST(ScriptedScenario, ReplicaPausedAfterEachRecordHasAllOfChangeOrNone) {
  using Record = proto::LogRecord;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    for (const auto type : {Record::INTENT, Record::COMMIT})
      check_pause_after_record(type, true, seed);
    for (const auto type : {Record::INTENT, Record::ABORT, Record::ABANDON})
      check_pause_after_record(type, false, seed);
  }
}

TEST(ScriptedScenario, ColdReplicaReadsExchangedPartitionAfterCollection) {
  Scenario scenario;
  scenario.protocol.retention = 0s;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ScriptedCluster cluster(scenario, seed);
    Server& replica = cluster.get_replica();
    replica.stop_process();
    for (const char* name : {"t", "staging"})
      cluster.commit_change([&](ChangeBuilder& builder) { builder.create_table(name); });
    const ModelObject* old_block = cluster.get_block("t");
    const ModelObject* staged_block = cluster.get_block("staging");
    const ModelObject* staging_version =
        cluster.get_primary().get_snapshot()->versions.at("staging");
    cluster.commit_change([&](ChangeBuilder& builder) {
      builder.exchange_partitions(cluster.get_table("t"), cluster.get_table("staging"));
    });
    cluster.commit_change([&](auto& builder) { builder.drop_table(cluster.get_table("staging")); });
    ASSERT_EQ(cluster.get_block("t"), staged_block);
    const Bucket& bucket = cluster.get_environment().bucket;
    cluster.wait_until("the collection", [&] {
      return !bucket.contains(old_block->key) && !bucket.contains(staging_version->key);
    });

    replica.start_process();
    cluster.wait_for_convergence();
    ASSERT_TRUE(replica.cache.empty());
    cluster.query_replica();
    EXPECT_TRUE(cluster.is_cached_on_replica(staged_block));
  }
}

}  // namespace
}  // namespace fenceline::simulator
