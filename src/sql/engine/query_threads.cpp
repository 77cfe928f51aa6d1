#include "sql/engine/query_threads.h"

#include <algorithm>
#include <boost/asio/post.hpp>

namespace fenceline {
namespace {

constexpr int kNiceness = 10;
constexpr std::size_t kMinThreadCount = 8;
/// The scheduler weighs about nine of these threads like one I/O thread, so more would slow
/// lookups.
constexpr std::size_t kMaxAddedThreadCount = 64;
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(100);

}  // namespace

QueryThreads::QueryThreads(std::size_t core_count)
    : worker_count_(core_count - 1),
      worker_pool_("query-worker", worker_count_, kNiceness),
      pool_("query", std::max(core_count, kMinThreadCount), kNiceness),
      read_loop_("query-read", core_count, kNiceness),
      monitor_(
          [this](const std::stop_token& stop_token) { add_threads_while_blocked(stop_token); }) {}

void QueryThreads::add_threads_while_blocked(const std::stop_token& stop_token) {
  for (std::size_t added_count = 0;
       added_count < kMaxAddedThreadCount && !stop_token.stop_requested();) {
    const auto has_run = std::make_shared<std::atomic<bool>>(false);
    asio::post(get_executor(), [has_run] { *has_run = true; });
    std::this_thread::sleep_for(kMaxQueueDelay);
    if (*has_run) continue;
    pool_.add_thread();
    ++added_count;
  }
}

}  // namespace fenceline
