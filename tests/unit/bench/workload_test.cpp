#include <gmock/gmock.h>

#include <map>
#include <set>

#include "bench/job_plan.h"
#include "bench/options.h"
#include "bench/replica_counters.h"
#include "bench/samples.h"
#include "bench/traffic.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

TEST(JobPlanner, plans_equal_numbers_of_valid_adds_exchanges_and_drops) {
  const Dataset dataset({});
  DatabaseState state(dataset);
  for (const std::uint64_t seed : {1, 2, 3}) {
    JobPlanner planner(dataset, state, seed);
    std::map<std::string, int> counts;
    for (const ChangeSequence& sequence : planner.plan_job(600)) {
      EXPECT_NE(sequence.back().content.generation, kAbsent);
      for (const auto& [content, previous_generation] : sequence) {
        ASSERT_EQ(state.get_generation(content.table, content.partition), previous_generation);
        ASSERT_NE(content.generation, previous_generation);
        const bool is_add = previous_generation == kAbsent;
        ++counts[is_add ? "add" : content.generation == kAbsent ? "drop" : "exchange"];
        counts["daily"] += content.table == dataset.get_daily_table();
        counts["recreate"] += is_add && content.partition < state.get_end_partition(content.table);
        state.set_generation(content);
      }
    }
    EXPECT_THAT(state.find_differences(planner.get_final_state()), testing::IsEmpty());
    EXPECT_THAT((std::array{counts["add"], counts["drop"], counts["exchange"]}),
                testing::Each(200));
    EXPECT_GT(counts["daily"], 0);
    EXPECT_GT(counts["recreate"], 0);
  }
}

TEST(JobPlanner, plans_two_of_each_change_on_the_table_of_large_partitions) {
  const BenchmarkOptions options = make_profile_options("large-partitions");
  const Dataset dataset(options.dataset);
  JobPlanner planner(dataset, DatabaseState(dataset), 1);
  for (int job = 0; job < 20; ++job) {
    const std::uint32_t newest_month = planner.get_final_state().get_end_partition(0) - 1;
    std::map<std::string, int> counts;
    for (const ChangeSequence& sequence : planner.plan_job(options.change_count)) {
      for (const auto& [content, previous_generation] : sequence) {
        ASSERT_EQ(content.table, 0);
        const char* exchange = content.partition == newest_month ? "newest" : "exchange";
        ++counts[previous_generation == kAbsent  ? "add"
                 : content.generation == kAbsent ? "drop"
                                                 : exchange];
      }
    }
    EXPECT_EQ(counts, (decltype(counts){{"add", 2}, {"drop", 2}, {"exchange", 1}, {"newest", 1}}));
  }
}

TEST(Traffic, moves_to_an_added_month_and_never_back) {
  const Dataset dataset({.table_count = 1});
  Traffic traffic(dataset, DatabaseState(dataset), {.mix = {0, 0, 1, 0, 0}});
  std::mt19937_64 random(1);
  EXPECT_EQ(traffic.draw_query(random, 0s, 0).end_partition, 24);
  traffic.announce_partition({0, 24, 1});
  EXPECT_EQ(traffic.draw_query(random, 0s, 0).end_partition, 25);
  traffic.announce_partition({0, 22, 2});
  EXPECT_EQ(traffic.draw_query(random, 0s, 0).end_partition, 25);
}

TEST(Traffic, gives_unique_reports_distinct_parameters) {
  const Dataset dataset({.table_count = 1});
  const Traffic traffic(dataset, DatabaseState(dataset),
                        {.mix = {0, 0, 0, 0, 1}, .has_unique_reports = true});
  std::mt19937_64 random(1);
  std::set<std::vector<std::string>> parameters;
  for (int index = 0; index < 2000; ++index) {
    parameters.insert(format_parameters(dataset, traffic.draw_query(random, 0s, 0)));
  }
  EXPECT_EQ(parameters.size(), 2000);
}

TEST(Traffic, draws_the_mix_and_the_skew) {
  const Dataset dataset({});
  const DatabaseState state(dataset);
  const Traffic traffic(dataset, state, {.daily_fraction = 0});
  std::mt19937_64 random(1);
  constexpr int kQueryCount = 200'000;
  std::map<QueryKind, double> kinds;
  std::map<std::uint32_t, double> tables;
  std::map<std::uint32_t, double> partitions;
  double min_lsn_count = 0;
  for (int index = 0; index < kQueryCount; ++index) {
    const Query query = traffic.draw_query(random, 0s, 7);
    ASSERT_LT(query.account, dataset.get_account_count(query.table));
    ++kinds[query.kind];
    min_lsn_count += query.min_lsn == 7;
    if (query.kind != QueryKind::kAccountLines) continue;
    ++tables[query.table];
    ++partitions[query.first_partition];
  }
  EXPECT_NEAR(kinds[QueryKind::kAccountLines] / kQueryCount, 0.6, 0.01);
  EXPECT_NEAR(kinds[QueryKind::kReport] / kQueryCount, 0.001, 0.0005);
  EXPECT_NEAR(min_lsn_count / kQueryCount, 0.1, 0.01);
  EXPECT_NEAR(tables[0] / tables[1], 2, 0.1);
  EXPECT_NEAR(partitions[23] / partitions[22], 4, 0.2);
}

TEST(Traffic, shifts_the_popular_accounts_after_each_period) {
  const Dataset dataset({});
  const DatabaseState state(dataset);
  const Traffic traffic(dataset, state, {.mix = {0, 1, 0, 0, 0}, .popularity_period_seconds = 10});
  const auto draw_account = [&](Duration elapsed) {
    std::mt19937_64 random(1);
    return traffic.draw_query(random, elapsed, 0).account;
  };
  EXPECT_EQ(draw_account(0s), draw_account(9s));
  EXPECT_NE(draw_account(0s), draw_account(10s));
}

TEST(Dataset, makes_random_invoice_numbers_distinct_and_unordered) {
  const Dataset dataset({.has_random_invoice_numbers = true});
  std::vector<std::uint64_t> numbers;
  for (std::uint32_t partition = 0; partition < 24; ++partition) {
    for (std::uint32_t account = 0; account < dataset.get_account_count(0); ++account) {
      numbers.push_back(dataset.get_invoice_id(0, partition, account, 0));
    }
  }
  EXPECT_FALSE(std::ranges::is_sorted(numbers));
  EXPECT_EQ(std::set(numbers.begin(), numbers.end()).size(), numbers.size());
}

TEST(Dataset, shuffles_invoice_numbers_within_each_month) {
  const Dataset ordered({});
  const Dataset shuffled({.has_shuffled_invoice_numbers = true});
  for (const std::uint32_t table : {0U, 89U, ordered.get_daily_table()}) {
    std::vector<std::uint64_t> expected_numbers;
    std::vector<std::uint64_t> numbers;
    for (std::uint32_t account = 0; account < ordered.get_account_count(table); ++account) {
      expected_numbers.push_back(ordered.get_invoice_id(table, 3, account, 1));
      numbers.push_back(shuffled.get_invoice_id(table, 3, account, 1));
    }
    EXPECT_TRUE(std::ranges::is_permutation(numbers, expected_numbers));
    if (table != 0) continue;
    // The first 100 accounts' numbers are spread over the month's range.
    const auto [lowest, highest] = std::ranges::minmax(std::span(numbers).first(100));
    EXPECT_GT(highest - lowest, (expected_numbers.back() - expected_numbers.front()) * 9 / 10);
  }
}

TEST(CounterTotal, adds_up_one_counter_across_restarts) {
  CounterTotal total("reads_total");
  total.record_metrics("# TYPE reads_total counter\nreads_total 1e+06\nreads_total_bytes 5\n");
  total.record_metrics("reads_total 1000002\n");
  EXPECT_EQ(total.get_total(), 1'000'002);
  total.record_metrics("reads_total 3\n");
  EXPECT_EQ(total.get_total(), 1'000'005);
}

TEST(Samples, computes_nearest_rank_percentiles) {
  std::vector<float> waits_ms;
  for (int wait_ms = 200; wait_ms > 0; --wait_ms) waits_ms.push_back(wait_ms);
  EXPECT_EQ(
      summarize_waits(waits_ms),
      (Json{{"count", 200}, {"p50_ms", 100}, {"p99_ms", 198}, {"p999_ms", 200}, {"max_ms", 200}}));
}

}  // namespace
}  // namespace fenceline::bench
