#include "common/eager_task.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"

namespace fenceline {
namespace {

EagerTask count_after(EagerTask first, int& call_count) {
  return std::move(first).continue_with([&call_count] {
    ++call_count;
    return EagerTask();
  });
}

TEST(EagerTask, continues_at_once_after_a_success) {
  int call_count = 0;
  EXPECT_FALSE(count_after(Status(), call_count).is_pending());
  EXPECT_EQ(call_count, 1);
}

TEST(EagerTask, continues_only_after_a_pending_task) {
  int call_count = 0;
  EagerTask task = count_after(make_ready_task(Status()), call_count);
  EXPECT_EQ(call_count, 0);
  EXPECT_TRUE(run_to_completion(std::move(task).take_task()));
  EXPECT_EQ(call_count, 1);
}

TEST(EagerTask, returns_an_error_without_continuing) {
  int call_count = 0;
  EagerTask task = count_after(make_error(ErrorCode::kTimeout, "timeout"), call_count);
  EXPECT_EQ(run_to_completion(std::move(task).take_task()).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(call_count, 0);
}

}  // namespace
}  // namespace fenceline
