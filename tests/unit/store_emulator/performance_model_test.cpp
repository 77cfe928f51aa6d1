#include "store_emulator/performance_model.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fenceline::emulator {
namespace {

using namespace std::chrono_literals;

TEST(PerformanceModel, samples_documented_latency_percentiles) {
  const PerformanceModel model(*find_profile("s3"));
  for (const auto& [method, p50_ms, p99_ms] :
       {std::tuple(Method::kGet, 30.0, 100.0), std::tuple(Method::kPut, 100.0, 200.0)}) {
    std::vector<double> latencies_ms(200'000);
    for (double& latency : latencies_ms) latency = model.sample_latency({.method = method}) / 1.0ms;
    std::ranges::sort(latencies_ms);
    EXPECT_NEAR(latencies_ms[100'000], p50_ms, p50_ms / 20);
    EXPECT_NEAR(latencies_ms[198'000], p99_ms, p99_ms / 20);
  }
  EXPECT_EQ(model.get_transfer_time(85'000'000), 1s);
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
