#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "simulator/cluster.h"
#include "simulator/simulation.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 20;
constexpr Duration kMaxStaleness = 3s;
constexpr Duration kNever = Duration::max();

class CountsFromArrival final : public ServerBehavior {
  void intercept_answer(proto::PositionAnswer& answer, TimePoint local_time) const override {
    answer.set_send_time(local_time.time_since_epoch() / 1ns);
  }
};

class ConfirmsBeforeReplay final : public ServerBehavior {
  void intercept_answer(proto::PositionAnswer& answer, TimePoint) const override {
    if (answer.state() == proto::PositionAnswer::LEASE_HOLDER) answer.set_lsn(0);
  }
};

class TrustsCandidateWithoutLease final : public ServerBehavior {
  void intercept_answer(proto::PositionAnswer& answer, TimePoint) const override {
    answer.set_state(proto::PositionAnswer::LEASE_HOLDER);
  }
};

class IgnoresLaterPositionInOutage final : public ServerBehavior {
  void intercept_answer(proto::PositionAnswer& answer, TimePoint) const override {
    if (answer.state() != proto::PositionAnswer::WITHOUT_STORE) return;
    answer.set_lsn(0);
    answer.clear_slots();
  }
};

class IgnoresSilentCandidates final : public ServerBehavior {
  bool ignores_silent_candidates() const override { return true; }
};

bool is_detected(const ServerBehavior& defect) {
  return std::ranges::any_of(std::views::iota(1U, 2000U), [&](std::uint64_t seed) {
    const auto violation = run_simulation(generate_scenario(seed), seed, defect).violation;
    return violation && violation->promise == Promise::kBoundedStaleness;
  });
}

TEST(PlantedDefect, DetectsConfirmationCountedFromArrival) {
  EXPECT_TRUE(is_detected(CountsFromArrival()));
}

TEST(PlantedDefect, DetectsConfirmationBeforeReplay) {
  EXPECT_TRUE(is_detected(ConfirmsBeforeReplay()));
}

TEST(PlantedDefect, DetectsConfirmationWithoutLease) {
  EXPECT_TRUE(is_detected(TrustsCandidateWithoutLease()));
}

TEST(PlantedDefect, DetectsIgnoredPositionInOutage) {
  EXPECT_TRUE(is_detected(IgnoresLaterPositionInOutage()));
}

TEST(PlantedDefect, DetectsIgnoredSilentCandidate) {
  EXPECT_TRUE(is_detected(IgnoresSilentCandidates()));
}

/// As a server of release 1 does.
class AnswersNoProbe final : public ServerBehavior {
  void intercept_answer(proto::PositionAnswer& answer, TimePoint) const override { answer.Clear(); }
};

TEST(StalenessWithoutProbes, FollowersAreConfirmedByTheLog) {
  Scenario scenario{.fault_duration = 5 * kMaxStaleness};
  scenario.protocol.max_staleness = kMaxStaleness;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SimulationResult result = run_simulation(scenario, seed, AnswersNoProbe());
    EXPECT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
    EXPECT_GT(result.statistics["answered_queries"], 0U);
    EXPECT_EQ(result.statistics["stale_refusals"], 0U) << "seed=" << seed;
  }
}

Scenario make_scenario() {
  Scenario scenario{.candidate_count = 2, .replica_count = 1};
  scenario.protocol.max_staleness = kMaxStaleness;
  return scenario;
}

/// A primary, a standby and a replica that have run without faults. The parameter is the seed.
class Staleness : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    run_for(5s);
    if (!primary_->is_primary()) std::swap(primary_, standby_);
    ASSERT_TRUE(primary_->is_primary());
  }

  void TearDown() override {
    const auto& violation = cluster_.environment.checker.get_violation();
    EXPECT_FALSE(violation) << violation->message;
  }

  /// Returns whether `is_finished` became true within `timeout`.
  bool run_until(Duration timeout, const auto& is_finished) {
    cluster_.run_until(cluster_.environment.scheduler.get_time() + timeout, is_finished);
    return is_finished();
  }

  void run_for(Duration duration) {
    run_until(duration, [] { return false; });
  }

  bool is_any_server_stale() {
    return std::ranges::any_of(cluster_.servers, [](const auto& server) {
      return server->is_running() && server->is_stale();
    });
  }

  void set_store_isolation_end(Duration end) {
    for (const auto& server : cluster_.servers) server->store_isolation_end = end;
  }

  static void set_peer_isolation_end(Server& server, Duration end) {
    server.send_isolation_end = server.receive_isolation_end = end;
  }

  void commit_change(Server& server) {
    const Checker& checker = cluster_.environment.checker;
    const Lsn lsn = checker.get_acknowledged_lsn();
    auto& workload = cluster_.workloads[std::stoul(server.get_address())];
    const auto has_committed = [&] { return checker.get_acknowledged_lsn() > lsn; };
    // The workload rolls some transactions back.
    for (int attempt = 0; attempt < 10 && !has_committed(); ++attempt) {
      server.post_event({}, [&workload] { workload.start_transaction(); });
      run_until(1s, has_committed);
    }
    ASSERT_TRUE(has_committed());
  }

  ServerBehavior behavior_;
  Cluster cluster_{make_scenario(), GetParam(), behavior_};
  Server* primary_ = cluster_.servers[0].get();
  Server* standby_ = cluster_.servers[1].get();
  Server* replica_ = cluster_.servers[2].get();
};

INSTANTIATE_TEST_SUITE_P(Seeds, Staleness, testing::Range<std::uint64_t>(1, kSeedCount + 1));

TEST_P(Staleness, ReplicaRefusesOnlyWithoutStoreAndPrimary) {
  const auto is_stale = [&] { return replica_->is_stale(); };
  replica_->store_isolation_end = kNever;
  EXPECT_FALSE(run_until(3 * kMaxStaleness, is_stale));
  set_peer_isolation_end(*replica_, kNever);
  EXPECT_TRUE(run_until(kMaxStaleness + 500ms, is_stale));
  replica_->store_isolation_end = {};
  EXPECT_TRUE(run_until(1s, [&] { return !is_stale(); }));
  EXPECT_FALSE(run_until(3 * kMaxStaleness, is_stale));
}

TEST_P(Staleness, StoreOutageStopsReadsOnlyWhileCandidateIsSilent) {
  set_store_isolation_end(kNever);
  EXPECT_FALSE(run_until(20 * kMaxStaleness, [&] { return is_any_server_stale(); }));
  standby_->pause_process(3 * kMaxStaleness);
  run_for(2 * kMaxStaleness);
  EXPECT_TRUE(primary_->is_stale() && replica_->is_stale());
  run_for(kMaxStaleness + 1s);
  EXPECT_FALSE(is_any_server_stale());
}

TEST_P(Staleness, ReplicaObtainsMissedSlotsDuringStoreOutage) {
  replica_->store_isolation_end = replica_->receive_isolation_end = kNever;
  commit_change(*primary_);
  set_store_isolation_end(kNever);
  ASSERT_LT(replica_->get_snapshot()->lsn, primary_->get_snapshot()->lsn);
  replica_->receive_isolation_end = {};
  run_for(3 * kMaxStaleness);
  EXPECT_EQ(replica_->get_snapshot()->lsn, primary_->get_snapshot()->lsn);
  EXPECT_FALSE(is_any_server_stale());
}

TEST_P(Staleness, PartitionWithoutStoreRefusesWhileStandbyCommits) {
  primary_->store_isolation_end = replica_->store_isolation_end = kNever;
  set_peer_isolation_end(*standby_, kNever);
  run_for(kMaxStaleness + 2s);
  commit_change(*standby_);
  EXPECT_FALSE(run_until(10 * kMaxStaleness,
                         [&] { return !primary_->is_stale() || !replica_->is_stale(); }));
}

TEST_P(Staleness, CandidateThatLeftBeforeStoreOutageIsNotAwaited) {
  standby_->post_event({}, [&] { standby_->get_node().withdraw_candidacy(); });
  run_for(600ms);
  standby_->stop_process();
  run_for(7s);
  set_store_isolation_end(kNever);
  EXPECT_FALSE(run_until(5 * kMaxStaleness, [&] { return is_any_server_stale(); }));
}

TEST_P(Staleness, CandidateThatHasLongBeenUnreachableIsAwaited) {
  set_peer_isolation_end(*standby_, kNever);
  standby_->stop_process();
  run_for(20s);
  set_store_isolation_end(kNever);
  EXPECT_TRUE(run_until(2 * kMaxStaleness, [&] { return replica_->is_stale(); }));
}

TEST_P(Staleness, CandidateThatHasJustLeftIsAwaited) {
  standby_->stop_process();
  run_for(2s);
  set_store_isolation_end(kNever);
  run_for(kMaxStaleness + 2s);
  EXPECT_TRUE(primary_->is_stale() && replica_->is_stale());
}

}  // namespace
}  // namespace fenceline::simulator
