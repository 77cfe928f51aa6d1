#include "bench/disturbance/disturbance_report.h"

#include <ranges>

#include "bench/availability_report.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// The time that a server may take to detect a fault.
constexpr Duration kDetectionTime = 2s;
constexpr float kTimelyWaitMilliseconds = 250;

class DisturbanceWindows {
 public:
  explicit DisturbanceWindows(const RunRecord& record)
      : faulty_replicas_(record.faulty_replicas),
        control_(*record.find_phase(kControlPhase)),
        disturbance_(*record.find_phase(kDisturbancePhase)),
        end_time_(record.find_phase(kRecoveryPhase)->end.time) {}

  /// Summarizes those of `samples` that `is_selected` accepts. They are sorted by arrival time.
  Json summarize_group(std::span<const Sample> samples, bool (*is_selected)(const Sample&)) const {
    const TimePoint start_time = disturbance_.start.time;
    std::vector<Sample> lookups;
    for (const Sample& sample : select_arrivals(samples, control_.start.time, end_time_)) {
      const bool is_in_index_build =
          sample.arrival_time >= control_.end.time && sample.arrival_time < start_time;
      if (sample.is_lookup() && !is_in_index_build && is_selected(sample))
        lookups.push_back(sample);
    }
    Json group = summarize_availability(lookups, faulty_replicas_, control_.start.time, start_time,
                                        end_time_);
    group["control"] = summarize_window(lookups, control_.start.time, control_.end.time);
    group["disturbance"] = summarize_window(lookups, start_time, disturbance_.end.time);
    group["after_detection"] =
        summarize_window(lookups, std::min(start_time + kDetectionTime, disturbance_.end.time),
                         disturbance_.end.time);
    return group;
  }

  double get_series_second(TimePoint time) const {
    return convert_to_seconds(time - control_.start.time);
  }

 private:
  static Json summarize_window(std::span<const Sample> lookups, TimePoint start_time,
                               TimePoint end_time) {
    std::vector<float> waits_ms;
    std::int64_t answer_count = 0;
    std::int64_t timely_answer_count = 0;
    std::int64_t retried_count = 0;
    for (const Sample& sample : select_arrivals(lookups, start_time, end_time)) {
      waits_ms.push_back(sample.get_first_answer_wait_ms());
      answer_count += sample.is_answered();
      timely_answer_count += sample.is_answered() && waits_ms.back() <= kTimelyWaitMilliseconds;
      retried_count += sample.is_retried() || sample.has_refused_duplicate;
    }
    const double seconds = convert_to_seconds(end_time - start_time);
    const auto compute_rate = [=](double count) { return seconds > 0 ? count / seconds : 0; };
    const std::int64_t unanswered_count = std::ssize(waits_ms) - answer_count;
    Json window = summarize_waits(std::move(waits_ms));
    window.update({{"retried", retried_count},
                   {"unanswered", unanswered_count},
                   {"answers_per_second", compute_rate(answer_count)},
                   {"timely_answers_per_second", compute_rate(timely_answer_count)}});
    return window;
  }

  std::span<const std::uint32_t> faulty_replicas_;
  const Phase& control_;
  const Phase& disturbance_;
  TimePoint end_time_;
};

Json describe_plan_size(const PlanSize& size) {
  return {{"partitions", size.partition_count}, {"second_copy_bytes", size.second_copy_bytes}};
}

}  // namespace

Json summarize_disturbance(const RunRecord& record) {
  const DisturbanceWindows windows(record);
  const DisturbanceRecord& disturbance = record.disturbance;
  const Phase& phase = *record.find_phase(kDisturbancePhase);
  const auto select_all = [](const Sample&) { return true; };
  Json summary = {
      {"names", disturbance.names},
      {"start_second", windows.get_series_second(phase.start.time)},
      {"end_second", windows.get_series_second(phase.end.time)},
      {"faulty_replicas", record.faulty_replicas},
      {"plan",
       {{"before", describe_plan_size(disturbance.initial_plan_size)},
        {"after", describe_plan_size(disturbance.final_plan_size)}}},
      {"portal", windows.summarize_group(record.samples, select_all)},
      {"resident", windows.summarize_group(
                       record.samples, [](const Sample& sample) { return sample.is_resident; })},
      {"misses", windows.summarize_group(record.samples,
                                         [](const Sample& sample) { return !sample.is_resident; })},
      {"other_users", Json::object()}};
  for (UserSamples user : disturbance.other_users) {
    std::ranges::sort(user.samples, {}, &Sample::arrival_time);
    summary["other_users"][user.name] = windows.summarize_group(user.samples, select_all);
  }
  if (disturbance.capacity) summary["capacity"] = *disturbance.capacity;
  if (disturbance.reload_count) summary["reloads"] = *disturbance.reload_count;
  return summary;
}

}  // namespace fenceline::bench
