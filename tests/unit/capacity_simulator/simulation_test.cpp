#include <gtest/gtest.h>

#include "capacity_simulator/changes.h"
#include "residency/range_handover.h"

namespace fenceline::capacity_simulator {
namespace {

using namespace std::chrono_literals;

/// The full size's ratios, with 1/400 of its data and 1/8 of its rates and replicas, so that its
/// hour takes 72 s.
Configuration make_reduced_configuration() {
  return {.data_bytes = 625e9,
          .table_count = 20,
          .packed_bytes_per_byte = 1,
          .totals_bytes_per_byte = 1,
          .query_rate = 2250,
          .scan_request_rate = 65,
          .request_limit = 440,
          .replica_count = 6,
          .disk_bytes = 200e9 / 6,
          .memory_bytes = 0,
          .plan_interval = 10s};
}

Statistics warm_up(Simulation& simulation) {
  simulation.complete_fill();
  simulation.run_for(30s);
  simulation.complete_fill();
  return simulation.run_for(10s);
}

TEST(CapacitySimulation, ends_the_refusals_of_a_cold_start_only_with_the_fill) {
  Configuration configuration = make_reduced_configuration();
  Simulation planned(configuration);
  EXPECT_GT(planned.run_for(90s).refused_count, 0);
  EXPECT_EQ(planned.run_for(10s).refused_count, 0);

  configuration.planner = {.resident_share = 0, .small_pool_metadata_share = 0};
  Simulation demand_filled(configuration);
  demand_filled.run_for(90s);
  EXPECT_GT(demand_filled.run_for(10s).refused_count, 1000);
}

TEST(CapacitySimulation, serves_a_new_month_without_refusals_only_if_it_was_staged) {
  for (const Duration staging_time : {Duration(60s), Duration(100ms)}) {
    Simulation simulation(make_reduced_configuration());
    warm_up(simulation);
    run_changes(simulation, plan_new_month(20), staging_time);
    EXPECT_EQ(simulation.run_for(10s).refused_count == 0, staging_time == 60s);
  }
}

TEST(CapacitySimulation, restores_the_popular_copies_of_a_lost_replica) {
  Configuration configuration = make_reduced_configuration();
  configuration.disk_bytes *= 1.25;
  configuration.planner.grace_period = 10s;
  Simulation simulation(configuration);
  warm_up(simulation);
  simulation.get_pool().lose_replica(1);
  EXPECT_LT(simulation.get_pool().measure_fill_state().popular_fraction, 0.9);
  EXPECT_EQ(simulation.run_for(90s).refused_count, 0);
  const FillState state = simulation.get_pool().measure_fill_state();
  EXPECT_EQ(state.popular_fraction, 1);
  EXPECT_GT(state.second_copy_bytes, configuration.data_bytes / 10);
}

TEST(CapacitySimulation, serves_totals_from_narrow_columns_in_a_small_pool) {
  Configuration configuration = make_reduced_configuration();
  configuration.disk_bytes /= 3;
  Simulation whole(configuration);
  EXPECT_GT(warm_up(whole).refused_count, 0);
  configuration.totals_bytes_per_byte = Configuration().totals_bytes_per_byte;
  Simulation narrow(configuration);
  EXPECT_EQ(warm_up(narrow).refused_count, 0);
}

TEST(CapacitySimulation, keeps_second_copies_beside_a_dashboard_or_unused_indexes) {
  for (const bool has_dashboard : {false, true}) {
    for (const bool ranks_by_reads : {false, true}) {
      SCOPED_TRACE(testing::Message()
                   << "has_dashboard=" << has_dashboard << " ranks_by_reads=" << ranks_by_reads);
      Configuration configuration = make_reduced_configuration();
      configuration.table_count = 1;
      configuration.ranks_by_reads = ranks_by_reads;
      Simulation simulation(configuration);
      warm_up(simulation);
      const double previous_bytes = simulation.get_pool().measure_fill_state().second_copy_bytes;
      ASSERT_GT(previous_bytes, 0);
      has_dashboard ? simulation.set_dashboard_rate(400) : simulation.add_unused_indexes(0.5);
      simulation.run_for(30s);
      EXPECT_EQ(simulation.get_pool().measure_fill_state().second_copy_bytes > 0.9 * previous_bytes,
                !ranks_by_reads);
    }
  }
}

void check_join(bool ranks_by_reads, int interval_count) {
  Configuration configuration = make_reduced_configuration();
  configuration.replica_count = 9;
  configuration.spare_replica_count = 3;
  configuration.ranks_by_reads = ranks_by_reads;
  Simulation simulation(configuration);
  const double normal_request_count = warm_up(simulation).get_requests_per_query();
  for (Replica& replica : simulation.get_pool().get_replicas()) replica.is_alive = true;
  for (int interval = 0; interval < interval_count; ++interval) {
    const Statistics statistics = simulation.run_for(10s);
    EXPECT_EQ(statistics.refused_count, 0);
    EXPECT_LT(statistics.get_requests_per_query(), 1.2 * normal_request_count);
  }
  EXPECT_GT(simulation.get_pool().get_replicas().back().scheduler.get_used_size(),
            configuration.disk_bytes / 3);
  EXPECT_EQ(count_moving_ranges(simulation.get_plan()), 0);
}

/// A move that ends after the others waits behind the fill of the larger plan, for up to 150 s. The
/// sampled reads decide whether there is one.
TEST(CapacitySimulation, moves_ranges_to_joining_replicas_without_further_misses) {
  check_join(/*ranks_by_reads=*/true, 15);
  check_join(/*ranks_by_reads=*/false, 24);
}

}  // namespace
}  // namespace fenceline::capacity_simulator
