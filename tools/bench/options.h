#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bench/archive/archive_layout.h"
#include "bench/read_load.h"

namespace fenceline::bench {

/// The defaults are the profile `small`.
struct BenchmarkOptions {
  DatasetParameters dataset;
  ArchiveParameters archive;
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
  /// A shell command that runs once a third of the first job's transactions have committed.
  std::string fault_command;
};

/// `name` is small, pinebrook, large-partitions, scale-out or archive.
BenchmarkOptions make_profile_options(std::string_view name);

}  // namespace fenceline::bench
