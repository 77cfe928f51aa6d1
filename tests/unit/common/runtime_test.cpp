#include "common/runtime.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <boost/asio/steady_timer.hpp>

namespace fenceline {
namespace {

TEST(EventLoop, creates_its_first_timer_without_a_free_descriptor) {
  const EventLoop loop("test");
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &limit); };
  const rlimit exhausted{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  EXPECT_NO_THROW(asio::steady_timer{loop.get_executor()});
}

}  // namespace
}  // namespace fenceline
