#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 30;

/// Expects no violation in any seed, and returns the sums of their statistics.
Statistics run_scenario(const Scenario& scenario, std::uint64_t seed_count = kSeedCount) {
  Statistics totals;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const SimulationResult result = run_simulation(scenario, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    for (const auto& [name, count] : result.statistics) totals[name] += count;
  }
  EXPECT_GT(totals["commits"], 0U);
  EXPECT_GT(totals["answered_queries"], 0U);
  return totals;
}

TEST(Scenario, RepeatsExactlyFromOneSeed) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const SimulationResult first = run_simulation(generate_scenario(seed), seed);
    const SimulationResult second = run_simulation(generate_scenario(seed), seed);
    EXPECT_EQ(first.log_checksum, second.log_checksum);
    EXPECT_EQ(first.statistics, second.statistics);
  }
}

TEST(Scenario, SlowUploadsFailNoQueryAndNoCommit) {
  for (const bool withholds_objects : {false, true}) {
    Statistics totals =
        run_scenario({.withholds_objects = withholds_objects, .faults = {.slow_upload_rate = 0.3}});
    EXPECT_EQ(totals["refused_queries"], 0U);
    EXPECT_EQ(totals["aborts"], 0U);
  }
}

TEST(Scenario, UploadPastCommitTimeoutIsAbortedAndCollected) {
  Statistics totals =
      run_scenario({.slow_upload_duration = 9s, .faults = {.slow_upload_rate = 0.1}});
  EXPECT_GT(totals["aborts"], 0U);
  EXPECT_EQ(totals["unknown_outcomes"], 0U);
}

TEST(Scenario, CorruptObjectsGiveRefusalsAndNoTakeover) {
  Statistics totals =
      run_scenario({.withholds_objects = true, .faults = {.corrupt_read_rate = 0.3}});
  EXPECT_GT(totals["refused_queries"], 0U);
  EXPECT_EQ(totals["takeovers"], kSeedCount);
}

TEST(Scenario, PinnedSnapshotOutlastsRetention) {
  Scenario scenario{.max_query_delay = 900ms};
  scenario.protocol.retention = 0s;
  Statistics totals = run_scenario(scenario);
  EXPECT_GT(totals["deleted_objects"], 0U);
  EXPECT_EQ(totals["refused_queries"], 0U);
}

TEST(Scenario, RestartedServersCatchUpPastTruncation) {
  Statistics totals = run_scenario({.faults = {.crash_rate = 0.01}});
  EXPECT_GT(totals["crashes"], 0U);
  EXPECT_GT(totals["checkpoint_loads"], 0U);
}

TEST(Scenario, PrimaryCrashesAtEachStep) {
  Scenario scenario{.replica_count = 1, .fault_duration = 3s};
  std::uint64_t step = 0;
  for (; !HasFailure(); ++step) {
    scenario.faults.crash_step = step;
    if (run_scenario(scenario, 1)["crashes"] == 0) break;
  }
  EXPECT_GT(step, 200U) << "crash_step=" << step;
}

TEST(Scenario, StandbyCommitsWithinFourSecondsOfCrash) {
  Scenario scenario{.protocol = {}, .max_store_latency = 200ms, .fault_duration = 10s};
  scenario.protocol.retention = 1s;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    scenario.faults.crash_step = 100 + seed;
    SimulationResult result = run_simulation(scenario, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    EXPECT_EQ(result.statistics["takeovers"], 2U) << "seed=" << seed;
    EXPECT_LE(result.max_commit_gap / 1ms, 4000) << "seed=" << seed;
  }
}

TEST(Scenario, LostLeaseIsReplacedWithoutTwoPrimaries) {
  for (const LeaseFault fault : {LeaseFault::kDeletion, LeaseFault::kCorruption}) {
    Scenario scenario{.max_store_latency = 5ms, .lease_fault = fault};
    scenario.protocol.lease_period = 2s;
    EXPECT_GT(run_scenario(scenario, 100)["takeovers"], 150U);
  }
}

TEST(Scenario, SwitchoverLeavesNoOutcomeUnknown) {
  Statistics totals = run_scenario({.faults = {.step_down_rate = 0.2}});
  EXPECT_GT(totals["takeovers"], kSeedCount);
  EXPECT_EQ(totals["unknown_outcomes"], 0U);
}

TEST(Scenario, PausedReplicasDelayNoCommit) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SimulationResult result = run_simulation({.faults = {.replica_pause_rate = 0.2}}, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    EXPECT_GT(result.statistics["pauses"], 0U);
    EXPECT_LT(result.max_commit_gap / 1ms, 1000) << "seed=" << seed;
  }
}

TEST(Scenario, LostRepliesKeepThePrimary) {
  Scenario scenario{.faults = {.lost_reply_rate = 0.3}};
  scenario.protocol.lease_period = 2s;
  Statistics totals = run_scenario(scenario);
  EXPECT_GT(totals["lost_replies"], 0U);
  EXPECT_EQ(totals["takeovers"], kSeedCount);
  EXPECT_EQ(totals["unknown_outcomes"], 0U);
}

TEST(Scenario, LateWritesNeverRevealFailedChange) {
  Statistics totals = run_scenario({.faults = {.late_write_rate = 0.3, .crash_rate = 0.003}});
  EXPECT_GT(totals["late_writes"], 0U);
  EXPECT_GT(totals["takeovers"], kSeedCount);
}

TEST(Scenario, PausedWriterResumesAfterTruncation) {
  // In few seeds does a pause outlast a takeover, a checkpoint and the truncation delay.
  // paused_writer_test.cpp forces that order in each seed.
  Statistics totals = run_scenario({.candidate_count = 3,
                                    .faults = {.slot_pause_rate = 0.15, .max_duration = 6s},
                                    .fault_duration = 15s},
                                   20 * kSeedCount);
  EXPECT_GT(totals["writes_to_truncated_slots"], 0U);
}

TEST(Scenario, ServersWithAliasesOfTheBucketKeepPromises) {
  for (const StoreAlias alias : {StoreAlias::kEndpoint, StoreAlias::kPath}) {
    std::uint64_t closed_stream_count = 0;
    for (std::uint64_t seed = 1; seed <= 100; ++seed) {
      Scenario scenario = generate_scenario(seed);
      scenario.store_alias = alias;
      SimulationResult result = run_simulation(scenario, seed);
      EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
      closed_stream_count += result.statistics["closed_streams"];
    }
    EXPECT_GT(closed_stream_count, 0U);
  }
}

TEST(Scenario, PeerIsolationCausesNoTakeover) {
  Statistics totals = run_scenario({.faults = {.peer_isolation_rate = 0.3}});
  EXPECT_GT(totals["isolations"], 0U);
  EXPECT_EQ(totals["takeovers"], kSeedCount);
}

TEST(Scenario, PrimaryThatLosesTheStoreIsReplaced) {
  EXPECT_GT(run_scenario({.faults = {.store_isolation_rate = 0.1}})["takeovers"], kSeedCount);
}

TEST(Scenario, PrimaryThatCannotWriteSlotsIsReplaced) {
  const Scenario scenario{.faults = {.slot_rejection_rate = 0.05, .max_duration = 5s}};
  EXPECT_GT(run_scenario(scenario)["takeovers"], kSeedCount);
}

TEST(Scenario, CollectionSurvivesCrashesAndPartialDeletes) {
  Scenario scenario{.faults = {.delete_failure_rate = 0.3, .crash_rate = 0.005}};
  scenario.protocol.listing_delay = 5s;
  EXPECT_GT(run_scenario(scenario)["deleted_objects"], 0U);
}

TEST(Scenario, CommitsFinishWhileHalfOfAllRequestsFail) {
  Scenario scenario{.faults = {.error_rate = 0.5, .crash_rate = 0.001}, .fault_duration = 10s};
  // Each seed adds only a few commits after the faults stop.
  EXPECT_GT(run_scenario(scenario)["commits"], 10 * kSeedCount);
}

TEST(Scenario, FortyReplicasWithoutStreamShareOneRequestLimit) {
  // A shorter run of a seed is a prefix of a longer one, so differences count one interval.
  const auto count_requests = [](Duration duration, std::uint64_t seed) {
    Scenario scenario{.replica_count = 40, .faults = {.message_loss_rate = 1}};
    scenario.protocol.checkpoint_interval = ProtocolOptions().checkpoint_interval;
    scenario.fault_duration = duration;
    const SimulationResult result = run_simulation(scenario, seed);
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    return result.statistics.at("store_requests_during_faults");
  };
  for (const std::uint64_t seed : {1U, 2U}) {
    // The replicas start without knowing their number, so the limit is approached from above.
    for (const Duration start : {0s, 1s, 2s}) {
      EXPECT_LT(count_requests(start + 1s, seed) - count_requests(start, seed), 3500U);
    }
    const auto minute_count = count_requests(60s, seed);
    EXPECT_LT(minute_count, 700U * 60);
    EXPECT_LT(minute_count - count_requests(10s, seed), 650U * 50);
  }
}

TEST(Scenario, ClusterRecoversFromLongStoreOutage) {
  Statistics totals =
      run_scenario({.faults = {.store_outage_rate = 0.05, .max_duration = 60s}}, 10);
  EXPECT_GT(totals["store_outages"], 0U);
}

TEST(Scenario, JumpingAndStoppingClocksLoseNoCommit) {
  Statistics totals = run_scenario({.faults = {.pause_rate = 0.01, .clock_jump_rate = 0.02}});
  EXPECT_GT(totals["clock_jumps"], 0U);
  EXPECT_GT(totals["takeovers"], kSeedCount);
}

}  // namespace
}  // namespace fenceline::simulator
