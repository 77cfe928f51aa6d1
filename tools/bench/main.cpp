#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <optional>
#include <random>

#include "bench/archive/archive_benchmark.h"
#include "bench/benchmark.h"
#include "bench/month_end/sample_file.h"
#include "bench/report.h"
#include "bench/stored_state.h"
#include "bench/summary.h"
#include "common/resource_limits.h"
#include "common/standard_streams.h"

namespace fenceline::bench {
namespace {

struct Arguments {
  std::string command = "all";
  std::filesystem::path cluster_directory;
  ClusterAddresses cluster;
  BenchmarkOptions options;
  std::optional<std::uint64_t> seed;
  std::optional<std::uint64_t> data_seed;
  double scale = 1;
  bool is_archive = false;
  bool prints_json = false;
  std::filesystem::path output_path;
  std::vector<std::filesystem::path> sample_paths;
};

const CLI::Range kFraction(0.0, 1.0);
const CLI::Range kRate(1.0, 1e7);
const CLI::Range kSeconds(0.0, 1e6);
const CLI::Range kConnectionCount(1, 4096);

void add_cluster_options(CLI::App& program, Arguments& arguments) {
  CLI::App& group = *program.add_option_group("Cluster");
  CLI::Option* directory = group.add_option("--cluster-dir", arguments.cluster_directory,
                                            "Directory of `fenceline cluster up`");
  CLI::Option* primary = group
                             .add_option("--primary-dsn", arguments.cluster.primary_dsn,
                                         "libpq DSN of all candidates; PGPASSWORD is read too")
                             ->excludes(directory);
  group
      .add_option("--replica-dsn", arguments.cluster.replica_dsns,
                  "libpq DSN; once for each replica")
      ->allow_extra_args(false)
      ->needs(primary);
  group.add_option("--admin-url", arguments.cluster.admin_url, "The store emulator's /_admin URL")
      ->needs(primary);
  group
      .add_option("--metrics-url", arguments.cluster.metrics_urls,
                  "URL of /metrics, with any credentials; once for each replica")
      ->allow_extra_args(false)
      ->needs(primary);
  group
      .add_option("--metrics-ca", arguments.cluster.metrics_ca_path, "PEM authority of those URLs")
      ->needs(primary);
}

void add_dataset_options(CLI::App& group, BenchmarkOptions& options) {
  DatasetParameters& dataset = options.dataset;
  group.add_option("--tables", dataset.table_count, "Tables with monthly partitions")
      ->check(CLI::Range(1, 100'000));
  group.add_option("--months", dataset.month_count, "Partitions of each of those")
      ->check(CLI::Range(kMonthsPerTotal, 1200U));
  group.add_option("--rows", dataset.row_count, "Rows of all of those")
      ->check(CLI::Range(1.0, 1e11));
  group.add_option("--days", dataset.day_count, "Partitions of the daily table")
      ->check(CLI::Range(12, 20'000));
  group.add_option("--daily-accounts", dataset.daily_account_count, "Accounts of the daily table")
      ->check(CLI::Range(1, 10'000'000));
  group.add_flag("--joined-lookups", dataset.has_joined_lookups,
                 "Join each lookup's lines with their account and their products");
  group.add_flag("--random-invoice-numbers", dataset.has_random_invoice_numbers,
                 "Make invoice numbers unrelated to the month");
  group.add_option("--shuffled-invoice-numbers", dataset.has_shuffled_invoice_numbers,
                   "Whether a month's invoice numbers are unrelated to the account");
  group.add_option("--key-type", dataset.key_type, "SQL type of account_id and invoice_id")
      ->check(CLI::IsMember({"bigint", "uuid", "text"}));
  group
      .add_option("--large-account-factor", dataset.large_account_factor,
                  "One account in 500 has this many times the lines")
      ->check(CLI::Range(1, 100'000));
  group.add_option("--load-connections", options.load_connection_count, "Parallel COPY streams")
      ->check(kConnectionCount);
}

void add_archive_options(CLI::App& group, ArchiveParameters& archive) {
  group.add_option("--blocks", archive.block_count, "Blocks of all monthly tables")
      ->check(CLI::Range(1.0, 1e9));
  group.add_option("--partition-blocks", archive.max_partition_block_count, "At most")
      ->check(CLI::Range(1, 1 << 18));
  group
      .add_option("--full-blocks", archive.full_block_count,
                  "Blocks of each partition that have all their rows")
      ->check(CLI::Range(2, 1 << 18));
  group.add_option("--block-accounts", archive.block_account_count, "Accounts in each block")
      ->check(CLI::Range(100, 20'000));
}

void add_traffic_options(CLI::App& group, BenchmarkOptions& options) {
  TrafficOptions& traffic = options.traffic;
  ReadOptions& reads = options.reads;
  group.add_option("--rate", options.rate, "Queries per second")->check(kRate);
  group.add_option("--mix", traffic.mix, "Weights of account, invoice, totals, uniform and report")
      ->delimiter(',')
      ->check(CLI::NonNegativeNumber);
  group.add_option("--zipf-exponent", traffic.zipf_exponent, "Skew of tables and accounts")
      ->check(CLI::Range(0.0, 10.0));
  group.add_option("--age-exponent", traffic.age_exponent, "Skew towards recent partitions")
      ->check(CLI::Range(0.0, 10.0));
  group
      .add_option("--daily-fraction", traffic.daily_fraction, "Account lookups on the daily table")
      ->check(kFraction);
  group.add_option("--min-lsn-fraction", traffic.min_lsn_fraction, "Queries that set min_lsn")
      ->check(kFraction);
  group
      .add_option("--popularity-period", traffic.popularity_period_seconds,
                  "Seconds after which other accounts become popular; 0 is never")
      ->check(kSeconds);
  group.add_flag("--unique-reports", traffic.has_unique_reports,
                 "Give each report a predicate that does not repeat");
  group.add_option("--threads", reads.thread_count, "Client threads")->check(CLI::Range(1, 256));
  group.add_option("--connections", reads.connection_count, "Connections to each replica")
      ->check(kConnectionCount);
  group.add_option("--prepared-tables", reads.prepared_table_count,
                   "Most popular tables whose statements are prepared under a name");
  group
      .add_option("--silence-timeout", reads.silence_timeout_seconds,
                  "Seconds without any answer until a replica gets no further queries")
      ->check(kSeconds);
  group
      .add_option("--resend-after", reads.resend_delay_seconds,
                  "Seconds until a lookup is also sent to another zone; 0 is never")
      ->check(kSeconds);
  group
      .add_flag_callback(
          "--stock-client", [&reads] { use_stock_client(reads); },
          "Take any idle connection, send each read once, and count any error as a failed read")
      ->excludes("--resend-after");
  group.add_option("--zones", reads.zone_count, "Over which the replicas are spread in rotation")
      ->check(CLI::Range(1, 1000));
  group
      .add_option("--faulty-replicas", reads.faulty_replicas,
                  "Their numbers, from 1; the report counts the others apart")
      ->delimiter(',');
  group.add_option("--attempt-timeout", reads.attempt_timeout_seconds, "Seconds until a retry")
      ->check(kSeconds);
  group
      .add_option("--query-timeout", reads.query_timeout_seconds,
                  "Seconds until a query is refused")
      ->check(kSeconds);
}

void add_phase_options(CLI::App& group, BenchmarkOptions& options) {
  const CLI::IsMember store_profiles({"fast", "s3", "s3-cold", "slow-map"});
  group.add_option("--store-profile", options.store_profile, "After the warm-up")
      ->check(store_profiles);
  group.add_option("--warm-up-store-profile", options.warm_up_store_profile, "During the warm-up")
      ->check(store_profiles);
  group
      .add_option("--warm-up", options.warm_up_seconds,
                  "Seconds of warming the caches; in month-end, at most")
      ->check(kSeconds);
  group
      .add_option("--steady", options.steady_seconds,
                  "Seconds before the job; in month-end, of base load")
      ->check(kSeconds);
  group.add_option("--after-job", options.after_job_seconds, "Seconds after each job")
      ->check(kSeconds);
  group.add_option("--jobs", options.job_count, "Partition jobs")->check(CLI::Range(1, 1000));
  group.add_option("--changes", options.change_count, "Changes of each job; a multiple of 3")
      ->check(CLI::Range(0, 100'000));
  group.add_option("--job-connections", options.job_connection_count, "Connections of the job")
      ->check(kConnectionCount);
  group.add_flag("--single-transaction", options.is_single_transaction,
                 "Commit the job as one transaction");
  group
      .add_option(
          "--isolated-changes", options.isolated_change_count,
          "Changes timed one at a time, on each of two tables; rounded up to a multiple of 3")
      ->check(CLI::Range(0, 1000));
  group.add_option("--step-rates", options.step_rates, "Further rates to hold at the end")
      ->delimiter(',')
      ->check(kRate);
  group.add_option("--step", options.step_seconds, "Seconds at each further rate")->check(kSeconds);
}

void add_fault_options(CLI::App& group, BenchmarkOptions& options) {
  CLI::Option* command = group.add_option("--fault-command", options.fault_command,
                                          "Shell command to run after a third of a job");
  group
      .add_option("--zone-fault", options.zone_fault.kind,
                  "Instead, fail the primary's zone; needs --cluster-dir")
      ->check(CLI::IsMember({"kill", "freeze"}))
      ->excludes(command);
  group
      .add_option("--outage", options.zone_fault.outage_seconds,
                  "Seconds until that zone returns, with empty disks")
      ->check(kSeconds);
  group.add_option("--fault-job", options.fault_job, "Number of the job with the fault")
      ->check(CLI::Range(1, 1000));
}

void add_month_end_options(CLI::App& group, MonthEndOptions& options) {
  group.add_option("--warm-up-queries", options.warm_up_query_count, "Queries of the warm-up")
      ->check(CLI::Range(0.0, 1e9));
  group.add_option("--peak-rate", options.peak_rate, "Queries per second in addition to --rate")
      ->check(CLI::Range(0.0, 1e7));
  group.add_option("--peak", options.peak_seconds, "Seconds of the peak, with its ramp")
      ->check(kSeconds);
  group
      .add_option("--ramp", options.ramp_seconds, "Seconds until the peak's full rate and its job")
      ->check(kSeconds);
  group
      .add_option("--overtime", options.overtime_seconds,
                  "Further seconds of peak, at most, for a late job, export or zone")
      ->check(kSeconds);
  group.add_option("--correction-rate", options.correction_rate, "Corrections per second")
      ->check(CLI::Range(0.0, 1e3));
  group.add_option("--report-rate", options.report_rate, "Reports per second")
      ->check(CLI::Range(0.0, 1e3));
}

void add_disturbance_options(CLI::App& group, DisturbanceOptions& options) {
  const CLI::Range length(1.0, 1e4);
  group.add_option("--control", options.control_seconds, "Seconds of the control")->check(length);
  group
      .add_option("--disturbance-seconds", options.disturbance_seconds,
                  "Its length; a zone fault can extend it")
      ->check(length);
  group.add_option("--recovery", options.recovery_seconds, "Seconds after it")->check(kSeconds);
  group.add_option("--noisy-connections", options.noisy_connection_count, "Of each noisy user")
      ->check(kConnectionCount);
  group.add_option("--dashboard-rate", options.dashboard_rate, "Its queries per second")
      ->check(kRate);
  group.add_option("--bulk-connections", options.bulk_connection_count, "Each reloads one table")
      ->check(kConnectionCount);
  group.add_option("--bulk-partitions", options.bulk_partition_count, "Of each such table")
      ->check(CLI::Range(1, 20'000));
  group.add_option("--pinned-cores", options.pinned_core_count, "Of all replicas in overload")
      ->check(CLI::Range(1, 1024));
  group.add_option("--capacity-seconds", options.capacity_seconds, "For measuring their capacity")
      ->check(CLI::Range(0.1, 1e3));
  group
      .add_option("--index-timeout", options.index_timeout_seconds,
                  "Seconds for both unused indexes")
      ->check(length);
  group.add_flag("--stall-store", options.stalls_store,
                 "In store-outage, hold requests instead of closing connections");
}

void add_options(CLI::App& program, Arguments& arguments) {
  program
      .add_option("command", arguments.command,
                  "load the data, run on loaded data, all, or merge the clients' --samples")
      ->check(CLI::IsMember({"load", "run", "all", "merge"}));
  // Values are assigned in the order in which options are defined, so the others override this one.
  const auto set_profile = [&](const std::string& name) {
    arguments.options = make_profile_options(name);
    arguments.is_archive = name.starts_with("archive");
  };
  program
      .add_option_function<std::string>("--profile", set_profile, "Sets the defaults; shown: small")
      ->check(CLI::IsMember({"small", "pinebrook", "large-partitions", "month-end", "scale-out",
                             "archive", "archive-job"}));
  const auto add_disturbances = [&](const std::vector<std::string>& names) {
    for (const std::string& name : names) add_disturbance(name, arguments.options);
  };
  CLI::Option* disturbance = program
                                 .add_option_function<std::vector<std::string>>(
                                     "--disturbance", add_disturbances, "Of month-end; repeatable")
                                 ->allow_extra_args(false)
                                 ->check(CLI::IsMember(std::vector<std::string>(
                                     kDisturbanceNames.begin(), kDisturbanceNames.end())));
  program.add_option("--seed", arguments.seed, "Of the traffic and the job; default: random");
  program.add_option("--data-seed", arguments.data_seed, "Of the rows; default: --seed");
  program
      .add_option("--scale", arguments.scale,
                  "Factor on every rate and on the store emulator's request limit")
      ->check(CLI::Range(0.001, 100.0));
  program.add_flag("--json", arguments.prints_json, "Print JSON instead of the summary");
  program.add_option("--output", arguments.output_path, "Also write the JSON to this file");
  program
      .add_option("--samples", arguments.sample_paths,
                  "File for every wait of a month-end run; for merge, once for each client")
      ->allow_extra_args(false);
  add_cluster_options(program, arguments);
  add_dataset_options(*program.add_option_group("Data (for load)"), arguments.options);
  add_archive_options(*program.add_option_group("Archive"), arguments.options.archive);
  add_traffic_options(*program.add_option_group("Traffic"), arguments.options);
  add_phase_options(*program.add_option_group("Phases"), arguments.options);
  add_fault_options(*program.add_option_group("Faults"), arguments.options);
  add_month_end_options(*program.add_option_group("Month end"), arguments.options.month_end);
  add_disturbance_options(*program.add_option_group("Disturbances"), arguments.options.disturbance);
  disturbance->excludes("--fault-command", "--zone-fault", "--fault-job");
  program.add_option("--clients", arguments.options.client_count, "Processes that share --rate")
      ->check(CLI::Range(1, 1000))
      ->needs("--seed")
      ->excludes("--step-rates");
  program.add_option("--client-index", arguments.options.client_index,
                     "Of this process; 0 also runs the job");
}

Status check_month_end_options(const BenchmarkOptions& options) {
  const BenchmarkOptions profile = make_profile_options("month-end");
  if (options.job_count != profile.job_count || options.change_count != profile.change_count ||
      options.is_single_transaction || options.isolated_change_count > 0 ||
      !options.step_rates.empty() || options.traffic.daily_fraction > 0) {
    return make_error(
        ErrorCode::kInvalidParameterValue,
        "--profile month-end does not support --jobs, --changes, --single-transaction, "
        "--isolated-changes, --step-rates or --daily-fraction");
  }
  using enum DisturbanceKind;
  const std::set<DisturbanceKind>& kinds = options.disturbance.kinds;
  if (kinds.contains(kZoneFreeze) && kinds.contains(kZoneKill))
    return make_error(ErrorCode::kInvalidParameterValue,
                      "zone-kill excludes zone-freeze and bad-month-end");
  if (options.client_count > 1 && (kinds.contains(kOverload) || kinds.contains(kUnusedIndexes)))
    return make_error(ErrorCode::kInvalidParameterValue,
                      "overload and unused-indexes do not support --clients");
  if (options.month_end.ramp_seconds > options.month_end.peak_seconds) {
    return make_error(ErrorCode::kInvalidParameterValue, "--ramp={} must not exceed --peak={}",
                      options.month_end.ramp_seconds, options.month_end.peak_seconds);
  }
  return {};
}

Status check_job_options(const BenchmarkOptions& options) {
  if (options.is_month_end) RETURN_IF_ERROR(check_month_end_options(options));
  if (!options.is_month_end && !options.disturbance.kinds.empty())
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--disturbance requires --profile month-end");
  if (options.fault_job > options.job_count) {
    return make_error(ErrorCode::kInvalidParameterValue, "--fault-job={} must not exceed --jobs={}",
                      options.fault_job, options.job_count);
  }
  if (options.change_count % 3 != 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "--changes={} must be a multiple of 3",
                      options.change_count);
  }
  if (options.change_count == 0 && options.has_fault()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the fault occurs during the job, so it requires --changes above 0");
  }
  return {};
}

Status check_command_arguments(const Arguments& arguments) {
  if (arguments.command == "merge") return {};
  if (arguments.cluster_directory.empty() && arguments.cluster.primary_dsn.empty())
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--cluster-dir or --primary-dsn is required");
  const bool writes_samples = arguments.options.is_month_end && arguments.command != "load";
  if (arguments.sample_paths.size() > (writes_samples ? 1 : 0))
    return make_error(ErrorCode::kInvalidParameterValue,
                      "only a run of --profile month-end writes --samples, and to one file");
  return check_job_options(arguments.options);
}

/// Runs the benchmark on the loaded data, and adds its figures to `report`.
Status add_run_figures(const Arguments& arguments, Json& report) {
  std::ofstream samples;
  if (!arguments.sample_paths.empty()) {
    samples.open(arguments.sample_paths[0], std::ios::binary);
    if (!samples)
      return make_error(ErrorCode::kIoError, "cannot write {}", arguments.sample_paths[0].string());
  }
  const BenchmarkOptions& options = arguments.options;
  ASSIGN_OR_RETURN(RunRecord record, run_benchmark(arguments.cluster, options));
  if (!options.is_month_end) {
    report.update(build_report(std::move(record)));
    return {};
  }
  report["client_index"] = options.client_index;
  report["stock_client"] = !options.reads.retries_reads;
  if (!samples.is_open()) {
    report.update(build_month_end_report(std::move(record)));
    return {};
  }
  report.update(build_month_end_report(record));
  return write_sample_file(samples, record, report);
}

/// Returns whether the run passed.
Result<bool> execute_command(Arguments arguments) {
  BenchmarkOptions& options = arguments.options;
  ClusterAddresses& cluster = arguments.cluster;
  RETURN_IF_ERROR(check_command_arguments(arguments));
  if (arguments.scale != 1) scale_load(arguments.scale, options);
  options.seed = arguments.seed.value_or(std::random_device()());
  options.dataset.seed = arguments.data_seed.value_or(options.seed);
  if (!arguments.cluster_directory.empty()) {
    ASSIGN_OR_RETURN(cluster, discover_cluster(arguments.cluster_directory));
  }
  std::ofstream output;
  if (!arguments.output_path.empty()) {
    output.open(arguments.output_path);
    if (!output)
      return make_error(ErrorCode::kIoError, "cannot write {}", arguments.output_path.string());
  }

  const auto write_report = [&](const Json& report) -> Status {
    const std::string document = report.dump(2, ' ', false, Json::error_handler_t::replace);
    if (arguments.prints_json || arguments.is_archive) fmt::println("{}", document);
    if (output.is_open() && !(output << document << '\n').flush())
      return make_error(ErrorCode::kIoError, "cannot write {}", arguments.output_path.string());
    if (std::fflush(stdout) != 0)
      return make_error(ErrorCode::kIoError, "cannot write to standard output");
    return {};
  };

  if (arguments.command == "merge") {
    ASSIGN_OR_RETURN(const Json report, merge_sample_files(arguments.sample_paths));
    if (!arguments.prints_json) print_run_summary(report);
    RETURN_IF_ERROR(write_report(report));
    return report["answers"]["passed"].get<bool>();
  }
  if (arguments.is_archive) {
    const Result<Json> report = run_archive_benchmark(arguments.cluster_directory, options);
    if (!report && report.error().code == kWrongAnswerCode) {
      fmt::println(stderr, "fenceline-bench: {}", report.error().message);
      return false;
    }
    RETURN_IF_ERROR(report.and_then(write_report));
    return true;
  }
  Json report = {{"seed", options.seed},
                 {"replicas", cluster.replica_dsns.size()},
                 {"scale", arguments.scale}};
  if (arguments.command == "run") {
    ASSIGN_OR_RETURN(options.dataset, fetch_dataset_parameters(cluster.primary_dsn));
  } else {
    ASSIGN_OR_RETURN(report["load"], load_dataset(cluster, options));
    if (!arguments.prints_json) print_load_summary(report["load"]);
  }
  report["dataset"] = nlohmann::json(options.dataset);
  if (arguments.command != "load") {
    RETURN_IF_ERROR(add_run_figures(arguments, report));
    if (!arguments.prints_json) print_run_summary(report);
  }
  RETURN_IF_ERROR(write_report(report));
  return arguments.command == "load" || report["answers"]["passed"];
}

}  // namespace
}  // namespace fenceline::bench

int main(int argc, char** argv) {
  fenceline::reserve_standard_descriptors();
  // The standard output holds only the report.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fenceline-bench"));
  spdlog::set_level(spdlog::level::warn);
  fenceline::bench::Arguments arguments;
  CLI::App program("Checked billing lookups on replicas during a partition job", "fenceline-bench");
  program.option_defaults()->always_capture_default();
  program.set_version_flag("--version", FENCELINE_VERSION);
  fenceline::bench::add_options(program, arguments);
  CLI11_PARSE(program, argc, argv);
  fenceline::raise_file_descriptor_limit();
  try {
    const auto has_passed = fenceline::bench::execute_command(std::move(arguments));
    if (has_passed) return *has_passed ? 0 : 1;
    fmt::println(stderr, "fenceline-bench: {}", has_passed.error().message);
  } catch (const std::exception& error) {
    fmt::println(stderr, "fenceline-bench: {}", error.what());
  }
  return 2;
}
