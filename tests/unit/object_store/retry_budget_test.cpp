#include "object_store/retry_budget.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

TEST(RetryBudget, admits_a_burst_and_then_a_fifth_of_the_requests) {
  RetryBudget budget;
  for (int index = 0; index < 10'000; ++index) budget.record_request();
  int retry_count = 0;
  while (budget.admit_retry()) ++retry_count;
  EXPECT_EQ(retry_count, RetryBudget::kBurstSize);
  retry_count = 0;
  for (int index = 0; index < 1000; ++index) {
    budget.record_request();
    if (budget.admit_retry()) ++retry_count;
  }
  EXPECT_EQ(retry_count, 200);
}

}  // namespace
}  // namespace fenceline
