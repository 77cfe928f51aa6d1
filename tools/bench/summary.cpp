#include "bench/summary.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "bench/run_record.h"

namespace fenceline::bench {
namespace {

double get_number(const Json& object, const char* pointer) {
  return object.at(Json::json_pointer(pointer));
}

void print_phases(const Json& phases) {
  fmt::println("{:<17}{:>8}{:>10}{:>9}{:>9}{:>10}{:>12}{:>9}{:>9}{:>16}", "Phase", "Seconds",
               "Queries/s", "p50 ms", "p99 ms", "p99.9 ms", "Report p50", "Retries", "Refused",
               "Requests/query");
  for (const Json& phase : phases) {
    const auto get = [&](const char* pointer) { return get_number(phase, pointer); };
    fmt::println("{:<17}{:8.1f}{:10.0f}{:9.2f}{:9.1f}{:10.1f}{:12.1f}{:9.0f}{:9.0f}{:16.3f}",
                 phase["name"].get<std::string>(), get("/seconds"),
                 get("/rate") > 0 ? get("/rate") : get("/queries") / get("/seconds"),
                 get("/lookups/p50_ms"), get("/lookups/p99_ms"), get("/lookups/p999_ms"),
                 get("/kinds/report/p50_ms"), get("/retries"), get("/refused"),
                 get("/store_requests_per_query"));
  }
}

template <typename... Arguments>
void print_figure(std::string_view label, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  fmt::println("{:<34}{}", label, fmt::format(format, std::forward<Arguments>(arguments)...));
}

void print_job_figures(const Json& report) {
  const auto get = [&](const std::string& pointer) { return get_number(report, pointer.c_str()); };
  print_figure("Partition job",
               "{:.0f} transactions in {:.1f} s; {:.0f} retries, {:.0f} lost replies",
               get("/job/transactions/count"), get("/job/seconds"), get("/job/retries"),
               get("/job/resolved_by_query"));
  for (const std::string table : {"daily", "monthly"}) {
    print_figure("One change on a " + table + " table", "p50 {:.0f} ms, {:.0f} store requests",
                 get("/isolated_changes/" + table + "/p50_ms"),
                 get("/isolated_changes/" + table + "/median_store_requests"));
  }
  print_figure("Acknowledgement to visibility",
               "p99 {:.1f} ms; {:.0f} replica requests for definitions",
               get("/job/visibility/p99_ms"), get("/job/replica_definition_requests"));
  if (report.contains("fault")) {
    print_figure("After the fault",
                 "lookup p99 {:.1f} ms for 10 s; at most {:.1f} s between commits",
                 get("/fault/lookups/p99_ms"), get("/job/longest_gap_seconds"));
  }
}

void print_steady_load_figures(const Json& report) {
  const auto get = [&](const char* pointer) { return get_number(report, pointer); };
  print_figure("Lookup p99, job and after", "{:.1f} ms, {:.2f} x the p99 without the job",
               get("/job_and_after/lookups/p99_ms"), get("/job_and_after/p99_ratio_to_steady"));
  print_figure("Store requests per query", "{:.3f}: {:.3f} on demand, {:.3f} hedges, {:.3f} fill",
               get("/job_and_after/store_requests_per_query"),
               get("/job_and_after/demand_requests_per_query"),
               get("/job_and_after/hedge_requests_per_query"),
               get("/job_and_after/fill_requests_per_query"));
  const auto is_rate_step = [](const Json& phase) { return phase["name"] == kRateStepPhase; };
  if (std::ranges::any_of(report["phases"], is_rate_step)) {
    print_figure("Highest rate with p99 <= 100 ms", "{:.0f}/s of those tried",
                 get("/highest_sustained_rate"));
  }
  if (report.contains("job")) print_job_figures(report);
}

void print_month_end_figures(const Json& report) {
  const auto get = [&](const char* pointer) { return get_number(report, pointer); };
  print_figure("Warm-up", "{:.0f} queries", get("/phases/0/queries"));
  print_figure("Reads on demand, base phase", "{:.3f} for each answer",
               get("/phases/1/demand_reads_per_answer"));
  for (const Json& job : report["jobs"]) {
    print_figure("Partition job", "{:.1f} s of staging, {:.1f} s of changes",
                 get_number(job, "/staging_seconds"), get_number(job, "/seconds"));
  }
  for (const Json& month_export : report["exports"]) {
    print_figure(month_export["complete"] ? "Export" : "Incomplete export",
                 "{:.0f} rows in {:.1f} s", get_number(month_export, "/rows"),
                 get_number(month_export, "/seconds"));
  }
  print_figure("Corrections",
               "{:.0f} of {:.0f} committed, p99 {:.0f} ms; their reads: p99 {:.0f} ms",
               get("/corrections/committed/count"), get("/corrections/scheduled"),
               get("/corrections/committed/p99_ms"), get("/corrections/reads/p99_ms"));
  const Json& peak = *std::ranges::find_if(
      report["phases"], [](const Json& phase) { return phase["name"] == kPeakPhase; });
  print_figure(
      "This client in the peak", "{:.0f} us of CPU time for each query; start delay p99 {:.1f} ms",
      get_number(peak, "/client_cpu_us_per_query"), get_number(peak, "/client_start_delay/p99_ms"));
}

void print_disturbed_group(std::string_view label, const Json& group) {
  const auto get = [&](const char* pointer) { return get_number(group, pointer); };
  fmt::println("{:<17}{:10.0f}{:13.1f}{:9.1f}{:12.1f}{:14.1f}{:9.0f}{:12.0f}", label,
               get("/disturbance/answers_per_second"), get("/control/p99_ms"),
               get("/disturbance/p99_ms"), get("/all_replicas/worst_10s_p99_ms"),
               get("/all_replicas/worst_second_p99_ms"), get("/all_replicas/retried"),
               get("/all_replicas/unanswered"));
}

void print_disturbance(const Json& disturbance) {
  fmt::println("\nDisturbed by {}",
               fmt::join(disturbance["names"].get<std::vector<std::string>>(), ", "));
  fmt::println("{:<17}{:>10}{:>13}{:>9}{:>12}{:>14}{:>9}{:>12}", "Lookups", "Answers/s",
               "Control p99", "p99 ms", "Worst 10 s", "Worst second", "Retried", "Unanswered");
  for (const char* name : {"portal", "resident", "misses"})
    print_disturbed_group(name, disturbance[name]);
  for (const auto& user : disturbance["other_users"].items())
    print_disturbed_group(user.key(), user.value());
}

void print_availability(std::string_view label, const Json& lookups) {
  const auto get = [&](const char* pointer) { return get_number(lookups, pointer); };
  print_figure(
      label,
      "{:.1f} ms in a second, {:.1f} in 10 s, {:.1f} in a minute; {:.0f} retried, {:.0f} canceled",
      get("/worst_second_p99_ms"), get("/worst_10s_p99_ms"), get("/worst_minute_p99_ms"),
      get("/retried"), get("/canceled"));
}

}  // namespace

void print_load_summary(const Json& load) {
  fmt::println("Loaded about {:.0f} rows in {:.1f} s; the store holds {:.0f} MB.\n",
               get_number(load, "/estimated_rows"), get_number(load, "/seconds"),
               get_number(load, "/stored_bytes") / 1e6);
  std::fflush(stdout);
}

void print_run_summary(const Json& report) {
  const auto get = [&](const std::string& pointer) { return get_number(report, pointer.c_str()); };
  print_phases(report["phases"]);
  fmt::println("");
  if (report.contains("job_and_after")) {
    print_steady_load_figures(report);
  } else {
    print_month_end_figures(report);
  }
  print_availability("All clients' worst p99", report["availability"]["all_replicas"]);
  print_availability("Healthy replicas' worst p99", report["availability"]["healthy_replicas"]);
  if (report.contains("disturbance")) print_disturbance(report["disturbance"]);
  fmt::println("\n{}: {:.0f} queries, {:.0f} wrong, {:.0f} failed, {:.0f} refused (seed {})",
               report["answers"]["passed"] ? "PASSED" : "FAILED", get("/answers/queries"),
               get("/answers/wrong"), get("/answers/failed"), get("/answers/refused"),
               report["seed"].dump());
  for (const Json& message : report["answers"]["messages"]) {
    fmt::println("  {}", message.get<std::string>());
  }
}

}  // namespace fenceline::bench
