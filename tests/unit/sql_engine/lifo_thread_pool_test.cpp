#include "sql/engine/lifo_thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <latch>

namespace fenceline {
namespace {

TEST(LifoThreadPool, runs_as_many_functions_at_once_as_its_concurrency) {
  std::latch all_started(4);
  std::latch may_end(1);
  std::atomic<int> running_count = 0;
  std::atomic<bool> has_overlap = false;
  std::latch all_ended(100);
  LifoThreadPool pool("test", 1, 0);
  for (int index = 0; index < 4; ++index) {
    asio::post(pool.get_executor(), [&] {
      all_started.count_down();
      may_end.wait();
    });
  }
  pool.set_concurrency(4);
  all_started.wait();
  while (pool.count_long_functions(Clock::now(), Duration::zero()) < 4) std::this_thread::yield();

  pool.set_concurrency(1);
  for (int index = 0; index < 100; ++index) {
    asio::post(pool.get_executor(), [&] {
      if (++running_count > 1) has_overlap = true;
      std::this_thread::sleep_for(std::chrono::microseconds(100));
      --running_count;
      all_ended.count_down();
    });
  }
  may_end.count_down();
  all_ended.wait();
  EXPECT_FALSE(has_overlap);
}

}  // namespace
}  // namespace fenceline
