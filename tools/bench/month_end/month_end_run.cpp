#include "bench/month_end/month_end_run.h"

#include <absl/random/distributions.h>

#include <future>

#include "bench/loader.h"
#include "bench/measurement.h"
#include "bench/month_end/corrections.h"
#include "bench/month_end/month_export.h"
#include "bench/progress_display.h"
#include "bench/stored_state.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kWarmUpQueriesPerReplica = 8;
/// The warm-up may have used up the servers' request quotas, which hold one second's requests.
constexpr Duration kPauseAfterWarmUp = 1s;

/// Each has its own seed.
enum class RandomStream : std::uint8_t { kWarmUp, kBase, kPeak, kReports, kCorrections, kExports };

std::uint64_t derive_seed(const BenchmarkOptions& options, RandomStream stream) {
  return combine_hash(options.seed, std::to_underlying(stream));
}

Result<WritePlan> plan_writes(const Dataset& dataset, const DatabaseState& state,
                              const BenchmarkOptions& options) {
  JobPlanner planner(dataset, state, options.seed);
  WritePlan plan{{planner.plan_month_end_job(), planner.plan_month_end_job()},
                 planner.get_final_state()};
  const MonthEndOptions& month_end = options.month_end;
  const double seconds =
      options.steady_seconds + month_end.peak_seconds + month_end.overtime_seconds;
  ASSIGN_OR_RETURN(plan.corrections,
                   plan_corrections(dataset, state, plan.sequences,
                                    std::ceil(seconds * month_end.correction_rate),
                                    derive_seed(options, RandomStream::kCorrections)));
  return plan;
}

bool is_ready(const auto& future) { return future.wait_for(0s) == std::future_status::ready; }

class MonthEndRun {
 public:
  MonthEndRun(const ClusterAddresses& cluster, const BenchmarkOptions& options,
              const Dataset& dataset, const DatabaseState& state, const WritePlan& plan)
      : cluster_(cluster),
        options_(options),
        dataset_(dataset),
        plan_(plan),
        measurement_(cluster, options, dataset, state, plan),
        corrections_(cluster.primary_dsn, dataset, state, measurement_.get_checker(), read_load_,
                     get_attempt_timeout()),
        exporter_(cluster, dataset, state, measurement_.get_checker(), get_attempt_timeout(),
                  derive_seed(options, RandomStream::kExports)) {}

  Result<RunRecord> execute_run() {
    RETURN_IF_ERROR(store_changed_partitions(cluster_.primary_dsn, plan_.sequences));
    RETURN_IF_ERROR(store_correction_flag(cluster_.primary_dsn, true));
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.warm_up_store_profile));
    RETURN_IF_ERROR(measurement_.open_connections());
    RETURN_IF_ERROR(execute_phases());
    record_failure("read the corrections on the primary",
                   corrections_.check_on_primary(cluster_.replica_dsns.size()));
    record_.corrections = corrections_.make_record();
    return measurement_.finish_run();
  }

 private:
  Duration get_attempt_timeout() const {
    return convert_from_seconds(options_.reads.attempt_timeout_seconds);
  }

  void record_failure(std::string_view operation, const Status& status) {
    if (!status)
      record_.errors.push_back(fmt::format("cannot {}: {}", operation, status.error().message));
  }

  Status execute_phases() {
    const ProgressDisplay display([this] { return measurement_.format_progress(); });
    RETURN_IF_ERROR(measurement_.execute_phase(kWarmUpPhase, 0, [this] { return warm_caches(); }));

    const TimePoint start_time = Clock::now();
    peak_start_time_ = start_time + convert_from_seconds(options_.steady_seconds);
    deadline_ = peak_start_time_ +
                convert_from_seconds(month_end_.peak_seconds + month_end_.overtime_seconds);
    job_start_times_ = {start_time,
                        peak_start_time_ + convert_from_seconds(month_end_.ramp_seconds)};
    auto jobs = std::async(std::launch::async, [this] { return execute_jobs(); });
    auto exports = std::async(std::launch::async, [this] { return execute_exports(); });
    auto corrections = std::async(std::launch::async, [this] {
      return corrections_.execute_corrections(month_end_.correction_rate,
                                              measurement_.get_initial_lsn());
    });
    const Status status = offer_load([&] {
      return is_ready(jobs) && is_ready(exports) &&
             (options_.zone_fault.kind.empty() || measurement_.has_zone_returned());
    });
    read_load_.stop_arrivals();
    corrections_.stop_corrections();
    record_failure("complete a job", jobs.get());
    record_failure("commit a correction", corrections.get());
    record_.exports = exports.get();
    for (const ExportRecord& month_export : record_.exports)
      record_failure("complete an export", month_export.status);
    read_load_.wait_for_outcomes();
    return status;
  }

  Status warm_caches() {
    read_load_.run_closed_loop(measurement_.make_mix_source(), month_end_.warm_up_query_count,
                               kWarmUpQueriesPerReplica * cluster_.replica_dsns.size(),
                               make_deadline(convert_from_seconds(options_.warm_up_seconds)),
                               derive_seed(options_, RandomStream::kWarmUp));
    std::this_thread::sleep_for(kPauseAfterWarmUp);
    return measurement_.configure_measured_store();
  }

  /// Returns a source of `kind`, whose share of the arrivals rises linearly to all within `ramp`.
  QuerySource make_source(QueryKind kind, Duration ramp) {
    return [&traffic = measurement_.get_traffic(), kind, ramp, start_time = Clock::now()](
               std::mt19937_64& random, TimePoint arrival_time,
               std::uint64_t newest_lsn) -> std::optional<Query> {
      const Duration elapsed = arrival_time - start_time;
      if (elapsed < ramp * absl::Uniform(random, 0.0, 1.0)) return std::nullopt;
      return traffic.draw_query(kind, random, elapsed, newest_lsn);
    };
  }

  Status hold_load(const char* phase_name, double rate, TimePoint end_time) {
    return measurement_.execute_phase(phase_name, rate, [=] {
      std::this_thread::sleep_until(end_time);
      return Status();
    });
  }

  /// Holds the peak beyond its end until `is_complete` returns true or `deadline_` expires.
  Status offer_load(const std::function<bool()>& is_complete) {
    read_load_.start_arrivals(measurement_.make_mix_source(), options_.rate,
                              derive_seed(options_, RandomStream::kBase));
    read_load_.start_arrivals(make_source(QueryKind::kReport, 0s), month_end_.report_rate,
                              derive_seed(options_, RandomStream::kReports));
    RETURN_IF_ERROR(hold_load(kBasePhase, options_.rate, peak_start_time_));
    read_load_.start_arrivals(
        make_source(QueryKind::kPeakAccountLines, convert_from_seconds(month_end_.ramp_seconds)),
        month_end_.peak_rate, derive_seed(options_, RandomStream::kPeak));
    const double total_rate = options_.rate + month_end_.peak_rate;
    RETURN_IF_ERROR(hold_load(kPeakPhase, total_rate,
                              make_deadline(convert_from_seconds(month_end_.peak_seconds))));
    if (is_complete()) return {};
    return measurement_.execute_phase(kOvertimePhase, total_rate, [&] {
      while (!is_complete() && Clock::now() < deadline_) std::this_thread::sleep_for(100ms);
      return Status();
    });
  }

  Status execute_jobs() {
    for (std::size_t job = 0; job < job_start_times_.size(); ++job) {
      std::this_thread::sleep_until(job_start_times_[job]);
      const TimePoint start_time = Clock::now();
      if (start_time > deadline_)
        return make_error(ErrorCode::kTimeout, "the run ended before job {} started", job + 1);
      const auto sequences = std::span(plan_.sequences).subspan(job, 1);
      RETURN_IF_ERROR(load_staging_tables(dataset_, sequences,
                                          {cluster_.primary_dsn, options_.job_connection_count}));
      const TimePoint staged_time = Clock::now();
      RETURN_IF_ERROR(measurement_.execute_job(sequences));
      record_.concurrent_jobs.push_back({start_time, staged_time, Clock::now()});
    }
    return {};
  }

  std::vector<ExportRecord> execute_exports() {
    std::vector<ExportRecord> exports;
    for (const TimePoint start_time : job_start_times_) {
      std::this_thread::sleep_until(start_time);
      exports.push_back(exporter_.export_month(deadline_));
    }
    return exports;
  }

  const ClusterAddresses& cluster_;
  const BenchmarkOptions& options_;
  const MonthEndOptions& month_end_ = options_.month_end;
  const Dataset& dataset_;
  const WritePlan& plan_;
  Measurement measurement_;
  ReadLoad& read_load_ = measurement_.get_read_load();
  RunRecord& record_ = measurement_.get_record();
  CorrectionLoad corrections_;
  MonthExporter exporter_;

  TimePoint peak_start_time_;
  /// The latest end of the traffic.
  Deadline deadline_;
  /// At each, the staging of a job and an export begin.
  std::array<TimePoint, 2> job_start_times_;
};

}  // namespace

Result<RunRecord> run_month_end(const ClusterAddresses& cluster, const BenchmarkOptions& options,
                                const Dataset& dataset, const DatabaseState& state) {
  if (options.dataset.table_count < kMonthEndChangeCount) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the job of month-end changes {} tables, but the dataset has {}",
                      kMonthEndChangeCount, options.dataset.table_count);
  }
  ASSIGN_OR_RETURN(const WritePlan plan, plan_writes(dataset, state, options));
  return MonthEndRun(cluster, options, dataset, state, plan).execute_run();
}

}  // namespace fenceline::bench
