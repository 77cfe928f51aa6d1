#include "bench/archive/archive_job.h"

#include <cmath>
#include <random>
#include <ranges>
#include <thread>

#include "bench/archive/archive_benchmark.h"
#include "bench/primary_client.h"
#include "common/concurrency.h"
#include "common/runtime.h"

namespace fenceline::bench {
namespace {

constexpr Duration kLookupTimeout = std::chrono::seconds(30);
constexpr std::size_t kInitialConnectionCount = 32;
/// Of each replica. A further lookup waits for one.
constexpr std::size_t kMaxConnectionCount = 256;
constexpr std::string_view kIndexName = "archive_job_index";

std::discrete_distribution<std::uint32_t> make_distribution(std::uint32_t count, auto get_weight) {
  std::vector<double> weights(count);
  for (std::uint32_t index = 0; index < count; ++index) weights[index] = get_weight(index);
  return {weights.begin(), weights.end()};
}

/// Open-loop lookups on all replicas. Used from one thread.
class ArchiveTraffic {
 public:
  struct Outcomes {
    std::vector<float> waits_ms;
    /// The number of retryable errors, and the first of them.
    std::size_t refused_count = 0;
    std::string first_refusal;
    /// The first other error, or wrong answer.
    Status status;
  };

  ArchiveTraffic(const ClusterAddresses& cluster, const ArchiveLayout& layout,
                 const BenchmarkOptions& options)
      : cluster_(cluster),
        layout_(layout),
        options_(options),
        random_(options.seed),
        pools_(cluster.replica_dsns.size()) {
    const TrafficOptions& traffic = options.traffic;
    const std::uint32_t table_count = options.dataset.table_count;
    kinds_ = make_distribution(std::to_underlying(QueryKind::kReport),
                               [&](std::uint32_t kind) { return traffic.mix.at(kind); });
    popular_tables_ = make_distribution(
        table_count, [&](double rank) { return std::pow(rank + 1, -traffic.zipf_exponent); });
    large_tables_ = make_distribution(
        table_count, [&](std::uint32_t table) { return layout.get_block_count(table); });
    ages_ = make_distribution(options.dataset.month_count - 1,
                              [&](double age) { return std::pow(age + 1, -traffic.age_exponent); });
  }

  Task<Status> start_lookups() {
    const Executor executor = co_await asio::this_coro::executor;
    for (const auto& [pool, dsn] : std::views::zip(pools_, cluster_.replica_dsns)) {
      while (pool.size() < kMaxConnectionCount)
        pool.push_back(std::make_unique<Connection>(executor, dsn));
      for (const auto& connection : std::span(pool).last(kInitialConnectionCount))
        CO_RETURN_IF_ERROR(co_await connection->open(make_deadline(kLookupTimeout)));
    }
    spawn_task(executor, send_lookups());
    co_return Status();
  }

  /// The largest table lacks its last month until this call.
  Task<> announce_new_month(std::uint64_t lsn) {
    new_month_lsn_ = lsn;
    co_return;
  }

  /// Returns those since the last call.
  Outcomes take_outcomes() { return std::exchange(outcomes_, {}); }

  Task<> finish_lookups() {
    is_stopped_ = true;
    while (running_count_ > 0) co_await sleep_for(std::chrono::milliseconds(10));
  }

 private:
  struct CheckedQuery {
    std::uint32_t table = 0;
    std::string sql;
    std::string answer;
  };

  CheckedQuery draw_query() {
    const auto kind = static_cast<QueryKind>(kinds_(random_));
    const bool is_uniform = kind == QueryKind::kUniformAccountLines;
    const std::uint32_t table = (is_uniform ? large_tables_ : popular_tables_)(random_);
    const std::uint32_t month_count =
        options_.dataset.month_count - (table == 0 && new_month_lsn_ == 0 ? 1 : 0);
    const auto get_content = [&](std::uint32_t month) {
      const PartitionContent staged = layout_.get_staged_content(0);
      return table == 0 && month == staged.partition ? staged : PartitionContent{table, month};
    };
    const auto draw_below = [&](std::uint32_t end) {
      return static_cast<std::uint32_t>(random_() % end);
    };
    const auto draw_content = [&] {
      return get_content(is_uniform ? draw_below(month_count) : month_count - 1 - ages_(random_));
    };
    ArchiveLookup lookup{draw_content(), draw_below(layout_.count_full_blocks(table)),
                         draw_below(options_.archive.block_account_count)};
    if (kind == QueryKind::kMonthlyTotals) {
      std::vector<ArchiveLookup> months;
      for (auto month = month_count - std::min(month_count, kMonthsPerTotal); month < month_count;
           ++month)
        months.emplace_back(lookup).content = get_content(month);
      return {table, layout_.format_totals(months), layout_.compute_totals(months)};
    }
    if (kind == QueryKind::kInvoice) {
      while (!layout_.has_invoice_numbers(lookup.content)) lookup.content = draw_content();
      lookup.block = 0;
      lookup.invoice = draw_below(kInvoicesPerAccount);
    }
    return {table, layout_.format_lookup(lookup), layout_.compute_answer(lookup)};
  }

  Task<> send_lookups() {
    const Executor executor = co_await asio::this_coro::executor;
    std::exponential_distribution<double> gaps(options_.rate);
    for (TimePoint arrival_time = Clock::now(); !is_stopped_;) {
      ++running_count_;
      spawn_task(executor, run_lookup(draw_query(), arrival_time));
      arrival_time += convert_from_seconds(gaps(random_));
      co_await sleep_for(std::max<Duration>(arrival_time - Clock::now(), {}));
    }
  }

  Task<> run_lookup(CheckedQuery query, TimePoint arrival_time) {
    if (query.table == 0)
      query.sql.insert(0, fmt::format("SET fenceline.min_lsn = {}; ", new_month_lsn_));
    auto& pool = pools_[random_() % pools_.size()];
    while (pool.empty()) co_await sleep_for(std::chrono::milliseconds(10));
    std::unique_ptr<Connection> connection = std::move(pool.back());
    pool.pop_back();
    const Result<std::string> rows =
        co_await connection->execute_script(query.sql, arrival_time + kLookupTimeout);
    pool.push_back(std::move(connection));
    --running_count_;
    if (rows == query.answer) {
      outcomes_.waits_ms.push_back(convert_to_milliseconds(Clock::now() - arrival_time));
    } else if (rows) {
      outcomes_.status = make_error(kWrongAnswerCode, "wrong answer to {:?}: {:?}, expected {:?}",
                                    query.sql, *rows, query.answer);
    } else if (is_retryable(rows.error())) {
      if (outcomes_.refused_count++ == 0) outcomes_.first_refusal = rows.error().message;
    } else if (outcomes_.status) {
      outcomes_.status = std::unexpected(rows.error());
    }
  }

  const ClusterAddresses& cluster_;
  const ArchiveLayout& layout_;
  const BenchmarkOptions& options_;
  std::mt19937_64 random_;
  std::discrete_distribution<std::uint32_t> kinds_;
  std::discrete_distribution<std::uint32_t> popular_tables_;
  std::discrete_distribution<std::uint32_t> large_tables_;
  std::discrete_distribution<std::uint32_t> ages_;
  /// The idle connections of each replica.
  std::vector<std::vector<std::unique_ptr<Connection>>> pools_;
  std::uint64_t new_month_lsn_ = 0;
  std::size_t running_count_ = 0;
  bool is_stopped_ = false;
  Outcomes outcomes_;
};

Task<Status> build_index(std::string dsn, std::string table_name) {
  Connection connection(co_await asio::this_coro::executor, std::move(dsn));
  const std::string statement =
      fmt::format("CREATE INDEX CONCURRENTLY {} ON {} (invoice_id)", kIndexName, table_name);
  CO_RETURN_IF_ERROR(co_await connection.execute_script(statement, kNoDeadline));
  co_return Status();
}

class ArchiveJob {
 public:
  ArchiveJob(const ClusterAddresses& cluster, const ArchiveLayout& layout,
             const BenchmarkOptions& options)
      : cluster_(cluster), layout_(layout), options_(options), traffic_(cluster, layout, options) {}
  ~ArchiveJob() { loop_.stop(); }

  Result<Json> run_phases() {
    const Dataset& dataset = layout_.get_dataset();
    const std::string table = dataset.get_table_name(0);
    const std::uint32_t month = layout_.get_staged_content(0).partition;
    const std::string partition = dataset.get_partition_name(0, month);
    RETURN_IF_ERROR(execute_script(
        cluster_.primary_dsn, fmt::format("ALTER TABLE {} DROP PARTITION {}", table, partition)));
    RETURN_IF_ERROR(block_on(loop_.get_executor(), traffic_.start_lookups()));
    RETURN_IF_ERROR(measure_phase(options_.warm_up_seconds));
    RETURN_IF_ERROR(set_store_profile(cluster_, options_.store_profile));

    Json report;
    ASSIGN_OR_RETURN(report["steady"], measure_phase(options_.steady_seconds));
    auto build = asio::co_spawn(loop_.get_executor(), build_index(cluster_.primary_dsn, table),
                                asio::use_future);
    const std::string progress_query = "SELECT tuples_done FROM pg_stat_progress_create_index";
    while (build.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {
      ASSIGN_OR_RETURN(const std::string rows,
                       execute_script(cluster_.primary_dsn, progress_query));
      if (!rows.empty()) break;
    }
    ASSIGN_OR_RETURN(report["index_build"], measure_phase(options_.steady_seconds));
    for (const std::string& change : {dataset.format_add_partition(0, month),
                                      fmt::format("EXCHANGE PARTITION {} WITH TABLE {}", partition,
                                                  layout_.get_staging_name(0))}) {
      const TimePoint start_time = Clock::now();
      RETURN_IF_ERROR(
          execute_script(cluster_.primary_dsn, fmt::format("ALTER TABLE {} {}", table, change)));
      report["change_ms"].push_back(convert_to_milliseconds(Clock::now() - start_time));
    }
    ASSIGN_OR_RETURN(const std::uint64_t lsn, fetch_primary_lsn(cluster_.primary_dsn));
    block_on(loop_.get_executor(), traffic_.announce_new_month(lsn));
    ASSIGN_OR_RETURN(report["new_month"],
                     measure_phase(options_.after_job_seconds, /*is_last=*/true));
    if (build.wait_for(Duration()) == std::future_status::ready) RETURN_IF_ERROR(build.get());
    ASSIGN_OR_RETURN(const std::string progress,
                     execute_script(cluster_.primary_dsn, progress_query));
    report["indexed_rows"] = progress.empty() ? Json("all") : Json(std::stoull(progress));
    return report;
  }

 private:
  /// A phase begins at the end of the previous one, and ends `seconds` after the call.
  Result<Json> measure_phase(double seconds, bool is_last = false) {
    std::this_thread::sleep_for(convert_from_seconds(seconds));
    if (is_last) block_on(loop_.get_executor(), traffic_.finish_lookups());
    const auto take_outcomes = [this] { return traffic_.take_outcomes(); };
    auto outcomes = run_to_completion(run_on(loop_.get_executor(), take_outcomes));
    RETURN_IF_ERROR(outcomes.status);
    ASSIGN_OR_RETURN(const StoreCounters counters, fetch_store_counters(cluster_));
    const double duration = convert_to_seconds(Clock::now() - phase_start_time_);
    Json report = summarize_waits(std::move(outcomes.waits_ms));
    report["refused"] = outcomes.refused_count;
    if (outcomes.refused_count > 0) report["first_refusal"] = outcomes.first_refusal;
    report["store_requests_per_second"] =
        static_cast<double>(counters.request_count - counters_.request_count) / duration;
    report["store_throttled"] = counters.throttled_count - counters_.throttled_count;
    counters_ = counters;
    phase_start_time_ = Clock::now();
    return report;
  }

  const ClusterAddresses& cluster_;
  const ArchiveLayout& layout_;
  const BenchmarkOptions& options_;
  /// Outlives the sockets of `traffic_`.
  EventLoop loop_{"lookups"};
  ArchiveTraffic traffic_;
  StoreCounters counters_;
  TimePoint phase_start_time_;
};

}  // namespace

Result<Json> run_archive_job(const ClusterAddresses& cluster, const ArchiveLayout& layout,
                             const BenchmarkOptions& options) {
  return ArchiveJob(cluster, layout, options).run_phases();
}

}  // namespace fenceline::bench
