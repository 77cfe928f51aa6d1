#include "bench/report.h"

#include <algorithm>
#include <ranges>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;
using Samples = std::span<const Sample>;

/// The p99 at which a load still counts as sustained.
constexpr double kSustainedP99Milliseconds = 100;
constexpr double kRefusalLimit = 0.0001;
constexpr Duration kFaultWindow = 10s;

/// `samples` is sorted by arrival time.
Samples select_arrivals(Samples samples, TimePoint start_time, TimePoint end_time) {
  return {std::ranges::lower_bound(samples, start_time, {}, &Sample::arrival_time),
          std::ranges::lower_bound(samples, end_time, {}, &Sample::arrival_time)};
}

template <typename Range, typename Projection>
Json summarize_range(Range&& range, Projection get_wait_ms) {
  return summarize_waits(
      std::ranges::to<std::vector<float>>(range | std::views::transform(get_wait_ms)));
}

Json summarize_lookups(Samples samples) {
  return summarize_range(samples | std::views::filter(&Sample::is_lookup), &Sample::wait_ms);
}

Json summarize_kind(Samples samples, QueryKind kind) {
  const auto has_kind = [=](const Sample& sample) { return sample.kind == kind; };
  return summarize_range(samples | std::views::filter(has_kind), &Sample::wait_ms);
}

Json count_outcomes(Samples samples) {
  std::uint64_t retry_count = 0;
  for (const Sample& sample : samples) retry_count += sample.retry_count;
  return {{"queries", samples.size()},
          {"retries", retry_count},
          {"refused", std::ranges::count(samples, Outcome::kRefused, &Sample::outcome)},
          {"failed", std::ranges::count(samples, Outcome::kFailed, &Sample::outcome)}};
}

double compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

Json summarize_phase(const RunRecord& record, const Phase& phase) {
  const Samples samples = select_arrivals(record.samples, phase.start.time, phase.end.time);
  const auto request_count = phase.end.store.request_count - phase.start.store.request_count;
  Json summary = {
      {"name", phase.name},
      {"start_seconds", convert_to_seconds(phase.start.time - record.phases.front().start.time)},
      {"seconds", convert_to_seconds(phase.end.time - phase.start.time)},
      {"rate", phase.rate}};
  summary.update(count_outcomes(samples));
  summary["store_requests"] = request_count;
  summary["store_requests_per_query"] =
      compute_ratio(request_count, samples.size() * record.client_count);
  summary["throttled"] = phase.end.store.throttled_count - phase.start.store.throttled_count;
  summary["lookups"] = summarize_lookups(samples);
  for (const auto kind_index : std::views::iota(0UZ, kMixKindCount)) {
    const auto kind = static_cast<QueryKind>(kind_index);
    summary["kinds"][get_kind_name(kind)] = summarize_kind(samples, kind);
  }
  return summary;
}

const Phase& find_phase(const RunRecord& record, std::string_view name) {
  return *std::ranges::find(record.phases, name, &Phase::name);
}

Json summarize_isolated_changes(const RunRecord& record, bool is_daily) {
  auto changes = record.isolated_changes | std::views::filter([=](const IsolatedChange& change) {
                   return change.is_daily == is_daily;
                 });
  Json summary = summarize_range(changes, [](const IsolatedChange& change) {
    return convert_to_milliseconds(change.duration);
  });
  summary["median_store_requests"] =
      summarize_range(changes, &IsolatedChange::store_request_count)["p50_ms"];
  return summary;
}

Json summarize_job(const RunRecord& record) {
  const Phase& job = find_phase(record, kJobPhase);
  const Phase& staging = find_phase(record, kStagingPhase);
  std::uint64_t retry_count = 0;
  Duration longest_gap{};
  TimePoint previous_time = job.start.time;
  for (const CommitRecord& commit : record.commits) {
    retry_count += commit.attempt_count - 1;
    longest_gap = std::max(longest_gap, commit.end_time - previous_time);
    previous_time = commit.end_time;
  }
  const auto get_wait_ms = [](const CommitRecord& commit) {
    return convert_to_milliseconds(commit.end_time - commit.start_time);
  };
  return {{"seconds", convert_to_seconds(job.end.time - job.start.time)},
          {"staging_seconds", convert_to_seconds(staging.end.time - staging.start.time)},
          {"transactions", summarize_range(record.commits, get_wait_ms)},
          {"retries", retry_count},
          {"resolved_by_query",
           std::ranges::count_if(record.commits, &CommitRecord::was_resolved_by_query)},
          {"longest_gap_seconds", convert_to_seconds(longest_gap)},
          {"replica_definition_requests",
           find_phase(record, kAfterJobPhase).end.store.replica_definition_request_count -
               job.start.store.replica_definition_request_count},
          {"visibility", summarize_kind(record.samples, QueryKind::kPosition)}};
}

Json build_latency_series(const RunRecord& record) {
  Json series = Json::array();
  const TimePoint end_time = record.phases.back().end.time;
  for (TimePoint time = record.phases.front().start.time; time < end_time; time += 1s) {
    const Samples samples = select_arrivals(record.samples, time, time + 1s);
    Json point = {{"second", series.size()}};
    point.update(count_outcomes(samples));
    point["lookups"] = summarize_lookups(samples);
    point["next_10s_p99_ms"] =
        summarize_lookups(select_arrivals(record.samples, time, time + kFaultWindow))["p99_ms"];
    series.push_back(std::move(point));
  }
  return series;
}

double find_highest_sustained_rate(const Json& phases) {
  double highest_rate = 0;
  for (const Json& phase : phases) {
    if ((phase["name"] == kSteadyPhase || phase["name"] == kRateStepPhase) &&
        phase["failed"] == 0 && phase["lookups"]["count"] > 0 &&
        phase["lookups"]["p99_ms"] <= kSustainedP99Milliseconds) {
      highest_rate = std::max(highest_rate, phase["rate"].get<double>());
    }
  }
  return highest_rate;
}

}  // namespace

Json build_report(RunRecord record) {
  std::ranges::sort(record.samples, {}, &Sample::arrival_time);
  Json phases = Json::array();
  for (const Phase& phase : record.phases) phases.push_back(summarize_phase(record, phase));
  Phase job_and_after = find_phase(record, kJobPhase);
  job_and_after.name = "job_and_after";
  job_and_after.end = find_phase(record, kAfterJobPhase).end;
  Json headline = summarize_phase(record, job_and_after);
  headline["p99_ratio_to_steady"] =
      compute_ratio(headline["lookups"]["p99_ms"],
                    summarize_phase(record, find_phase(record, kSteadyPhase))["lookups"]["p99_ms"]);

  Json answers = count_outcomes(record.samples);
  answers["wrong"] = record.violation_count;
  answers["passed"] = record.violation_count == 0 && answers["failed"] == 0 &&
                      compute_ratio(headline["refused"], headline["queries"]) < kRefusalLimit;
  answers["messages"] = record.messages;

  Json report = {{"answers", answers},
                 {"job_and_after", headline},
                 {"highest_sustained_rate", find_highest_sustained_rate(phases)}};
  if (record.has_job) {
    report["job"] = summarize_job(record);
    report["isolated_changes"] = {{"daily", summarize_isolated_changes(record, true)},
                                  {"monthly", summarize_isolated_changes(record, false)}};
  }
  if (const std::optional<TimePoint> time = record.fault_time) {
    report["fault"] = {
        {"start_seconds", convert_to_seconds(*time - record.phases.front().start.time)},
        {"lookups",
         summarize_lookups(select_arrivals(record.samples, *time, *time + kFaultWindow))}};
  }
  report["phases"] = std::move(phases);
  report["latency_series"] = build_latency_series(record);
  return report;
}

}  // namespace fenceline::bench
