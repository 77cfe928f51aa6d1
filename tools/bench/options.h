#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bench/archive/archive_layout.h"
#include "bench/disturbance/disturbance_options.h"
#include "bench/read_load.h"
#include "bench/traffic.h"
#include "bench/zone_fault.h"

namespace fenceline::bench {

/// Rates are per second. `BenchmarkOptions` has the base load's `rate` and `steady_seconds`.
struct MonthEndOptions {
  /// The warm-up ends earlier if it reaches `BenchmarkOptions::warm_up_seconds`.
  std::int64_t warm_up_query_count = 10'000'000;
  /// In addition to the base load.
  double peak_rate = 36'000;
  /// With the ramp.
  double peak_seconds = 120;
  double ramp_seconds = 60;
  /// The peak continues for at most this long while a job, an export or an outage is in progress.
  double overtime_seconds = 60;
  double correction_rate = 20;
  double report_rate = 1;
};

/// The defaults are the profile `small`.
struct BenchmarkOptions {
  DatasetParameters dataset;
  ArchiveParameters archive;
  bool is_month_end = false;
  MonthEndOptions month_end;
  DisturbanceOptions disturbance;
  TrafficOptions traffic;
  ReadOptions reads;
  /// Of the traffic and the job.
  std::uint64_t seed = 0;
  /// Queries per second, from all clients together.
  double rate = 1000;
  /// Clients with the same seed share one run. The one with index 0 also runs the job.
  std::uint32_t client_count = 1;
  std::uint32_t client_index = 0;
  /// After the job, each of these rates is held for `step_seconds`.
  std::vector<double> step_rates;
  std::string store_profile = "s3";
  std::string warm_up_store_profile = "fast";
  /// Of the store emulator after the warm-up, in requests per second. 0 keeps that of its profile.
  std::uint32_t store_request_limit = 0;

  double warm_up_seconds = 10;
  double steady_seconds = 10;
  double after_job_seconds = 10;
  double step_seconds = 10;

  std::size_t load_connection_count = 4;
  std::size_t job_connection_count = 32;
  /// Each job has its own phases of staging and of `after_job_seconds`.
  std::uint32_t job_count = 1;
  /// Of each job.
  std::uint32_t change_count = 600;
  bool is_single_transaction = false;
  /// Changes made one at a time, on the daily table and again on a monthly one.
  std::uint32_t isolated_change_count = 9;
  /// The fault starts once a third of the transactions of this job, from 1, have committed.
  std::uint32_t fault_job = 1;
  /// The fault is this shell command, or `zone_fault`.
  std::string fault_command;
  ZoneFaultOptions zone_fault;

  bool has_fault() const { return !fault_command.empty() || !zone_fault.kind.empty(); }
};

/// `name` is small, pinebrook, large-partitions, month-end, scale-out, archive or archive-job.
BenchmarkOptions make_profile_options(std::string_view name);

/// Adds the disturbance `name`, and sets the defaults that it implies.
void add_disturbance(std::string_view name, BenchmarkOptions& options);

/// The portal then holds a fixed pool of connections, and sends each read once.
void use_stock_client(ReadOptions& options);

/// Multiplies every rate but the dashboard's, the disturbances' connections and cores, and the
/// store's request limit by `scale`.
void scale_load(double scale, BenchmarkOptions& options);

}  // namespace fenceline::bench
