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

struct HistogramCounts {
  void add_sample(Duration sample) {
    const auto bound = std::ranges::lower_bound(kLatencyBucketBounds, Seconds(sample).count());
    buckets[bound - kLatencyBucketBounds.begin()].fetch_add(1, std::memory_order_relaxed);
    total_ticks.fetch_add(sample.count(), std::memory_order_relaxed);
  }

  void move_samples(prometheus::Histogram& histogram) {
    std::vector<double> increments;
    increments.reserve(buckets.size());
    for (auto& count : buckets) increments.push_back(static_cast<double>(count.exchange(0)));
    histogram.ObserveMultiple(increments, Seconds(Duration(total_ticks.exchange(0))).count());
  }

  /// The last bucket has no upper bound.
  std::array<std::atomic<std::uint64_t>, kLatencyBucketBounds.size() + 1> buckets{};
  std::atomic<Duration::rep> total_ticks = 0;
};

struct alignas(64) ThreadCounts {
  HistogramCounts latencies;
  std::array<HistogramCounts, kWaitReasonNames.size()> waits;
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

void record_statement_latency(Duration latency, const ReadCosts& costs) {
  thread_local ThreadCounts& counts = register_thread();
  counts.latencies.add_sample(latency);
  for (std::size_t index = 0; index < costs.waits.size(); ++index) {
    if (costs.waits[index] > Duration()) counts.waits[index].add_sample(costs.waits[index]);
  }
}

void publish_statement_latencies() {
  auto& latencies = get_latency_histogram("fenceline_statement_seconds",
                                          "Time from a request's first message to ReadyForQuery");
  const std::scoped_lock lock(get_count_registry().mutex);
  std::list<ThreadCounts>& threads = get_count_registry().threads;
  for (ThreadCounts& counts : threads) counts.latencies.move_samples(latencies);
  for (std::size_t index = 0; index < kWaitReasonNames.size(); ++index) {
    auto& waits = get_latency_histogram("fenceline_statement_wait_seconds",
                                        "The part of a request's time that it waited, by reason",
                                        {{"reason", std::string(kWaitReasonNames[index])}});
    for (ThreadCounts& counts : threads) counts.waits[index].move_samples(waits);
  }
}

}  // namespace fenceline
