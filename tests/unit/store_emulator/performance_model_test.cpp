#include "store_emulator/performance_model.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fenceline::emulator {
namespace {

using namespace std::chrono_literals;

TEST(PerformanceModel, samples_documented_latency_percentiles) {
  PerformanceModel model(*find_profile("s3"));
  for (const auto& [method, p50_ms, p99_ms] :
       {std::tuple(Method::kGet, 30.0, 100.0), std::tuple(Method::kPut, 100.0, 200.0)}) {
    std::vector<double> latencies_ms(200'000);
    for (double& latency : latencies_ms)
      latency = model.sample_latency({.method = method}, Clock::now()) / 1.0ms;
    std::ranges::sort(latencies_ms);
    EXPECT_NEAR(latencies_ms[100'000], p50_ms, p50_ms / 20);
    EXPECT_NEAR(latencies_ms[198'000], p99_ms, p99_ms / 20);
  }
  EXPECT_EQ(model.get_transfer_time(85'000'000), 1s);
}

TEST(PerformanceModel, delays_the_reads_of_cold_objects) {
  PerformanceModel model(*find_profile("s3-cold"));
  TimePoint now = Clock::now();
  const auto sample_get_ms = [&] { return model.sample_latency({.key = "block"}, now) / 1.0ms; };
  std::vector<double> cold_ms;
  std::vector<double> warm_ms;
  for (int index = 0; index < 50'000; ++index) {
    cold_ms.push_back(sample_get_ms());
    ASSERT_GT(sample_get_ms(), cold_ms.back() / 2) << "a concurrent GET shares half of the delay";
    now += 9min;
    warm_ms.push_back(sample_get_ms());
    now += 11min;
  }
  std::ranges::sort(cold_ms);
  std::ranges::sort(warm_ms);
  EXPECT_NEAR(cold_ms[25'000], 90, 4);
  EXPECT_NEAR(cold_ms[49'500], 200, 10);
  EXPECT_NEAR(warm_ms[25'000], 30, 2);
}

TEST(PerformanceModel, admits_one_second_of_requests_and_then_throttles) {
  PerformanceModel model(*find_profile("s3"));
  const TimePoint start_time = Clock::now();
  int admitted_count = 0;
  while (model.admit_request()) ++admitted_count;
  EXPECT_GE(admitted_count, 3500);
  EXPECT_LE(admitted_count, 3501 + 3500 * ((Clock::now() - start_time) / 1.0s));
  model.set_profile(*find_profile("fast"));
  EXPECT_TRUE(model.admit_request());
}

}  // namespace
}  // namespace fenceline::emulator
