#include "bench/availability_report.h"

#include <algorithm>
#include <cmath>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

double compute_p99(std::span<const Sample> samples, TimePoint start_time, TimePoint end_time) {
  std::vector<float> waits_ms;
  for (const Sample& sample : select_arrivals(samples, start_time, end_time))
    waits_ms.push_back(sample.wait_ms);
  return summarize_waits(std::move(waits_ms))["p99_ms"];
}

Json summarize_lookups(std::span<const Sample> samples, TimePoint start_time,
                       TimePoint normal_end_time, TimePoint end_time) {
  const double normal_p99 = compute_p99(samples, start_time, normal_end_time);
  std::vector<double> series;
  double worst_p99 = 0;
  double worst_window_p99 = 0;
  std::size_t worst_second = 0;
  for (TimePoint time = start_time; time + 1s <= end_time; time += 1s) {
    series.push_back(compute_p99(samples, time, time + 1s));
    if (time + 1s <= normal_end_time) continue;
    if (series.back() > worst_p99) worst_second = series.size() - 1;
    worst_p99 = std::max(worst_p99, series.back());
    // The last windows overlap, so that each has 10 s.
    const TimePoint window_start = std::max(start_time, std::min(time, end_time - 10s));
    worst_window_p99 =
        std::max(worst_window_p99,
                 compute_p99(samples, window_start, std::min(window_start + 10s, end_time)));
  }
  const std::span<const Sample> later = select_arrivals(samples, normal_end_time, end_time);
  const auto has_retry = [](const Sample& sample) { return sample.retry_count > 0; };
  const auto has_answer = [](const Sample& sample) { return sample.outcome == Outcome::kAnswered; };
  return {{"lookups", later.size()},
          {"retried", std::ranges::count_if(later, has_retry)},
          {"unanswered", std::ranges::count_if(later, std::not_fn(has_answer))},
          {"normal_p99_ms", normal_p99},
          {"worst_second", worst_second},
          {"worst_second_p99_ms", worst_p99},
          {"worst_10s_p99_ms", worst_window_p99},
          {"worst_10s_ratio", normal_p99 > 0 ? worst_window_p99 / normal_p99 : 0},
          {"p99_ms_by_second", series}};
}

}  // namespace

Json summarize_availability(std::span<const Sample> samples, TimePoint start_time,
                            TimePoint normal_end_time, TimePoint end_time) {
  std::vector<Sample> healthy;
  std::vector<Sample> all;
  for (Sample sample : select_arrivals(samples, start_time, end_time)) {
    if (!sample.is_lookup()) continue;
    if (!sample.has_faulty_replica) healthy.push_back(sample);
    if (std::isfinite(sample.resent_wait_ms)) {
      sample.wait_ms = std::min(sample.wait_ms, sample.resent_wait_ms);
      sample.outcome = Outcome::kAnswered;
    }
    all.push_back(sample);
  }
  return {{"healthy_replicas", summarize_lookups(healthy, start_time, normal_end_time, end_time)},
          {"all_replicas", summarize_lookups(all, start_time, normal_end_time, end_time)}};
}

}  // namespace fenceline::bench
