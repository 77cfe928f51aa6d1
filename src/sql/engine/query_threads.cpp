#include "sql/engine/query_threads.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr int kNiceness = 10;
constexpr std::size_t kMinThreadCount = 8;
/// The scheduler weighs about nine of these threads like one I/O thread, so more would slow
/// lookups.
constexpr std::size_t kMaxAddedThreadCount = 64;
/// A function that has run for this long no longer counts against the concurrency.
constexpr Duration kMaxShortFunctionTime = std::chrono::milliseconds(100);
constexpr Duration kMaxShortCpuTime = std::chrono::milliseconds(5);
constexpr Duration kAdjustmentInterval = std::chrono::milliseconds(50);

}  // namespace

QueryThreads::QueryThreads(std::size_t core_count)
    : worker_count_(core_count - 1),
      worker_pool_("query-worker", worker_count_, kNiceness),
      base_concurrency_(std::max(core_count, kMinThreadCount)),
      pool_("query", base_concurrency_, kNiceness),
      read_loop_("query-read", core_count, kNiceness),
      partial_loop_("query-partial", core_count, kNiceness),
      monitor_([this](const std::stop_token& stop_token) { adjust_concurrency(stop_token); }) {}

void QueryThreads::adjust_concurrency(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kAdjustmentInterval);
    const std::size_t long_count =
        pool_.count_long_functions(Clock::now() - kMaxShortFunctionTime, kMaxShortCpuTime);
    pool_.set_concurrency(base_concurrency_ + std::min(long_count, kMaxAddedThreadCount));
  }
}

}  // namespace fenceline
