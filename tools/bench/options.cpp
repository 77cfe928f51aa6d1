#include "bench/options.h"

#include <cmath>

namespace fenceline::bench {
namespace {

/// Of the store emulator's profile `s3`.
constexpr double kStoreRequestLimit = 3500;

/// This profile is fixed; see journal/month-end-profile.md.
void set_month_end_options(BenchmarkOptions& options) {
  options.is_month_end = true;
  options.dataset.table_count = 12;
  options.dataset.row_count = 565'000'000;
  options.dataset.day_count = 0;
  options.dataset.yearly_growth = 0.25;
  options.dataset.closed_account_fraction = 0.2;
  options.dataset.has_microseconds = true;
  options.dataset.has_text_invoice_numbers = true;
  options.traffic = {.mix = {55, 20, 14.95, 5, 0},
                     .latest_lines_weight = 5,
                     .history_totals_weight = 0.05,
                     .daily_fraction = 0,
                     .has_unique_reports = true};
  options.reads.thread_count = 8;
  options.reads.resend_delay_seconds = 0.05;
  options.warm_up_seconds = 540;
  options.steady_seconds = 60;
  options.job_count = 2;
  options.change_count = kMonthEndChangeCount;
  options.isolated_change_count = 0;
}

}  // namespace

BenchmarkOptions make_profile_options(std::string_view name) {
  BenchmarkOptions options;
  if (name == "small") return options;
  options.dataset.table_count = 9000;
  options.dataset.month_count = 120;
  options.dataset.row_count = 550'000'000;
  options.load_connection_count = 24;
  options.warm_up_seconds = 120;
  options.steady_seconds = 30;
  options.after_job_seconds = 60;
  options.rate = 18'000;
  options.reads.thread_count = 4;
  if (name == "large-partitions") {
    options.dataset.table_count = 1;
    options.dataset.has_shuffled_invoice_numbers = true;
    options.load_connection_count = 12;
    options.job_count = 5;
    options.change_count = 6;
    options.isolated_change_count = 0;
  }
  if (name == "month-end") set_month_end_options(options);
  if (name == "archive-job") {
    options.archive.runs_job = true;
    // Nearly each lookup misses, so these take as many store requests as the main job's 18,000.
    options.rate = 400;
    options.warm_up_seconds = 30;
  }
  if (name == "scale-out") {
    options.rate = 180'000;
    options.reads.connection_count = 16;
  }
  return options;
}

void add_disturbance(std::string_view name, BenchmarkOptions& options) {
  DisturbanceOptions& disturbance = options.disturbance;
  disturbance.add_disturbance(name);
  if (disturbance.has_zone_fault()) {
    options.zone_fault.kind =
        disturbance.kinds.contains(DisturbanceKind::kZoneKill) ? "kill" : "freeze";
    options.fault_job = 2;
  }
  if (disturbance.kinds.contains(DisturbanceKind::kStoreOutage)) {
    options.reads.connection_count = 8;
    options.reads.assigns_replicas_to_threads = true;
  }
}

void use_stock_client(ReadOptions& options) {
  options.resend_delay_seconds = 0;
  options.retries_reads = false;
  options.takes_any_idle_connection = true;
}

void scale_load(double scale, BenchmarkOptions& options) {
  MonthEndOptions& month_end = options.month_end;
  for (double* rate :
       {&options.rate, &month_end.peak_rate, &month_end.correction_rate, &month_end.report_rate})
    *rate *= scale;
  for (double& rate : options.step_rates) rate *= scale;
  DisturbanceOptions& disturbance = options.disturbance;
  for (std::size_t* count : {&disturbance.noisy_connection_count,
                             &disturbance.bulk_connection_count, &disturbance.pinned_core_count})
    *count = std::ceil(static_cast<double>(*count) * scale);
  options.store_request_limit = std::lround(kStoreRequestLimit * scale);
}

}  // namespace fenceline::bench
