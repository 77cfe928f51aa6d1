#include "common/time_slice.h"

#include <absl/time/time.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <stdexcept>

#include "common/concurrency.h"
#include "common/event.h"
#include "common/metrics.h"
#include "common/runtime.h"

namespace fenceline {
namespace {

class TimeSlice : public testing::Test {
 protected:
  template <typename T>
  T run_on_io_thread(Task<T> task) {
    return block_on(runtime_.get_io_executor(), std::move(task));
  }

  Runtime runtime_{1, 2};
};

Task<> yield_repeatedly(std::size_t& slice_count, std::size_t& running_count) {
  for (int index = 0; index < 10; ++index) {
    co_await yield_time_slice();
    ++slice_count;
  }
  --running_count;
}

/// Returns the most slices that ran while a task without slices waited for the thread.
Task<std::size_t> count_overtaking_slices(std::size_t task_count) {
  std::size_t slice_count = 0;
  std::size_t running_count = task_count;
  const Executor executor = co_await asio::this_coro::executor;
  for (std::size_t index = 0; index < task_count; ++index)
    spawn_task(executor, yield_repeatedly(slice_count, running_count));
  std::size_t max_count = 0;
  for (bool is_running = true; is_running; is_running = running_count > 0) {
    co_await yield_executor();
    max_count = std::max(max_count, std::exchange(slice_count, 0));
  }
  co_return max_count;
}

TEST_F(TimeSlice, runs_one_yielding_task_in_each_iteration) {
  EXPECT_EQ(run_on_io_thread(count_overtaking_slices(100)), 1);
}

Task<bool> exhaust_slice() {
  while (!is_time_slice_over()) continue;
  co_await yield_executor();
  co_return is_time_slice_over();
}

TEST_F(TimeSlice, starts_again_in_each_handler) { EXPECT_FALSE(run_on_io_thread(exhaust_slice())); }

Task<> record_wait(Event& event, Deadline deadline, char name, std::string& order, Event& next) {
  const bool is_set = co_await event.wait(deadline);
  EXPECT_TRUE(is_set || Clock::now() >= deadline);
  order += {name, is_set ? '+' : '-'};
  next.set();
}

Task<std::string> list_wait_outcomes() {
  const Executor executor = co_await asio::this_coro::executor;
  const TimePoint now = Clock::now();
  std::string order;
  std::array<Event, 4> events;
  auto& [unset, first_timeout, second_timeout, end] = events;
  spawn_task(executor, record_wait(second_timeout, now + std::chrono::hours(1), 'a', order, end));
  spawn_task(executor,
             record_wait(unset, now + std::chrono::milliseconds(20), 'b', order, second_timeout));
  spawn_task(executor, record_wait(unset, now, 'c', order, first_timeout));
  co_await end.wait();
  co_return order;
}

TEST_F(TimeSlice, ends_waits_in_the_order_of_their_deadlines) {
  EXPECT_EQ(run_on_io_thread(list_wait_outcomes()), "c-b-a+");
}

Task<> consume_cpu_time(double seconds) {
  const auto read_cpu_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return absl::ToDoubleSeconds(absl::DurationFromTimespec(time));
  };
  for (const double end = read_cpu_time() + seconds; read_cpu_time() < end;) continue;
  co_await yield_executor();
}

TEST_F(TimeSlice, reports_the_longest_handler) {
  run_on_io_thread(consume_cpu_time(0.05));
  EXPECT_GE(get_gauge("fenceline_io_longest_handler_seconds", "").Value(), 0.05);
}

Task<int> sum_on(Executor executor, int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await run_on(executor, [] { return 1; });
  co_return sum;
}

TEST_F(TimeSlice, resumes_task_after_each_call_on_a_thread_of_low_priority) {
  EXPECT_EQ(run_on_io_thread(sum_on(runtime_.get_compute_executor(), 200)), 200);
}

TEST_F(TimeSlice, passes_exception_of_another_thread_to_the_task) {
  const auto fail = []() -> int { throw std::length_error("too long"); };
  EXPECT_THROW(run_on_io_thread(run_on(runtime_.get_compute_executor(), fail)), std::length_error);
}

}  // namespace
}  // namespace fenceline
