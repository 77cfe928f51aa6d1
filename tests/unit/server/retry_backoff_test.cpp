#include "server/retry_backoff.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// Returns the delay of the last of `error_count` errors, each in a transaction block of its own.
Duration record_errors(RetryBackoff& backoff, int error_count, TimePoint time) {
  Duration delay{};
  for (int index = 0; index < error_count; ++index) {
    backoff.record_completion("BEGIN");
    delay = backoff.record_retryable_error(time + index * 1ms);
    backoff.record_completion("ROLLBACK");
  }
  return delay;
}

TEST(RetryBackoff, delays_only_consecutive_errors) {
  RetryBackoff backoff;
  const TimePoint start_time = TimePoint() + 1h;
  EXPECT_EQ(record_errors(backoff, 2, start_time), 0ms);
  const Duration delay = record_errors(backoff, 100, start_time);
  EXPECT_GE(delay, 48ms);
  EXPECT_LT(delay, 96ms);
  backoff.record_completion("SELECT 1");
  EXPECT_EQ(record_errors(backoff, 2, start_time + 100ms), 0ms);
  EXPECT_EQ(record_errors(backoff, 2, start_time + 1s), 0ms);
}

}  // namespace
}  // namespace fenceline
