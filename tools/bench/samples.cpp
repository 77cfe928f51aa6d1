#include "bench/samples.h"

#include <algorithm>
#include <cmath>

namespace fenceline::bench {

void SampleLog::add_sample(const Sample& sample) {
  const std::lock_guard lock(mutex_);
  samples_.push_back(sample);
}

void SampleLog::add_error(Outcome outcome, std::string message) {
  constexpr std::size_t kMaximumMessageCount = 5;
  const std::lock_guard lock(mutex_);
  std::vector<std::string>& messages = errors_[outcome];
  if (messages.size() < kMaximumMessageCount) messages.push_back(std::move(message));
}

std::size_t SampleLog::get_sample_count() const {
  const std::lock_guard lock(mutex_);
  return samples_.size();
}

std::vector<Sample> SampleLog::copy_samples(std::size_t first_index) const {
  const std::lock_guard lock(mutex_);
  return {samples_.begin() + static_cast<std::ptrdiff_t>(first_index), samples_.end()};
}

std::vector<std::string> SampleLog::get_errors(Outcome outcome) const {
  const std::lock_guard lock(mutex_);
  return errors_.contains(outcome) ? errors_.at(outcome) : std::vector<std::string>();
}

std::span<const Sample> select_arrivals(std::span<const Sample> samples, TimePoint start_time,
                                        TimePoint end_time) {
  return {std::ranges::lower_bound(samples, start_time, {}, &Sample::arrival_time),
          std::ranges::lower_bound(samples, end_time, {}, &Sample::arrival_time)};
}

Json summarize_waits(std::vector<float> waits_ms) {
  // The quantiles are requested in ascending order, so each search starts at the previous result.
  auto previous_wait = waits_ms.begin();
  const auto find_quantile = [&](std::size_t permille) {
    if (waits_ms.empty()) return 0.0;
    const auto wait = waits_ms.begin() + (waits_ms.size() * permille - 1) / 1000;
    std::nth_element(previous_wait, wait, waits_ms.end());
    previous_wait = wait;
    return std::round(*wait * 1000.0) / 1000;
  };
  return {{"count", waits_ms.size()},
          {"p50_ms", find_quantile(500)},
          {"p99_ms", find_quantile(990)},
          {"p999_ms", find_quantile(999)},
          {"max_ms", find_quantile(1000)}};
}

}  // namespace fenceline::bench
