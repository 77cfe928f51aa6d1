#include "bench/availability_report.h"

#include <gmock/gmock.h>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

TEST(AvailabilityReport, counts_the_clients_of_a_failed_replica_beside_the_healthy_ones) {
  // 100 lookups/s on two replicas. In second 65 the first is silent, and duplicates get the
  // answers.
  std::vector<Sample> samples;
  for (int index = 0; index < 13'000; ++index) {
    Sample& sample = samples.emplace_back(TimePoint(index * 10ms), 1.0F);
    sample.first_replica = index % 2;
    if (index / 100 != 65 || sample.first_replica != 0) continue;
    sample.wait_ms = 10'000;
    sample.retry_count = 1;
    sample.resent_wait_ms = 52;
  }
  const Json report = summarize_availability(samples, std::array{1U}, {}, {}, TimePoint(130s));

  const Json& healthy = report["healthy_replicas"];
  EXPECT_EQ(healthy["lookups"], 6500);
  EXPECT_EQ(healthy["retried"], 0);
  EXPECT_EQ(healthy["worst_second_p99_ms"], 1);

  const Json& all = report["all_replicas"];
  EXPECT_EQ(all["lookups"], 13'000);
  EXPECT_EQ(all["retried"], 50);
  EXPECT_EQ(all["worst_second"], 65);
  EXPECT_EQ(all["worst_second_p99_ms"], 52);
  EXPECT_EQ(all["worst_10s_p99_ms"], 52);
  EXPECT_EQ(all["worst_minute_p99_ms"], 1);
  EXPECT_EQ(all["worst_minute_p999_ms"], 52);
  EXPECT_EQ(all["each_second"].size(), 130);
  EXPECT_EQ(all["each_10s"][5]["p99_ms"], 1);
  EXPECT_EQ(all["each_10s"][6]["p99_ms"], 52);
  EXPECT_EQ(all["each_minute"][2]["second"], 70);
  EXPECT_EQ(all["each_minute"][2]["count"], 6000);
}

TEST(AvailabilityReport, counts_a_lookup_that_the_overloaded_client_never_sent) {
  const Sample sample{TimePoint(2500ms), 30'000, QueryKind::kLatestLines, Outcome::kRefused};
  for (const Json& lookups :
       summarize_availability({&sample, 1}, std::array{1U}, {}, {}, TimePoint(5s))) {
    EXPECT_EQ(lookups["p99_ms_by_second"], (Json{0, 0, 30'000, 0, 0}));
    EXPECT_EQ(lookups["retried"], 1);
    EXPECT_EQ(lookups["unanswered"], 1);
  }
}

}  // namespace
}  // namespace fenceline::bench
