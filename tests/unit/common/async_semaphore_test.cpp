#include "common/async_semaphore.h"

#include <gtest/gtest.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <optional>

namespace fenceline {
namespace {

struct Request {
  std::size_t size = 0;
  Interruption interruption;
  std::optional<Result<AsyncSemaphore::Permit>> permit;
};

Task<> acquire_permit(AsyncSemaphore& semaphore, Request& request) {
  request.permit.emplace(co_await semaphore.acquire_permit(request.size, request.interruption));
}

TEST(AsyncSemaphore, admits_in_order_and_skips_canceled_waiter) {
  AsyncSemaphore semaphore(10);
  asio::io_context context;
  std::array<Request, 4> requests{{{6}, {6}, {4}, {99}}};
  auto& [running, canceled, fitting, oversized] = requests;
  for (Request& request : requests)
    spawn_task(context.get_executor(), acquire_permit(semaphore, request));
  context.poll();
  EXPECT_TRUE(running.permit && !canceled.permit && !fitting.permit);

  canceled.interruption.is_canceled = true;
  while (!fitting.permit) context.run_one();
  EXPECT_TRUE(canceled.permit && !*canceled.permit);

  running.permit.reset();
  context.poll();
  EXPECT_FALSE(oversized.permit);
  fitting.permit.reset();
  context.run();
  EXPECT_TRUE(oversized.permit && *oversized.permit);
}

}  // namespace
}  // namespace fenceline
