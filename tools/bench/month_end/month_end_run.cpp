#include "bench/month_end/month_end_run.h"

#include <absl/random/distributions.h>

#include <future>

#include "bench/disturbance/disturbance.h"
#include "bench/loader.h"
#include "bench/measurement.h"
#include "bench/month_end/client_coordination.h"
#include "bench/month_end/corrections.h"
#include "bench/month_end/job_follower.h"
#include "bench/month_end/month_export.h"
#include "bench/progress_display.h"
#include "bench/run_outcome.h"
#include "bench/stored_state.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kWarmUpQueriesPerReplica = 8;
/// The warm-up may have used up the servers' request quotas, which hold one second's requests.
constexpr Duration kPauseAfterWarmUp = 1s;
/// Another client waits this long beyond the longest run for the outcome from client 0.
constexpr Duration kOutcomeTimeout = 5min;

/// Each has its own seed.
enum class RandomStream : std::uint8_t { kWarmUp, kBase, kPeak, kReports, kCorrections, kExports };

std::uint64_t derive_seed(const BenchmarkOptions& options, RandomStream stream) {
  return combine_hash(options.seed, std::to_underlying(stream));
}

/// From the start of the base phase.
double compute_longest_run_seconds(const BenchmarkOptions& options) {
  return options.steady_seconds + options.month_end.peak_seconds +
         options.month_end.overtime_seconds + options.disturbance.compute_added_seconds();
}

Result<WritePlan> plan_writes(const Dataset& dataset, const DatabaseState& state,
                              const BenchmarkOptions& options) {
  JobPlanner planner(dataset, state, options.seed);
  WritePlan plan{{planner.plan_month_end_job(), planner.plan_month_end_job()},
                 planner.get_final_state()};
  ASSIGN_OR_RETURN(plan.corrections,
                   plan_corrections(dataset, state, plan.sequences,
                                    std::ceil(compute_longest_run_seconds(options) *
                                              options.month_end.correction_rate),
                                    derive_seed(options, RandomStream::kCorrections)));
  return plan;
}

bool is_ready(const auto& future) { return future.wait_for(0s) == std::future_status::ready; }

Status wait_until(TimePoint end_time) {
  std::this_thread::sleep_until(end_time);
  return {};
}

TimePoint add_seconds(TimePoint time, double seconds) {
  return time + convert_from_seconds(seconds);
}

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
                     get_attempt_timeout(), get_store_outage_duration()),
        exporter_(cluster, dataset, state, measurement_.get_checker(), get_attempt_timeout(),
                  derive_seed(options, RandomStream::kExports)) {}

  Result<RunRecord> execute_run() {
    record_.client_count = options_.client_count;
    record_.disturbance.names = disturbance_.get_names();
    RETURN_IF_ERROR(options_.client_index == 0 ? lead_run() : follow_run());
    return measurement_.finish_run();
  }

 private:
  Duration get_attempt_timeout() const {
    return convert_from_seconds(options_.reads.attempt_timeout_seconds);
  }

  Duration get_store_outage_duration() const {
    const bool has_outage = disturbance_.kinds.contains(DisturbanceKind::kStoreOutage);
    return convert_from_seconds(has_outage ? disturbance_.disturbance_seconds : 0);
  }

  void record_failure(std::string_view operation, const Status& status) {
    if (!status)
      record_.errors.push_back(fmt::format("cannot {}: {}", operation, status.error().message));
  }

  Status lead_run() {
    const std::string& dsn = cluster_.primary_dsn;
    RETURN_IF_ERROR(store_changed_partitions(dsn, plan_.sequences));
    RETURN_IF_ERROR(store_correction_flag(dsn, true));
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.warm_up_store_profile));
    if (options_.client_count > 1) RETURN_IF_ERROR(announce_run(dsn, options_));
    RETURN_IF_ERROR(measurement_.open_connections());
    disturbances_ = make_disturbances({cluster_, options_, dataset_, measurement_});
    RETURN_IF_ERROR(call_disturbances(&Disturbance::prepare_database));
    RETURN_IF_ERROR(execute_phases());
    if (options_.client_count > 1) {
      AnswerChecker& checker = measurement_.get_checker();
      RETURN_IF_ERROR(store_run_outcome(dsn, {options_.seed, record_.phases, checker.get_commits(),
                                              checker.get_correction_log().get_commits()}));
    }
    for (const auto& disturbance : disturbances_)
      record_failure("restore the database after a disturbance", disturbance->restore_database());
    record_failure("read the corrections on the primary",
                   corrections_.check_on_primary(cluster_.replica_dsns.size()));
    record_.corrections = corrections_.make_record();
    return {};
  }

  /// Sends this client's share of the lookups, until client 0 has stored the run's outcome.
  Status follow_run() {
    JobFollower follower(cluster_.primary_dsn, dataset_, plan_, measurement_);
    RETURN_IF_ERROR(measurement_.open_connections());
    const ProgressDisplay display([this] { return measurement_.format_progress(); });
    RETURN_IF_ERROR(warm_caches());
    start_base_arrivals();
    const double delay_seconds =
        disturbance_.is_in_peak() ? 0 : disturbance_.compute_added_seconds();
    peak_start_time_ = add_seconds(start_time_, options_.steady_seconds + delay_seconds);
    // The source omits the arrivals before `peak_start_time_`.
    start_peak_arrivals();
    return follower.follow_run(add_seconds(start_time_, compute_longest_run_seconds(options_)) +
                               kOutcomeTimeout);
  }

  Status execute_phases() {
    const ProgressDisplay display([this] { return measurement_.format_progress(); });
    RETURN_IF_ERROR(measurement_.execute_phase(kWarmUpPhase, 0, [this] { return warm_caches(); }));

    deadline_ = add_seconds(Clock::now(), compute_longest_run_seconds(options_));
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
    if (!status) {
      disturbances_.clear();
      deadline_ = Clock::now();
      second_job_time_ = Clock::now();
    }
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
    const std::uint32_t client_count = options_.client_count;
    read_load_.run_closed_loop(
        measurement_.make_mix_source(),
        (month_end_.warm_up_query_count + options_.client_index) / client_count,
        (kWarmUpQueriesPerReplica * cluster_.replica_dsns.size() + client_count - 1) / client_count,
        add_seconds(Clock::now(), options_.warm_up_seconds),
        derive_arrival_seed(RandomStream::kWarmUp));
    RETURN_IF_ERROR(measurement_.refresh_residency());
    if (options_.client_index == 0) {
      RETURN_IF_ERROR(wait_for_other_clients(cluster_.primary_dsn, options_));
      std::this_thread::sleep_for(kPauseAfterWarmUp);
      RETURN_IF_ERROR(measurement_.configure_measured_store());
    }
    if (client_count > 1) {
      ASSIGN_OR_RETURN(start_time_, wait_for_common_start(cluster_.primary_dsn, options_));
    }
    return {};
  }

  /// Each client, and each restart of a stream, has other arrivals.
  std::uint64_t derive_arrival_seed(RandomStream stream) const {
    return derive_seed(options_, stream) + options_.client_index +
           options_.client_count * arrival_restart_count_;
  }

  /// Returns a source of `kind`, whose share of the arrivals rises linearly from `start_time`, to
  /// all within `ramp`.
  QuerySource make_source(QueryKind kind, TimePoint start_time, Duration ramp) {
    return [&traffic = measurement_.get_traffic(), kind, ramp, start_time](
               std::mt19937_64& random, TimePoint arrival_time,
               std::uint64_t newest_lsn) -> std::optional<Query> {
      const Duration elapsed = arrival_time - start_time;
      if (elapsed < ramp * absl::Uniform(random, 0.0, 1.0)) return std::nullopt;
      return traffic.draw_query(kind, random, elapsed, newest_lsn);
    };
  }

  void start_base_arrivals() {
    rate_ = options_.rate;
    read_load_.start_arrivals(measurement_.make_mix_source(), options_.rate / options_.client_count,
                              derive_arrival_seed(RandomStream::kBase));
    if (options_.client_index > 0) return;
    read_load_.start_arrivals(make_source(QueryKind::kReport, Clock::now(), 0s),
                              month_end_.report_rate, derive_arrival_seed(RandomStream::kReports));
  }

  void start_peak_arrivals() {
    rate_ = options_.rate + month_end_.peak_rate;
    read_load_.start_arrivals(make_source(QueryKind::kPeakAccountLines, peak_start_time_,
                                          convert_from_seconds(month_end_.ramp_seconds)),
                              month_end_.peak_rate / options_.client_count,
                              derive_arrival_seed(RandomStream::kPeak));
  }

  Status hold_load(const char* phase_name, double seconds) {
    const TimePoint end_time = add_seconds(Clock::now(), seconds);
    return measurement_.execute_phase(phase_name, rate_, [=] { return wait_until(end_time); });
  }

  /// The second job starts in `delay_seconds`, and the peak lasts as long after that as without a
  /// disturbance. Returns the end of the peak.
  TimePoint schedule_second_job(double delay_seconds) {
    const TimePoint job_time = add_seconds(Clock::now(), delay_seconds);
    const TimePoint end_time =
        add_seconds(job_time, month_end_.peak_seconds - month_end_.ramp_seconds);
    deadline_ = add_seconds(end_time, month_end_.overtime_seconds);
    second_job_time_ = job_time;
    return end_time;
  }

  Status wait_for_completion(const std::function<bool()>& is_complete) const {
    while (!is_complete() && Clock::now() < deadline_.load()) std::this_thread::sleep_for(100ms);
    return {};
  }

  /// Holds the peak beyond its end until `is_complete` returns true or `deadline_` expires.
  Status offer_load(const std::function<bool()>& is_complete) {
    start_base_arrivals();
    RETURN_IF_ERROR(hold_load(kBasePhase, options_.steady_seconds));
    const bool is_in_peak = disturbance_.is_in_peak();
    if (!disturbance_.kinds.empty() && !is_in_peak)
      RETURN_IF_ERROR(execute_disturbed_phases(is_complete));
    peak_start_time_ = Clock::now();
    start_peak_arrivals();
    if (is_in_peak) {
      RETURN_IF_ERROR(hold_load(kPeakPhase, month_end_.ramp_seconds));
      RETURN_IF_ERROR(execute_disturbed_phases(is_complete));
      if (disturbance_.has_zone_fault()) return {};
    }
    const TimePoint end_time = schedule_second_job(is_in_peak ? 0 : month_end_.ramp_seconds);
    RETURN_IF_ERROR(
        measurement_.execute_phase(kPeakPhase, rate_, [=] { return wait_until(end_time); }));
    if (is_complete()) return {};
    return measurement_.execute_phase(kOvertimePhase, rate_,
                                      [&] { return wait_for_completion(is_complete); });
  }

  Status call_disturbances(Status (Disturbance::*method)()) {
    for (const auto& disturbance : disturbances_) RETURN_IF_ERROR((*disturbance.*method)());
    return {};
  }

  /// With a zone fault, the second job runs within the disturbance. Otherwise no job does, so that
  /// the control differs from it only by the disturbance.
  Status execute_disturbed_phases(const std::function<bool()>& is_complete) {
    RETURN_IF_ERROR(measurement_.refresh_residency());
    record_.disturbance.initial_plan_size = measurement_.get_residency()->get_plan_size();
    const bool replaces_arrivals = disturbance_.kinds.contains(DisturbanceKind::kOverload);
    if (replaces_arrivals) {
      read_load_.stop_arrivals();
      rate_ = 0;
    }
    RETURN_IF_ERROR(call_disturbances(&Disturbance::start_control));
    RETURN_IF_ERROR(hold_load(kControlPhase, disturbance_.control_seconds));
    RETURN_IF_ERROR(call_disturbances(&Disturbance::start_disturbance));
    RETURN_IF_ERROR(measurement_.execute_phase(kDisturbancePhase, rate_, [&]() -> Status {
      const TimePoint end_time = add_seconds(Clock::now(), disturbance_.disturbance_seconds);
      if (disturbance_.has_zone_fault()) {
        std::this_thread::sleep_until(schedule_second_job(0));
        RETURN_IF_ERROR(wait_for_completion(is_complete));
      }
      std::this_thread::sleep_until(end_time);
      return call_disturbances(&Disturbance::stop_disturbance);
    }));
    RETURN_IF_ERROR(measurement_.execute_phase(kRecoveryPhase, rate_, [this]() -> Status {
      const TimePoint end_time = add_seconds(Clock::now(), disturbance_.recovery_seconds);
      ASSIGN_OR_RETURN(const Residency residency,
                       Residency::fetch_residency(cluster_.primary_dsn, dataset_));
      record_.disturbance.final_plan_size = residency.get_plan_size();
      return wait_until(end_time);
    }));
    RETURN_IF_ERROR(call_disturbances(&Disturbance::end_recovery));
    if (replaces_arrivals) {
      ++arrival_restart_count_;
      start_base_arrivals();
      if (disturbance_.is_in_peak()) start_peak_arrivals();
    }
    return {};
  }

  /// At a job's start, its staging and an export begin.
  void wait_for_job_start(std::size_t job) const {
    while (job > 0 && Clock::now() < second_job_time_.load()) std::this_thread::sleep_for(10ms);
  }

  Status execute_jobs() {
    for (std::size_t job = 0; job < plan_.sequences.size(); ++job) {
      wait_for_job_start(job);
      const TimePoint start_time = Clock::now();
      if (start_time > deadline_.load())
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
    for (std::size_t job = 0; job < plan_.sequences.size(); ++job) {
      wait_for_job_start(job);
      exports.push_back(exporter_.export_month(deadline_));
    }
    return exports;
  }

  const ClusterAddresses& cluster_;
  const BenchmarkOptions& options_;
  const MonthEndOptions& month_end_ = options_.month_end;
  const DisturbanceOptions& disturbance_ = options_.disturbance;
  const Dataset& dataset_;
  const WritePlan& plan_;
  Measurement measurement_;
  ReadLoad& read_load_ = measurement_.get_read_load();
  RunRecord& record_ = measurement_.get_record();
  CorrectionLoad corrections_;
  MonthExporter exporter_;
  std::vector<std::unique_ptr<Disturbance>> disturbances_;

  /// Of all clients together, for the record of a phase; 0 if a disturbance chooses it.
  double rate_ = 0;
  std::uint64_t arrival_restart_count_ = 0;
  /// Of the base phase. Only a run with several clients has it.
  TimePoint start_time_;
  TimePoint peak_start_time_;
  /// The latest end of a job, an export or a zone's outage.
  std::atomic<Deadline> deadline_ = kNoDeadline;
  std::atomic<TimePoint> second_job_time_ = TimePoint::max();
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
