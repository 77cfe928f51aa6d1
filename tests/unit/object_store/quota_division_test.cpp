#include "object_store/quota_division.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "object_store/admission_control.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr double kRequestLimit = 3500;
constexpr double kReadLimit = 2975;

struct Workload {
  std::size_t replica_count = 40;
  /// Misses per second, with Poisson arrivals. Each asks for a hedge.
  double lookup_rate = 0;
  /// Replaces `lookup_rate` during the first second.
  double initial_lookup_rate = lookup_rate;
  /// The replicas whose fill, or whose scan, asks for 1,000 requests/s each.
  std::size_t filling_count = 0;
  std::size_t scanning_count = 0;
  /// Whether a refused lookup is repeated every 100 ms, for up to 2 s.
  bool has_retries = false;
  std::uint64_t fill_size = 4 << 20;
  bool has_second_hedges = false;
};

/// Requests per second.
struct Outcome {
  double lookups = 0;
  double delayed_lookups = 0;
  double refused_lookups = 0;
  SecondaryRates admitted;
};

/// Runs the replicas and an idle primary. A quota takes effect 100 ms after the demand was
/// measured. Counts the last 10 of 20 s.
Outcome simulate_workload(const Workload& workload) {
  struct Lookup {
    std::size_t server_index;
    std::size_t hash;
    int attempt_count = 0;
  };
  std::deque<AdmissionController> servers;
  while (servers.size() <= workload.replica_count) servers.emplace_back(15);
  std::vector<StoreUsage> usages(servers.size());
  std::mt19937_64 random;
  std::vector<std::vector<Lookup>> retries(100);
  Outcome outcome;
  constexpr double kIncrement = 0.1;
  for (std::size_t step = 0; step < 20'000; ++step) {
    const TimePoint now = TimePoint() + 1h + std::chrono::milliseconds(step);
    if (step == 10'000) outcome = {};
    if (step % 100 == 0) {
      const std::vector<StoreQuota> quotas = divide_request_limit(kRequestLimit, usages);
      for (std::size_t index = 0; index < servers.size(); ++index) {
        servers[index].set_quota(quotas[index]);
        usages[index] = servers[index].measure_usage(now);
      }
    }
    for (std::size_t index = 0; index < workload.filling_count; ++index) {
      if (servers[index].admit_request(RequestClass::kFill, now, 0, workload.fill_size))
        outcome.admitted.fill += kIncrement;
    }
    for (std::size_t index = 0; index < workload.scanning_count; ++index) {
      if (servers[index].admit_request(RequestClass::kScan, now))
        outcome.admitted.scan += kIncrement;
    }
    std::vector<Lookup> lookups = std::exchange(retries[step % 100], {});
    const double rate = step < 1000 ? workload.initial_lookup_rate : workload.lookup_rate;
    for (int count = rate > 0 ? std::poisson_distribution<>(rate / 1000)(random) : 0; count > 0;
         --count)
      lookups.push_back({random() % workload.replica_count, random()});
    for (Lookup& lookup : lookups) {
      AdmissionController& server = servers[lookup.server_index];
      const Result<Duration> wait = server.admit_request(RequestClass::kLookup, now, lookup.hash);
      (wait ? outcome.lookups : outcome.refused_lookups) += kIncrement;
      if (wait && *wait > 0ms) outcome.delayed_lookups += kIncrement;
      const bool is_hedged = wait && server.admit_hedge(now);
      const bool is_hedged_twice =
          is_hedged && workload.has_second_hedges && server.admit_second_hedge(now);
      outcome.admitted.hedge += (int{is_hedged} + int{is_hedged_twice}) * kIncrement;
      if (!wait && workload.has_retries && ++lookup.attempt_count < 20)
        retries[step % 100].push_back(lookup);
    }
  }
  fmt::println("lookups={:.0f} delayed={:.1f} refused={:.1f} hedges={:.0f} fill={:.0f} scan={:.0f}",
               outcome.lookups, outcome.delayed_lookups, outcome.refused_lookups,
               outcome.admitted.hedge, outcome.admitted.fill, outcome.admitted.scan);
  EXPECT_LT(outcome.lookups + outcome.admitted.get_sum(),
            1.02 * (workload.has_second_hedges ? 0.95 * kRequestLimit : kReadLimit));
  return outcome;
}

TEST(QuotaDivision, hedges_nearly_every_miss_of_40_replicas_beside_fill_and_scans) {
  for (const auto& [filling_count, scanning_count] :
       {std::pair<std::size_t, std::size_t>{0, 0}, {40, 0}, {0, 1}, {0, 40}, {3, 3}, {40, 40}}) {
    const Outcome outcome = simulate_workload(
        {.lookup_rate = 1100, .filling_count = filling_count, .scanning_count = scanning_count});
    EXPECT_EQ(outcome.refused_lookups + outcome.delayed_lookups, 0);
    EXPECT_GT(outcome.admitted.hedge, 0.98 * outcome.lookups);
    EXPECT_GE(outcome.admitted.fill, filling_count > 0 ? 200 : 0);
    EXPECT_GE(outcome.admitted.scan, scanning_count > 0 ? 100 : 0);
  }
}

TEST(QuotaDivision, hedges_cause_no_refusal_near_the_read_limit) {
  for (const std::size_t replica_count : {40, 200}) {
    const Outcome outcome =
        simulate_workload({.replica_count = replica_count, .lookup_rate = 2700});
    EXPECT_EQ(outcome.refused_lookups, 0);
    EXPECT_LT(outcome.delayed_lookups, outcome.lookups / 1000);
  }
}

TEST(QuotaDivision, guarantees_most_reads_to_the_fill_in_a_cold_start) {
  const Outcome outcome =
      simulate_workload({.lookup_rate = 18'000, .filling_count = 40, .scanning_count = 4});
  EXPECT_GT(outcome.admitted.fill, 0.75 * kReadLimit);
  EXPECT_GT(outcome.lookups, 0.15 * kReadLimit);
}

TEST(QuotaDivision, small_fill_requests_yield_to_lookups_and_hedges) {
  Workload workload{.lookup_rate = 18'000, .filling_count = 40, .fill_size = 16 << 10};
  EXPECT_GT(simulate_workload(workload).lookups, 0.9 * kReadLimit);
  workload.initial_lookup_rate = workload.lookup_rate = 1250;
  const Outcome outcome = simulate_workload(workload);
  EXPECT_GT(outcome.admitted.hedge, 0.98 * outcome.lookups);
  EXPECT_GT(outcome.admitted.fill, 0.04 * kReadLimit);
}

TEST(QuotaDivision, large_fill_requests_precede_hedges_that_cover_few_reads) {
  const Outcome outcome =
      simulate_workload({.lookup_rate = 2160, .filling_count = 40, .scanning_count = 4});
  EXPECT_EQ(outcome.refused_lookups, 0);
  EXPECT_GT(outcome.admitted.fill, 380);
}

TEST(QuotaDivision, second_hedges_use_only_quota_that_nothing_else_needs) {
  for (const auto& [lookup_rate, min_hedge_factor] :
       {std::pair{600.0, 1.95}, {1100, 1.25}, {2700, 1}}) {
    Workload workload{.lookup_rate = lookup_rate, .filling_count = lookup_rate == 600 ? 0UZ : 3UZ};
    const Outcome single = simulate_workload(workload);
    workload.has_second_hedges = true;
    const Outcome outcome = simulate_workload(workload);
    EXPECT_EQ(outcome.refused_lookups, 0);
    EXPECT_GT(outcome.admitted.fill, 0.95 * single.admitted.fill - 1);
    EXPECT_GT(outcome.admitted.hedge,
              min_hedge_factor * single.admitted.hedge - 0.005 * lookup_rate);
  }
}

TEST(QuotaDivision, retries_do_not_prolong_the_guaranteed_share_of_the_fill) {
  const Outcome outcome = simulate_workload({.lookup_rate = 1500,
                                             .initial_lookup_rate = 18'000,
                                             .filling_count = 40,
                                             .has_retries = true});
  EXPECT_EQ(outcome.refused_lookups, 0);
}

TEST(QuotaDivision, limits_scans_only_while_another_class_needs_the_quota) {
  EXPECT_GT(simulate_workload({.scanning_count = 4}).admitted.scan, 0.95 * kReadLimit);
  const Outcome outcome = simulate_workload({.filling_count = 40, .scanning_count = 4});
  EXPECT_NEAR(outcome.admitted.scan, 0.15 * kRequestLimit, 20);
  EXPECT_GT(outcome.admitted.fill, 0.8 * kReadLimit);
}

}  // namespace
}  // namespace fenceline
