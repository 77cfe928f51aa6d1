#include "bench/summary.h"

#include <fmt/format.h>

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
                 phase["name"].get<std::string>(), get("/seconds"), get("/rate"),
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
    print_figure("Worst second", "lookup p99 {:.1f} ms on the healthy replicas, {:.1f} ms on all",
                 get("/availability/healthy_replicas/worst_second_p99_ms"),
                 get("/availability/all_replicas/worst_second_p99_ms"));
  }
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
  fmt::println("\n{}: {:.0f} queries, {:.0f} wrong, {:.0f} failed, {:.0f} refused (seed {})",
               report["answers"]["passed"] ? "PASSED" : "FAILED", get("/answers/queries"),
               get("/answers/wrong"), get("/answers/failed"), get("/answers/refused"),
               report["seed"].dump());
  for (const Json& message : report["answers"]["messages"]) {
    fmt::println("  {}", message.get<std::string>());
  }
}

}  // namespace fenceline::bench
