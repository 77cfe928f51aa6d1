#include "object_store/quota_divider.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <random>

#include "quota_simulation.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

RC_GTEST_PROP(QuotaDivider, grants_95_percent_of_the_limit, ()) {
  const int max_rate = *rc::gen::element(5, 100, 5000);
  const auto draw_rate = [&]() -> double { return *rc::gen::inRange(0, max_rate); };
  std::vector<StoreDemand> demands(*rc::gen::inRange(1UZ, 50UZ));
  for (StoreDemand& demand : demands)
    demand = {draw_rate(),
              draw_rate(),
              draw_rate(),
              {draw_rate(), draw_rate(), draw_rate(), draw_rate()},
              draw_rate()};
  double total_rate = 0;
  for (const StoreQuota& quota : QuotaDivider(1000).divide_limit(demands, {}, TimePoint(1h))) {
    RC_ASSERT(quota.read_rate >= 0 && std::ranges::min(quota.paced_rates) >= -1e-9);
    total_rate += std::reduce(quota.paced_rates.begin(), quota.paced_rates.end(), quota.read_rate);
  }
  RC_ASSERT(total_rate < 950.001 && total_rate > 949.999);
}

TEST(QuotaDivider, lets_a_paused_server_borrow_while_the_lookups_fit) {
  const std::vector<StoreDemand> demands{{.is_unreachable = true}, {.lookups = 10}, {}};
  EXPECT_FALSE(QuotaDivider(1000).divide_limit(demands, {}, TimePoint(1h)).front().is_overloaded);
}

/// The parameter is the number of replicas.
class ClusterQuotaTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// Returns the outcome of `phase` after a warm-up with the same load.
  static QuotaOutcome run_steady_phase(const QuotaPhase& phase) {
    QuotaPhase warm_up = phase;
    warm_up.duration = 3s;
    return simulate_quota(GetParam(), {{.duration = 1s}, warm_up, phase}).back();
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, ClusterQuotaTest, testing::Values(40, 1000),
                         testing::PrintToStringParamName());

TEST_P(ClusterQuotaTest, refuses_and_delays_no_lookup_below_the_limit) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    std::mt19937_64 random(seed);
    const auto choose = [&]<typename T>(std::initializer_list<T> values) {
      return values.begin()[random() % values.size()];
    };
    std::vector<QuotaPhase> phases;
    while (phases.size() < 12) {
      QuotaPhase& phase = phases.emplace_back(choose({300ms, 1000ms, 3000ms}));
      phase.has_primary = choose({true, true, false});
      phase.has_changes = phase.has_primary && choose({true, false});
      phase.lookup_rate = choose({0.0, 1100.0, phase.has_changes ? 2000.0 : 2900.0});
      phase.busy_share = choose({1.0, 2.0 / 3, 0.001});
      phase.wide_read_count = choose({12, 120});
      phase.wide_lookup_rate = 240.0 / phase.wide_read_count;
      for (std::size_t& count : phase.paced_replica_counts) count = choose({0UZ, 3UZ, 40UZ});
    }
    for (const QuotaOutcome& outcome : simulate_quota(GetParam(), phases, seed)) {
      EXPECT_EQ(outcome.refused_lookups + outcome.delayed_lookups + outcome.primary_refusals, 0);
      EXPECT_LT(outcome.throttled, 0.05 * kSimulatedLimit);
    }
  }
}

TEST_P(ClusterQuotaTest, takes_the_misses_of_a_lost_zone_from_hedges_without_a_primary) {
  const QuotaPhase healthy{.lookup_rate = 1100, .paced_replica_counts = {0, 3, 20}};
  QuotaPhase degraded = healthy;
  degraded.lookup_rate = 2900;
  degraded.busy_share = 2.0 / 3;
  QuotaPhase takeover = degraded;
  takeover.has_primary = false;
  for (const QuotaOutcome& outcome : simulate_quota(GetParam(), {healthy, takeover, degraded})) {
    EXPECT_EQ(outcome.refused_lookups + outcome.delayed_lookups + outcome.throttled, 0);
    EXPECT_GT(outcome.paced[kPacedFill], 0);
  }
}

TEST_P(ClusterQuotaTest, works_at_the_limit_in_an_overload_and_recovers_with_its_end) {
  for (const bool has_primary : {true, false}) {
    for (const double busy_share : {1.0, 0.1}) {
      if (!has_primary && busy_share < 1) continue;
      const QuotaPhase overload{.duration = 3s,
                                .lookup_rate = 3 * kSimulatedLimit,
                                .busy_share = busy_share,
                                .has_primary = has_primary};
      QuotaPhase normal = overload;
      normal.duration = 4s;
      normal.lookup_rate = 2000;
      const auto outcomes = simulate_quota(
          GetParam(), {{.duration = 1s}, overload, overload, normal, normal, normal});
      EXPECT_GT(outcomes[2].lookups, 0.9 * kSimulatedLimit);
      EXPECT_LE(outcomes[2].throttled, has_primary ? 0 : 0.2 * kSimulatedLimit);
      EXPECT_EQ(outcomes[5].refused_lookups, 0);
    }
  }
}

TEST_P(ClusterQuotaTest, lets_changes_and_every_paced_class_progress_in_an_overload) {
  const QuotaOutcome outcome = run_steady_phase({.lookup_rate = 3 * kSimulatedLimit,
                                                 .paced_replica_counts = {3, 3, 40, 3},
                                                 .has_changes = true});
  EXPECT_EQ(outcome.primary_refusals, 0);
  EXPECT_GT(outcome.primary_scans, 0.18 * kSimulatedLimit);
  EXPECT_GT(std::ranges::min(outcome.paced), 0.005 * kSimulatedLimit);
}

TEST_P(ClusterQuotaTest, scans_after_the_primary_is_lost_in_an_overload) {
  const auto outcomes =
      simulate_quota(GetParam(), {{.duration = 2s, .lookup_rate = 2 * kSimulatedLimit},
                                  {.duration = 12s, .has_primary = false},
                                  {.paced_replica_counts = {0, 1}, .has_primary = false}});
  EXPECT_GT(outcomes[2].paced[kPacedScan], 0.2 * kSimulatedLimit / static_cast<double>(GetParam()));
}

TEST_P(ClusterQuotaTest, paces_reads_of_the_log_instead_of_refusing_lookups) {
  const QuotaOutcome outcome =
      simulate_quota(GetParam(), {{.paced_replica_counts = {GetParam()}},
                                  {.lookup_rate = 3000, .paced_replica_counts = {GetParam()}}})
          .back();
  EXPECT_EQ(outcome.refused_lookups + outcome.throttled, 0);
  EXPECT_GT(outcome.paced[kPacedLogRead], 0.04 * kSimulatedLimit);
}

TEST_P(ClusterQuotaTest, hedges_most_misses_beside_the_fill_and_scans) {
  for (const auto& [scanning_count, filling_count] :
       {std::pair{0UZ, 0UZ}, {0, 40}, {1, 0}, {40, 0}, {3, 3}, {40, 40}}) {
    const QuotaOutcome outcome = run_steady_phase(
        {.lookup_rate = 1100, .paced_replica_counts = {0, scanning_count, filling_count}});
    EXPECT_GT(outcome.first_hedges, (GetParam() == 40 ? 0.98 : 0.7) * outcome.lookups);
    EXPECT_GE(outcome.second_hedges,
              GetParam() == 40 && scanning_count + filling_count == 0 ? 800 : 0);
    EXPECT_GE(outcome.paced[kPacedFill], filling_count > 0 ? 200 : 0);
    EXPECT_GE(outcome.paced[kPacedScan], scanning_count > 0 ? 200 : 0);
  }
}

TEST_P(ClusterQuotaTest, gives_most_requests_to_large_fills_only_while_new_lookups_overload) {
  QuotaPhase phase{.duration = 3s, .lookup_rate = 6000, .paced_replica_counts = {0, 4, 40}};
  const QuotaPhase normal{.duration = 6s, .lookup_rate = 1500, .paced_replica_counts = {0, 4, 40}};
  const auto outcomes = simulate_quota(GetParam(), {phase, phase, phase, normal, normal});
  EXPECT_GT(outcomes[2].paced[kPacedFill], 0.68 * kSimulatedLimit);
  EXPECT_GT(outcomes[2].lookups, 0.12 * kSimulatedLimit);
  EXPECT_EQ(outcomes[4].refused_lookups, 0);
  phase.fill_size = 16 << 10;
  EXPECT_GT(run_steady_phase(phase).lookups, 0.8 * kSimulatedLimit);
}

TEST_P(ClusterQuotaTest, prefers_large_fills_but_not_small_ones_to_some_hedges) {
  QuotaPhase phase{.lookup_rate = 2160, .paced_replica_counts = {0, 0, 40}};
  EXPECT_GT(run_steady_phase(phase).paced[kPacedFill], 380);
  phase.fill_size = 16 << 10;
  EXPECT_NEAR(run_steady_phase(phase).paced[kPacedFill], 0.05 * kSimulatedLimit, 80);
}

TEST_P(ClusterQuotaTest, gives_an_idle_store_to_paced_requests) {
  EXPECT_GT(run_steady_phase({.paced_replica_counts = {0, 4}}).answered, 0.9 * kSimulatedLimit);
  EXPECT_GT(run_steady_phase({.paced_replica_counts = {0, 0, GetParam()}}).answered,
            0.85 * kSimulatedLimit);
}

}  // namespace
}  // namespace fenceline
