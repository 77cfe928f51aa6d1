#include "block_storage/rewrite_throttle.h"

#include "common/concurrency.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// Each throttle belongs to one transaction. With `max_size` 0, no rewrite gets a reservation.
class RewriteThrottleTest : public testing::Test {
 protected:
  /// Errors: kQueryCanceled, if the rewrite has to wait.
  static Status try_acquire_size(RewriteThrottle& throttle, std::size_t size) {
    const Interruption interruption{.is_canceled = true};
    return run_to_completion(throttle.acquire_size(size, &interruption));
  }

  Task<Status> start_second_rewrite() {
    CO_RETURN_IF_ERROR(co_await second_.acquire_size(large_size_, nullptr));
    EXPECT_TRUE(has_first_ended_);
    co_return Status();
  }

  Task<Status> end_first_rewrite() {
    co_await yield_executor();
    has_first_ended_ = true;
    first_.release_size(large_size_);
    co_return Status();
  }

  bool has_first_ended_ = false;
  const std::size_t large_size_ = get_memory_budget() / 2;
  RewriteThrottle first_{0};
  RewriteThrottle second_{0};
};

TEST_F(RewriteThrottleTest, queues_a_large_rewrite_behind_that_of_another_transaction) {
  ASSERT_TRUE(try_acquire_size(first_, large_size_));
  const auto start_task = [this](std::size_t index) {
    return index == 0 ? start_second_rewrite() : end_first_rewrite();
  };
  EXPECT_TRUE(run_to_completion(run_concurrently(2, 2, start_task)));
}

TEST_F(RewriteThrottleTest, removes_a_canceled_rewrite_from_the_queue) {
  ASSERT_TRUE(try_acquire_size(first_, large_size_));
  ASSERT_EQ(get_error_code(try_acquire_size(second_, large_size_)), ErrorCode::kQueryCanceled);
  first_.release_size(large_size_);
  EXPECT_TRUE(try_acquire_size(second_, large_size_));
}

TEST_F(RewriteThrottleTest, does_not_queue_a_small_rewrite) {
  ASSERT_TRUE(try_acquire_size(first_, large_size_));
  EXPECT_TRUE(try_acquire_size(second_, 1 << 20));
}

}  // namespace
}  // namespace fenceline
