#include "pool_simulator/failover_simulation.h"

#include <gmock/gmock.h>

namespace fenceline::pool_simulator {
namespace {

/// Returns the first violation of a few seeds.
std::optional<std::string> find_violation(Defect defect) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    if (auto violation = run_failover_simulation(seed, false, defect).violation) return violation;
  }
  return std::nullopt;
}

TEST(failover_simulation, repeats_a_seed_exactly) {
  EXPECT_EQ(run_failover_simulation(1, false).statistics,
            run_failover_simulation(1, false).statistics);
}

// In this seed a replica joins directly after a takeover, and the other owner of its range dies.
TEST(failover_simulation, hands_no_range_to_a_replica_that_readers_do_not_know_yet) {
  EXPECT_EQ(run_failover_simulation(612, false).violation, std::nullopt);
}

TEST(failover_simulation, detects_an_owner_that_serves_before_it_has_copied_its_range) {
  EXPECT_THAT(find_violation(Defect::kSkipsHandover),
              testing::Optional(testing::StartsWith("miss")));
}

TEST(failover_simulation, detects_a_late_request_that_is_not_hedged) {
  EXPECT_THAT(find_violation(Defect::kSkipsHedging),
              testing::Optional(testing::StartsWith("slow lookup")));
}

}  // namespace
}  // namespace fenceline::pool_simulator
