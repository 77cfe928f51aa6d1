#include "common/concurrency.h"

#include <stdexcept>

#include "common/event.h"
#include "common/runtime.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

Task<Result<int>> return_after_delay(int value) {
  co_await sleep_for(std::chrono::milliseconds(10 - value));
  if (value == 7) co_return make_error(ErrorCode::kTimeout, "value={}", value);
  co_return value;
}

std::vector<Task<Result<int>>> make_tasks(int count) {
  std::vector<Task<Result<int>>> tasks;
  for (int value = 0; value < count; ++value) tasks.push_back(return_after_delay(value));
  return tasks;
}

TEST(Concurrency, await_all_keeps_order) {
  const EventLoop loop("test");
  EXPECT_EQ(expect_ok(block_on(loop.get_executor(), await_all(make_tasks(4), 3))),
            (std::vector{0, 1, 2, 3}));
}

TEST(Concurrency, await_all_returns_error) {
  const EventLoop loop("test", 4);
  EXPECT_EQ(get_error_code(block_on(loop.get_executor(), await_all(make_tasks(9), 4))),
            ErrorCode::kTimeout);
}

/// One task throws while a second one is suspended.
struct ThrowingGroup {
  Task<Status> run_task(std::size_t index) {
    if (++started_count == 2) both_started.set();
    co_await both_started.wait();
    if (index == throwing_index) {
      thrown.set();
      throw std::range_error("injected exception");
    }
    co_await thrown.wait();
    co_await yield_executor();
    ++completed_count;
    co_return Status();
  }

  /// Returns whether `run_concurrently` threw, and only after the second task had completed.
  Task<bool> check_rethrow() {
    try {
      std::ignore =
          co_await run_concurrently(4, 2, std::bind_front(&ThrowingGroup::run_task, this));
    } catch (const std::range_error&) {
      co_return completed_count == 1;
    }
    co_return false;
  }

  std::size_t throwing_index = 0;
  std::size_t started_count = 0;
  std::size_t completed_count = 0;
  Event both_started;
  Event thrown;
};

TEST(Concurrency, run_concurrently_rethrows_after_the_running_tasks_have_ended) {
  // One index runs in a spawned worker, and the other in the caller's coroutine.
  for (const std::size_t throwing_index : {0U, 1U}) {
    SCOPED_TRACE(throwing_index);
    ThrowingGroup group{.throwing_index = throwing_index};
    EXPECT_TRUE(run_to_completion(group.check_rethrow()));
    EXPECT_EQ(group.started_count, 2U);
  }
}

TEST(Concurrency, run_on_uses_other_executor) {
  Runtime runtime(1, 1);
  const auto get_thread_id = [] { return std::this_thread::get_id(); };
  const Executor io = runtime.get_io_executor();
  EXPECT_NE(block_on(io, run_on(runtime.get_compute_executor(), get_thread_id)),
            block_on(io, run_on(io, get_thread_id)));
}

TEST(AsyncValue, times_out_and_then_delivers_first_value) {
  const EventLoop loop("test");
  const AsyncValue<int> value;
  EXPECT_EQ(block_on(loop.get_executor(), value.wait_until(make_deadline(1ms))), std::nullopt);
  EXPECT_TRUE(value.set(1));
  EXPECT_FALSE(value.set(2));
  EXPECT_EQ(block_on(loop.get_executor(), value.wait()), 1);
}

TEST(AsyncValue, resumes_waiter_that_races_with_setter) {
  const EventLoop loop("test", 2);
  for (int round = 0; round < 2000; ++round) {
    const AsyncValue<int> value;
    const std::jthread setter([&] { value.set(round); });
    EXPECT_EQ(block_on(loop.get_executor(), value.wait_until(make_deadline(60s))), round);
  }
}

}  // namespace
}  // namespace fenceline
