#include "bench/report.h"

#include <algorithm>
#include <ranges>

#include "bench/availability_report.h"
#include "bench/disturbance/disturbance_report.h"
#include "bench/run_outcome.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;
using Samples = std::span<const Sample>;

/// The p99 at which a load still counts as sustained.
constexpr double kSustainedP99Milliseconds = 100;
constexpr double kRefusalLimit = 0.0001;
constexpr Duration kFaultWindow = 10s;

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

std::vector<Phase> select_phases(const RunRecord& record, std::string_view name) {
  const auto has_name = [=](const Phase& phase) { return phase.name == name; };
  return std::ranges::to<std::vector>(record.phases | std::views::filter(has_name));
}

/// Returns one phase for each job, from its start to the end of the following after_job phase.
std::vector<Phase> list_job_windows(const RunRecord& record) {
  std::vector<Phase> windows = select_phases(record, kJobPhase);
  const std::vector<Phase> after_job_phases = select_phases(record, kAfterJobPhase);
  for (const auto& [window, after_job] : std::views::zip(windows, after_job_phases)) {
    window.name = "job_and_after";
    window.end = after_job.end;
  }
  return windows;
}

double compute_elapsed_seconds(const RunRecord& record, TimePoint time) {
  return convert_to_seconds(time - record.phases.front().start.time);
}

double sum_seconds(std::span<const Phase> phases) {
  Duration duration{};
  for (const Phase& phase : phases) duration += phase.end.time - phase.start.time;
  return convert_to_seconds(duration);
}

std::int64_t sum_increases(std::span<const Phase> phases, std::int64_t StoreCounters::* counter) {
  std::int64_t sum = 0;
  for (const Phase& phase : phases) sum += phase.end.store.*counter - phase.start.store.*counter;
  return sum;
}

/// Summarizes the union of `phases`, under the name, start and rate of the first.
Json summarize_phases(const RunRecord& record, std::span<const Phase> phases) {
  std::vector<Sample> samples;
  for (const Phase& phase : phases) {
    const Samples arrivals = select_arrivals(record.samples, phase.start.time, phase.end.time);
    samples.insert(samples.end(), arrivals.begin(), arrivals.end());
  }
  const Phase& first = phases.front();
  Json summary = {{"name", first.name},
                  {"start_seconds", compute_elapsed_seconds(record, first.start.time)},
                  {"seconds", sum_seconds(phases)},
                  {"rate", first.rate}};
  summary.update(count_outcomes(samples));
  const auto request_count = sum_increases(phases, &StoreCounters::request_count);
  const auto hedge_count = sum_increases(phases, &StoreCounters::hedge_request_count);
  const auto fill_count = sum_increases(phases, &StoreCounters::fill_request_count);
  const auto query_count = static_cast<double>(samples.size() * record.client_count);
  summary["store_requests"] = request_count;
  summary["store_requests_per_query"] = compute_ratio(request_count, query_count);
  summary["demand_requests_per_query"] =
      compute_ratio(request_count - hedge_count - fill_count, query_count);
  const auto answered_count = std::ranges::count(samples, Outcome::kAnswered, &Sample::outcome);
  summary["demand_reads_per_answer"] = compute_ratio(
      sum_increases(phases, &StoreCounters::read_request_count) - hedge_count - fill_count,
      answered_count * record.client_count);
  summary["hedge_requests_per_query"] = compute_ratio(hedge_count, query_count);
  summary["fill_requests_per_query"] = compute_ratio(fill_count, query_count);
  summary["throttled"] = sum_increases(phases, &StoreCounters::throttled_count);
  summary["lookups"] = summarize_lookups(samples);
  if (record.find_phase(kBasePhase) != nullptr && first.name != kWarmUpPhase) {
    for (const bool is_resident : {true, false}) {
      const auto is_selected = [=](const Sample& sample) {
        return sample.is_lookup() && sample.is_resident == is_resident;
      };
      summary[is_resident ? "resident_lookups" : "missed_lookups"] =
          summarize_range(samples | std::views::filter(is_selected), &Sample::wait_ms);
    }
  }
  double client_cpu_seconds = 0;
  for (const Phase& phase : phases)
    client_cpu_seconds += phase.end.client_cpu_seconds - phase.start.client_cpu_seconds;
  summary["client_cpu_us_per_query"] = compute_ratio(client_cpu_seconds * 1e6, samples.size());
  summary["client_start_delay"] = summarize_range(samples, &Sample::start_delay_ms);
  for (std::size_t index = 0; index <= std::to_underlying(QueryKind::kPeakAccountLines); ++index) {
    const auto kind = static_cast<QueryKind>(index);
    const Json waits = summarize_kind(samples, kind);
    if (index < kMixKindCount || waits["count"] > 0) summary["kinds"][get_kind_name(kind)] = waits;
  }
  return summary;
}

Json summarize_each_phase(const RunRecord& record, std::span<const Phase> phases) {
  Json summaries = Json::array();
  for (const Phase& phase : phases) summaries.push_back(summarize_phases(record, {&phase, 1}));
  return summaries;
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
  const std::vector<Phase> jobs = select_phases(record, kJobPhase);
  std::uint64_t retry_count = 0;
  Duration longest_gap{};
  TimePoint previous_time;
  for (const CommitRecord& commit : record.commits) {
    retry_count += commit.attempt_count - 1;
    for (const Phase& job : jobs) {
      if (job.start.time <= commit.start_time)
        previous_time = std::max(previous_time, job.start.time);
    }
    longest_gap = std::max(longest_gap, commit.end_time - previous_time);
    previous_time = commit.end_time;
  }
  const auto get_wait_ms = [](const CommitRecord& commit) {
    return convert_to_milliseconds(commit.end_time - commit.start_time);
  };
  return {
      {"seconds", sum_seconds(jobs)},
      {"staging_seconds", sum_seconds(select_phases(record, kStagingPhase))},
      {"transactions", summarize_range(record.commits, get_wait_ms)},
      {"retries", retry_count},
      {"resolved_by_query",
       std::ranges::count_if(record.commits, &CommitRecord::was_resolved_by_query)},
      {"longest_gap_seconds", convert_to_seconds(longest_gap)},
      {"replica_definition_requests",
       sum_increases(list_job_windows(record), &StoreCounters::replica_definition_request_count)},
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

bool has_few_refusals(const Json& outcomes) {
  return compute_ratio(outcomes["refused"], outcomes["queries"]) < kRefusalLimit;
}

bool is_unread_change(const Sample& sample) {
  return (sample.kind == QueryKind::kChangedPartition ||
          sample.kind == QueryKind::kCorrectedLines) &&
         sample.outcome != Outcome::kAnswered;
}

/// Counts the queries after the warm-up. Refusals in a disturbance's phases are among its figures.
Json count_undisturbed_outcomes(const RunRecord& record) {
  Json outcomes = count_outcomes(
      select_arrivals(record.samples, record.phases.front().end.time, TimePoint::max()));
  const Phase* recovery = record.find_phase(kRecoveryPhase);
  if (recovery == nullptr) return outcomes;
  const Phase* capacity = record.find_phase(kCapacityPhase);
  const Phase* first = capacity != nullptr ? capacity : record.find_phase(kControlPhase);
  const Json disturbed =
      count_outcomes(select_arrivals(record.samples, first->start.time, recovery->end.time));
  for (const auto& item : disturbed.items())
    outcomes[item.key()] =
        outcomes[item.key()].get<std::int64_t>() - item.value().get<std::int64_t>();
  return outcomes;
}

Json summarize_answers(const RunRecord& record) {
  Json answers = count_outcomes(record.samples);
  answers["wrong"] = record.violation_count;
  answers["passed"] = record.violation_count == 0 && answers["failed"] == 0 &&
                      record.errors.empty() &&
                      has_few_refusals(count_undisturbed_outcomes(record)) &&
                      std::ranges::none_of(record.samples, is_unread_change);
  answers["messages"] = record.messages;
  for (const std::string& error : record.errors) answers["messages"].push_back(error);
  return answers;
}

Json summarize_fault(const RunRecord& record) {
  const TimePoint time = *record.fault_time;
  Json fault = {
      {"start_seconds", compute_elapsed_seconds(record, time)},
      {"lookups", summarize_lookups(select_arrivals(record.samples, time, time + kFaultWindow))}};
  if (const std::optional<ZoneOutage>& outage = record.zone_outage) {
    fault.update(
        {{"kind", outage->kind},
         {"zone", outage->zone},
         {"replicas", outage->replica_numbers},
         {"outage_seconds", convert_to_seconds(outage->restart_time - time)},
         {"restart_seconds", convert_to_seconds(outage->ready_time - outage->restart_time)}});
  }
  return fault;
}

}  // namespace

Json build_report(RunRecord record) {
  std::ranges::sort(record.samples, {}, &Sample::arrival_time);
  Json phases = summarize_each_phase(record, record.phases);
  const std::vector<Phase> job_windows = list_job_windows(record);
  Json headline = summarize_phases(record, job_windows);
  headline["p99_ratio_to_steady"] = compute_ratio(
      headline["lookups"]["p99_ms"],
      summarize_phases(record, select_phases(record, kSteadyPhase))["lookups"]["p99_ms"]);

  const Phase steady = select_phases(record, kSteadyPhase).front();
  Json answers = summarize_answers(record);
  if (!has_few_refusals(headline)) answers["passed"] = false;

  Json report = {{"answers", answers},
                 {"job_and_after", headline},
                 {"each_job_and_after", summarize_each_phase(record, job_windows)},
                 {"added_partitions", record.added_partition_count},
                 {"highest_sustained_rate", find_highest_sustained_rate(phases)}};
  if (record.has_job) {
    report["job"] = summarize_job(record);
    report["isolated_changes"] = {{"daily", summarize_isolated_changes(record, true)},
                                  {"monthly", summarize_isolated_changes(record, false)}};
  }
  if (record.fault_time) report["fault"] = summarize_fault(record);
  report["availability"] =
      summarize_availability(record.samples, record.faulty_replicas, steady.start.time,
                             steady.end.time, job_windows.back().end.time);
  report["phases"] = std::move(phases);
  report["latency_series"] = build_latency_series(record);
  return report;
}

Json build_month_end_report(RunRecord record) {
  std::ranges::sort(record.samples, {}, &Sample::arrival_time);
  Json report = {
      {"answers", summarize_answers(record)},
      {"start_unix_seconds",
       static_cast<double>(convert_to_wall_clock(record.phases.front().start.time)) / 1e9},
      {"added_partitions", record.added_partition_count},
      {"jobs", Json::array()},
      {"exports", Json::array()}};
  for (const ConcurrentJob& job : record.concurrent_jobs) {
    report["jobs"].push_back(
        {{"start_seconds", compute_elapsed_seconds(record, job.start_time)},
         {"staging_seconds", convert_to_seconds(job.staged_time - job.start_time)},
         {"seconds", convert_to_seconds(job.end_time - job.staged_time)}});
  }
  for (const ExportRecord& month_export : record.exports) {
    report["exports"].push_back(
        {{"start_seconds", compute_elapsed_seconds(record, month_export.start_time)},
         {"seconds", convert_to_seconds(month_export.end_time - month_export.start_time)},
         {"rows", month_export.row_count},
         {"retries", month_export.retry_count},
         {"complete", month_export.status.has_value()}});
  }
  report["corrections"] = {{"scheduled", record.corrections.scheduled_count},
                           {"committed", summarize_waits(record.corrections.waits_ms)},
                           {"retries", record.corrections.retry_count},
                           {"reads", summarize_kind(record.samples, QueryKind::kCorrectedLines)}};
  if (record.fault_time) report["fault"] = summarize_fault(record);
  const TimePoint start_time = record.phases.front().end.time;
  report["availability"] =
      summarize_availability(record.samples, record.faulty_replicas, start_time, start_time,
                             record.phases.back().end.time);
  if (record.find_phase(kRecoveryPhase) != nullptr)
    report["disturbance"] = summarize_disturbance(record);
  // In this profile, every client sends duplicates and takes the first answer.
  for (Sample& sample : record.samples) sample.wait_ms = sample.get_first_answer_wait_ms();
  report["phases"] = summarize_each_phase(record, record.phases);
  report["latency_series"] = build_latency_series(record);
  return report;
}

}  // namespace fenceline::bench
