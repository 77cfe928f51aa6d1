#include "server/statement_latency.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <list>
#include <mutex>

#include "common/metrics.h"

namespace fenceline {
namespace {

using Seconds = std::chrono::duration<double>;

struct alignas(64) ThreadCounts {
  /// The last bucket has no upper bound.
  std::array<std::atomic<std::uint64_t>, kLatencyBucketBounds.size() + 1> buckets{};
  std::atomic<Duration::rep> total_ticks = 0;
};

struct CountRegistry {
  std::mutex mutex;
  std::list<ThreadCounts> threads;
};

CountRegistry& get_count_registry() {
  static auto& registry = *new CountRegistry();
  return registry;
}

ThreadCounts& register_thread() {
  const std::scoped_lock lock(get_count_registry().mutex);
  return get_count_registry().threads.emplace_back();
}

}  // namespace

void record_statement_latency(Duration latency) {
  thread_local ThreadCounts& counts = register_thread();
  const auto bound = std::ranges::lower_bound(kLatencyBucketBounds, Seconds(latency).count());
  counts.buckets[bound - kLatencyBucketBounds.begin()].fetch_add(1, std::memory_order_relaxed);
  counts.total_ticks.fetch_add(latency.count(), std::memory_order_relaxed);
}

void publish_statement_latencies() {
  static auto& histogram = get_latency_histogram(
      "fenceline_statement_seconds", "Time from a request's first message to ReadyForQuery");
  std::vector<double> increments(kLatencyBucketBounds.size() + 1);
  Duration total{};
  const std::scoped_lock lock(get_count_registry().mutex);
  for (ThreadCounts& counts : get_count_registry().threads) {
    for (std::size_t index = 0; index < increments.size(); ++index) {
      increments[index] += static_cast<double>(counts.buckets[index].exchange(0));
    }
    total += Duration(counts.total_ticks.exchange(0));
  }
  histogram.ObserveMultiple(increments, Seconds(total).count());
}

}  // namespace fenceline
