#include "server/handshake_pool.h"

#include <gmock/gmock.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>
#include <latch>

namespace fenceline {
namespace {

TEST(HandshakePool, drops_evicted_and_closed_handshakes_while_its_thread_is_busy) {
  EventLoop loop("test");
  HandshakePool pool(1, 3);
  const auto start_step = [&](bool is_connected, std::function<void()> compute) {
    return asio::co_spawn(
        loop.get_executor(),
        pool.run_step(
            HandshakePhase::kBeforeSignature, [=] { return is_connected; }, std::move(compute)),
        asio::use_future);
  };
  std::latch has_started(1);
  std::latch may_finish(1);
  auto running_step = start_step(true, [&] {
    has_started.count_down();
    may_finish.wait();
  });
  has_started.wait();
  std::vector<int> computed_steps;
  auto evicted_step = start_step(true, [&] { computed_steps.push_back(1); });
  auto older_step = start_step(true, [&] { computed_steps.push_back(2); });
  auto newer_step = start_step(true, [&] { computed_steps.push_back(3); });
  auto closed_step = start_step(false, [&] { computed_steps.push_back(4); });
  EXPECT_FALSE(evicted_step.get());
  EXPECT_FALSE(closed_step.get());
  may_finish.count_down();
  for (auto* step : {&running_step, &older_step, &newer_step}) EXPECT_TRUE(step->get());
  EXPECT_THAT(computed_steps, testing::ElementsAre(3, 2));
}

}  // namespace
}  // namespace fenceline
