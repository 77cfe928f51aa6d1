#include "bench/availability_report.h"

#include <algorithm>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// The waits of some lookups, by the second of their arrival.
class WaitSeries {
 public:
  WaitSeries(TimePoint start_time, TimePoint normal_end_time, TimePoint end_time)
      : start_time_(start_time),
        normal_end_time_(normal_end_time),
        first_second_((normal_end_time - start_time) / 1s),
        second_count_((end_time - start_time) / 1s) {}

  /// Call in the order of arrival.
  void add_lookup(TimePoint arrival_time, float wait_ms, bool is_retried, bool is_answered,
                  bool is_canceled) {
    second_offsets_.resize((arrival_time - start_time_) / 1s + 1, waits_ms_.size());
    waits_ms_.push_back(wait_ms);
    if (arrival_time < normal_end_time_) {
      ++normal_count_;
    } else {
      retried_count_ += is_retried;
      unanswered_count_ += !is_answered;
      canceled_count_ += is_canceled;
    }
  }

  Json summarize_series() const {
    const double normal_p99 = summarize_slice(0, normal_count_)["p99_ms"];
    const Json seconds = summarize_windows(1);
    std::vector<double> second_p99s;
    for (const Json& second : seconds) second_p99s.push_back(second["p99_ms"]);
    const auto worst_second =
        std::max_element(second_p99s.begin() + first_second_, second_p99s.end());
    const double worst_window_p99 = find_worst_percentiles(10).p99_ms;
    const Percentiles worst_minute = find_worst_percentiles(60);
    return {{"lookups", waits_ms_.size() - normal_count_},
            {"retried", retried_count_},
            {"unanswered", unanswered_count_},
            {"canceled", canceled_count_},
            {"normal_p99_ms", normal_p99},
            {"worst_second", worst_second - second_p99s.begin()},
            {"worst_second_p99_ms", worst_second == second_p99s.end() ? 0 : *worst_second},
            {"worst_10s_p99_ms", worst_window_p99},
            {"worst_10s_ratio", normal_p99 > 0 ? worst_window_p99 / normal_p99 : 0},
            {"worst_minute_p99_ms", worst_minute.p99_ms},
            {"worst_minute_p999_ms", worst_minute.p999_ms},
            {"p99_ms_by_second", second_p99s},
            {"each_second", seconds},
            {"each_10s", summarize_windows(10)},
            {"each_minute", summarize_windows(60)}};
  }

 private:
  struct Percentiles {
    double p99_ms = 0;
    double p999_ms = 0;
  };

  Json summarize_slice(std::size_t start_index, std::size_t end_index) const {
    return summarize_waits({waits_ms_.begin() + start_index, waits_ms_.begin() + end_index});
  }

  /// A window that would pass the end starts earlier, so that it has `length` seconds.
  Json summarize_window(std::size_t start_second, std::size_t length) const {
    const auto get_offset = [this](std::size_t second) {
      return second < second_offsets_.size() ? second_offsets_[second] : waits_ms_.size();
    };
    const std::size_t end_second = std::min(start_second + length, second_count_);
    start_second = end_second - std::min(length, end_second);
    Json window = {{"second", start_second}};
    window.update(summarize_slice(get_offset(start_second), get_offset(end_second)));
    return window;
  }

  Json summarize_windows(std::size_t length) const {
    Json windows = Json::array();
    for (std::size_t second = 0; second < second_count_; second += length)
      windows.push_back(summarize_window(second, length));
    return windows;
  }

  /// Considers the window of `length` seconds from each second after the normal time.
  Percentiles find_worst_percentiles(std::size_t length) const {
    Percentiles worst;
    for (std::size_t second = first_second_; second < second_count_; ++second) {
      const Json window = summarize_window(second, length);
      worst = {std::max<double>(worst.p99_ms, window["p99_ms"]),
               std::max<double>(worst.p999_ms, window["p999_ms"])};
      if (second + length >= second_count_) break;
    }
    return worst;
  }

  TimePoint start_time_;
  TimePoint normal_end_time_;
  /// The first that ends after `normal_end_time_`.
  std::size_t first_second_;
  /// Only whole seconds.
  std::size_t second_count_;
  std::vector<float> waits_ms_;
  /// By second: the index of its first wait.
  std::vector<std::size_t> second_offsets_;
  std::size_t normal_count_ = 0;
  std::size_t retried_count_ = 0;
  std::size_t unanswered_count_ = 0;
  std::size_t canceled_count_ = 0;
};

}  // namespace

Json summarize_availability(std::span<const Sample> samples,
                            std::span<const std::uint32_t> faulty_replicas, TimePoint start_time,
                            TimePoint normal_end_time, TimePoint end_time) {
  WaitSeries healthy(start_time, normal_end_time, end_time);
  WaitSeries all = healthy;
  for (const Sample& sample : select_arrivals(samples, start_time, end_time)) {
    if (!sample.is_lookup()) continue;
    if (!std::ranges::contains(faulty_replicas, sample.first_replica + 1U)) {
      healthy.add_lookup(sample.arrival_time, sample.wait_ms, sample.is_retried(),
                         sample.outcome == Outcome::kAnswered, sample.is_canceled);
    }
    all.add_lookup(sample.arrival_time, sample.get_first_answer_wait_ms(),
                   sample.is_retried() || sample.has_refused_duplicate, sample.is_answered(),
                   sample.is_canceled);
  }
  return {{"healthy_replicas", healthy.summarize_series()},
          {"all_replicas", all.summarize_series()}};
}

}  // namespace fenceline::bench
