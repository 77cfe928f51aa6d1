// The division of the request limit among users, uploads and the sides of a network partition, at
// the full size of `month-end`. journal/fair-quota.md has the figures that these tests print.

#include <gtest/gtest.h>

#include <algorithm>

#include "object_store/fair_division.h"
#include "object_store/quota_divider.h"
#include "quota_simulation.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr UserId kPortalUser{1};

QuotaPhase make_portal_phase(double lookup_rate = 1560) {
  return {.duration = 3s, .lookup_rate = lookup_rate, .user = kPortalUser, .statement_rate = 18000};
}

QuotaPhase add_bulk_readers(QuotaPhase phase, std::uint32_t user_count, BulkClient reader = {}) {
  for (std::uint32_t index = 0; index < user_count; ++index) {
    reader.user = UserId{100 + index};
    phase.bulk_readers.push_back(reader);
  }
  return phase;
}

void expect_no_refusal_or_delay(std::span<const QuotaOutcome> outcomes) {
  for (const QuotaOutcome& outcome : outcomes)
    EXPECT_EQ(outcome.refused_lookups + outcome.delayed_lookups, 0);
}

/// The parameter is the number of replicas.
class FairQuotaTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// Returns the outcomes of the control, of the onset of `phase`, and of its steady state.
  static std::vector<QuotaOutcome> run_disturbance(const QuotaPhase& phase) {
    return simulate_quota(GetParam(), {make_portal_phase(), phase, phase, phase});
  }
  static double get_min_hedge_share() { return GetParam() == 40 ? 0.45 : 0.25; }
};

INSTANTIATE_TEST_SUITE_P(Replicas, FairQuotaTest, testing::Values(40, 1000),
                         testing::PrintToStringParamName());

TEST_P(FairQuotaTest, keeps_the_misses_and_hedges_of_the_portal_beside_bulk_readers) {
  for (const auto& [user_count, connection_count] : {std::pair{1U, 500}, {2, 250}, {10, 100}}) {
    const auto outcomes = run_disturbance(
        add_bulk_readers(make_portal_phase(), user_count, {.connection_count = connection_count}));
    expect_no_refusal_or_delay(outcomes);
    const QuotaOutcome& steady = outcomes.back();
    EXPECT_EQ(steady.throttled, 0);
    EXPECT_GT(steady.first_hedges, get_min_hedge_share() * steady.lookups);
    EXPECT_GT(sum_rates(steady.bulk_reads), 500);
    EXPECT_GT(std::ranges::min(steady.bulk_reads), 400.0 / user_count);
  }
}

TEST_P(FairQuotaTest, paces_uploads_beside_the_portal) {
  QuotaPhase phase = make_portal_phase();
  phase.upload_count = 320;
  const auto outcomes = run_disturbance(phase);
  expect_no_refusal_or_delay(outcomes);
  for (const QuotaOutcome& outcome : outcomes) EXPECT_EQ(outcome.throttled, 0);
  EXPECT_GT(outcomes.back().uploads, 800);
  EXPECT_GT(outcomes.back().first_hedges, 0.8 * get_min_hedge_share() * outcomes.back().lookups);
}

TEST(FairQuota, refuses_the_portal_beside_bulk_readers_if_no_read_has_a_user) {
  QuotaPhase phase = make_portal_phase();
  phase.user = {};
  phase.bulk_readers = {{.connection_count = 500}};
  const QuotaOutcome outcome = simulate_quota(40, {phase, phase, phase}).back();
  EXPECT_GT(outcome.refused_lookups, outcome.lookups);
  EXPECT_EQ(outcome.first_hedges, 0);
}

TEST(FairQuota, lets_each_of_100_bulk_readers_advance) {
  const QuotaPhase phase = add_bulk_readers(make_portal_phase(), 100, {.connection_count = 5});
  const auto outcomes = simulate_quota(40, {make_portal_phase(), phase, phase, phase});
  expect_no_refusal_or_delay(outcomes);
  EXPECT_GT(std::ranges::min(outcomes.back().bulk_reads), 1);
}

TEST(FairQuota, keeps_the_misses_of_the_portal_beside_readers_with_many_cached_statements) {
  for (const double statement_rate : {3000, 20000}) {
    const QuotaPhase phase =
        add_bulk_readers(make_portal_phase(), 1, {.cached_statement_rate = statement_rate});
    expect_no_refusal_or_delay(simulate_quota(40, {make_portal_phase(), phase, phase, phase}));
  }
}

TEST(FairQuota, keeps_most_hedges_beside_a_bulk_reader_that_fits_only_while_it_is_refused) {
  QuotaPhase phase = add_bulk_readers(make_portal_phase(), 1, {.connection_count = 80});
  phase.duration = 25s;
  const auto outcomes = simulate_quota(40, {make_portal_phase(), phase});
  expect_no_refusal_or_delay(outcomes);
  EXPECT_GT(outcomes.back().first_hedges, 0.35 * outcomes.back().lookups);
}

TEST(FairQuota, admits_the_wide_lookups_of_an_occasional_reader_beside_bulk_readers) {
  const QuotaPhase flood = add_bulk_readers({.duration = 3s}, 10, {.connection_count = 50});
  QuotaPhase audit = flood;
  audit.duration = 10s;
  audit.user = kPortalUser;
  audit.wide_lookup_rate = 0.7;
  audit.wide_read_count = 120;
  const auto outcomes = simulate_quota(40, {flood, audit});
  expect_no_refusal_or_delay(outcomes);
  EXPECT_GT(outcomes.back().lookups, 30);
}

TEST(FairQuota, gives_the_limit_to_a_user_that_runs_alone_and_releases_it) {
  for (const double statement_rate : {0, 54000}) {
    const QuotaPhase overload{.duration = 3s,
                              .lookup_rate = 1.5 * kSimulatedLimit,
                              .user = kPortalUser,
                              .statement_rate = statement_rate};
    QuotaPhase normal = overload;
    normal.lookup_rate = 2900;
    normal.duration = 4s;
    const auto outcomes =
        simulate_quota(40, {{.duration = 1s}, overload, overload, normal, normal, normal});
    EXPECT_GT(outcomes[2].lookups, 0.9 * kSimulatedLimit);
    EXPECT_EQ(outcomes[2].throttled, 0);
    expect_no_refusal_or_delay(std::span(outcomes).last(1));
  }
}

TEST(FairQuota, prefers_large_fills_to_a_user_whose_pool_is_empty) {
  const QuotaPhase phase{.duration = 3s,
                         .lookup_rate = 6000,
                         .paced_replica_counts = {0, 4, 40},
                         .has_changes = true,
                         .user = kPortalUser};
  const QuotaOutcome outcome = simulate_quota(40, {phase, phase, phase}).back();
  EXPECT_GT(outcome.paced[kPacedFill], 0.45 * kSimulatedLimit);
  EXPECT_GT(outcome.lookups, 0.1 * kSimulatedLimit);
  EXPECT_EQ(outcome.primary_refusals, 0);
}

TEST(FairQuota, keeps_bulk_readers_limited_through_the_loss_of_a_zone_and_the_primary) {
  const QuotaPhase flood = add_bulk_readers(make_portal_phase(), 2);
  QuotaPhase degraded = flood;
  degraded.lookup_rate = 2500;
  degraded.busy_share = 2.0 / 3;
  QuotaPhase takeover = degraded;
  takeover.has_primary = false;
  takeover.duration = 4s;
  const auto outcomes = simulate_quota(40, {flood, flood, takeover, degraded, degraded});
  expect_no_refusal_or_delay(outcomes);
  for (const QuotaOutcome& outcome : std::span(outcomes).subspan(1)) {
    EXPECT_EQ(outcome.throttled, 0);
    EXPECT_GT(sum_rates(outcome.bulk_reads), 0.045 * kSimulatedLimit);
  }
}

TEST(FairQuota, treats_a_user_with_a_higher_priority_as_ordinary) {
  const auto get_rates = [](double priority_weight) {
    const UserDemand first{UserId{1}, 3000, 3000, 3000, true, priority_weight};
    const UserDemand second{UserId{2}, 3000, 3000, 3000, true};
    const std::array demands{StoreDemand{.lookups = 6000, .users = {first, second}}, StoreDemand()};
    return QuotaDivider(1000).divide_limit(demands, {}, TimePoint(1h)).front().user_rates;
  };
  EXPECT_DOUBLE_EQ(get_rates(1)[0].rate, get_rates(1)[1].rate);
  EXPECT_NEAR(get_rates(2)[0].rate, 2 * get_rates(2)[1].rate, 1);
  EXPECT_NEAR(get_rates(8)[1].rate, 50, 1);
}

TEST(FairQuota, gives_uploads_an_idle_store_and_their_floor_in_an_overload) {
  QuotaPhase phase{.duration = 3s, .upload_count = 640};
  const QuotaOutcome alone = simulate_quota(40, {phase, phase}).back();
  EXPECT_GT(alone.uploads, 0.9 * kSimulatedLimit);
  EXPECT_EQ(alone.throttled, 0);
  phase.lookup_rate = 1.2 * kSimulatedLimit;
  for (const UserId user : {UserId(), kPortalUser}) {
    phase.user = user;
    const QuotaOutcome outcome = simulate_quota(40, {phase, phase, phase}).back();
    EXPECT_NEAR(outcome.uploads, kMinUploadShare * kSimulatedLimit, 30);
    EXPECT_EQ(outcome.throttled, 0);
  }
}

TEST(FairQuota, keeps_both_sides_of_a_network_partition_below_the_limit) {
  struct Partition {
    std::size_t cut_replica_count;
    double lookup_rate;
    double cut_lookup_rate;
  };
  // The zone that is alone lacks most of the pool. In the second case it has the primary.
  for (const Partition& partition : {Partition{13, 1400, 2500}, {27, 2500, 1400}, {39, 40, 1560}}) {
    QuotaPhase phase = make_portal_phase(partition.lookup_rate);
    phase.duration = 4s;
    phase.cut_replica_count = partition.cut_replica_count;
    phase.cut_lookup_rate = partition.cut_lookup_rate;
    const QuotaPhase healthy = make_portal_phase();
    const auto outcomes = simulate_quota(40, {healthy, phase, phase, phase, healthy, healthy});
    for (const QuotaOutcome& outcome : std::span(outcomes).subspan(2, 2)) {
      EXPECT_EQ(outcome.throttled, 0);
      EXPECT_GT(outcome.cut_lookups, std::min(0.95 * partition.cut_lookup_rate, 800.0));
      if (partition.lookup_rate < partition.cut_lookup_rate) {
        EXPECT_EQ(outcome.refused_lookups, 0);
      }
    }
    EXPECT_EQ(outcomes.back().refused_lookups, 0);
  }
}

TEST(FairQuota, lowers_its_requests_to_the_real_limit_of_the_store_and_raises_them_again) {
  QuotaPhase healthy = make_portal_phase(1000);
  healthy.paced_replica_counts = {0, 3};
  QuotaPhase limited = healthy;
  limited.store_limit = kSimulatedLimit / 2;
  QuotaPhase steady = limited;
  QuotaPhase recovery = healthy;
  steady.duration = recovery.duration = 30s;
  const auto outcomes = simulate_quota(40, {healthy, limited, steady, recovery, healthy});
  // Each rise of the estimate ends in a few 503s.
  EXPECT_LT(outcomes[2].refused_lookups, 0.005 * outcomes[2].lookups);
  EXPECT_LT(outcomes[2].throttled, 0.02 * limited.store_limit);
  EXPECT_GT(outcomes[2].answered, 0.85 * limited.store_limit);
  EXPECT_GT(outcomes[4].answered, 0.9 * kSimulatedLimit);
}

TEST(FairQuota, keeps_its_hedges_if_the_store_throttles_at_any_rate) {
  QuotaPhase phase = make_portal_phase();
  phase.random_throttled_share = 0.05;
  const auto outcomes = simulate_quota(40, {make_portal_phase(), phase, phase, phase});
  expect_no_refusal_or_delay(outcomes);
  EXPECT_GT(outcomes.back().first_hedges, 0.85 * outcomes.back().lookups);
}

}  // namespace
}  // namespace fenceline
