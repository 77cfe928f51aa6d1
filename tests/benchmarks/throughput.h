#pragma once

#include <absl/time/time.h>
#include <sys/resource.h>

#include <algorithm>
#include <future>

#include "common/concurrency.h"
#include "common/runtime.h"

namespace fenceline {

using StartOperation = std::function<Task<Status>(std::size_t index)>;

struct Workload {
  std::string name;
  std::size_t operation_count = 0;
  std::size_t thread_count = 1;
  std::size_t concurrency_per_thread = 1;
};

template <typename T>
Task<Status> discard_value(Task<Result<T>> task) {
  CO_RETURN_IF_ERROR(co_await std::move(task));
  co_return Status();
}

inline Task<Status> time_operation(Task<Status> operation, Duration& latency) {
  const TimePoint start_time = Clock::now();
  const Status status = co_await std::move(operation);
  latency = Clock::now() - start_time;
  co_return status;
}

struct ProcessUsage {
  double cpu_time_us = 0;
  double wakeup_count = 0;
};

inline ProcessUsage measure_process_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {absl::ToDoubleMicroseconds(absl::DurationFromTimeval(usage.ru_utime) +
                                     absl::DurationFromTimeval(usage.ru_stime)),
          static_cast<double>(usage.ru_nvcsw)};
}

/// Runs the operations in a closed loop, and prints their rate, their latency, and the process's
/// CPU time and thread wake-ups for each. Throws if one fails.
inline void measure_throughput(Runtime& runtime, const Workload& workload,
                               const StartOperation& start_operation) {
  const std::size_t count_per_thread = workload.operation_count / workload.thread_count;
  std::vector<Duration> latencies(count_per_thread * workload.thread_count);
  const auto run_thread = [&](std::size_t thread_index) {
    const auto start_timed = [&](std::size_t step) {
      const std::size_t index = thread_index * count_per_thread + step;
      return time_operation(start_operation(index), latencies[index]);
    };
    const Status status =
        block_on(runtime.get_io_executor(thread_index),
                 run_concurrently(count_per_thread, workload.concurrency_per_thread, start_timed));
    if (!status) throw std::runtime_error(status.error().message);
  };
  const ProcessUsage start_usage = measure_process_usage();
  const TimePoint start_time = Clock::now();
  std::vector<std::future<void>> threads;
  for (std::size_t index = 0; index < workload.thread_count; ++index) {
    threads.push_back(std::async(std::launch::async, run_thread, index));
  }
  for (auto& thread : threads) thread.get();
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;
  const ProcessUsage usage = measure_process_usage();
  std::ranges::sort(latencies);
  const auto get_percentile_us = [&](std::size_t percent) {
    return latencies[latencies.size() * percent / 100] / std::chrono::microseconds(1);
  };
  const auto count = static_cast<double>(latencies.size());
  fmt::println("{}: {:.0f}/s, p50={} us, p99={} us, cpu={:.1f} us, wakeups={:.2f}", workload.name,
               count / elapsed.count(), get_percentile_us(50), get_percentile_us(99),
               (usage.cpu_time_us - start_usage.cpu_time_us) / count,
               (usage.wakeup_count - start_usage.wakeup_count) / count);
}

}  // namespace fenceline
