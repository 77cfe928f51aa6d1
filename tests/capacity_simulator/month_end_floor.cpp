#include "capacity_simulator/month_end_floor.h"

#include <cmath>
#include <map>
#include <numbers>

#include "bench/options.h"
#include "capacity_simulator/configuration.h"
#include "capacity_simulator/demand_cache.h"

namespace fenceline::capacity_simulator {
namespace {

using bench::QueryKind;

// journal/month-end-floor.md has the source of each.
constexpr std::size_t kReplicaCount = 40;
constexpr double kReplicaBytes = (128 + 16) << 20;
constexpr double kLinesBytes = 575;
constexpr double kTotalsColumnShare = 1.0 / 6;
constexpr double kMetadataShare = 0.035;
constexpr double kStagedBytes = 180e6;
constexpr double kAllowedRequestsPerQuery = 0.165;

/// Returns the probability that a GET on the store profile `s3` takes longer than `milliseconds`.
double compute_latency_tail(double milliseconds) {
  constexpr double kMedianMilliseconds = 30;
  constexpr double kLogDeviation = 0.517;
  if (milliseconds <= 0) return 1;
  return std::erfc(std::log(milliseconds / kMedianMilliseconds) / kLogDeviation /
                   std::numbers::sqrt2) /
         2;
}

/// `shares` has the fraction of the queries for each number of requests.
FloorFigures compute_figures(const std::map<int, double>& shares) {
  FloorFigures figures;
  for (const auto& [request_count, share] : shares)
    figures.requests_per_query += request_count * share;
  const double hedged_share = kAllowedRequestsPerQuery / figures.requests_per_query - 1;
  int hedge_delay = 0;
  while (hedge_delay < 1000 && compute_latency_tail(hedge_delay) > hedged_share) ++hedge_delay;
  for (int& wait = figures.p99_milliseconds;; ++wait) {
    const double tail = compute_latency_tail(wait) * compute_latency_tail(wait - hedge_delay);
    double slower_share = 0;
    for (const auto& [request_count, share] : shares)
      slower_share += share * (1 - std::pow(1 - tail, request_count));
    if (slower_share <= 0.01) return figures;
  }
}

class IdealPool {
 public:
  IdealPool(const FloorConfiguration& configuration, const bench::BenchmarkOptions& options)
      : configuration_(configuration),
        dataset_(options.dataset),
        traffic_(dataset_, bench::DatabaseState(dataset_), options.traffic) {
    const double free_bytes =
        configuration.size * kReplicaBytes - compute_resident_bytes() / kReplicaCount;
    for (DemandCache& cache : caches_) cache.set_capacity(free_bytes);
  }

  void lose_zone() { is_zone_lost_ = true; }

  FloorFigures run_queries(double query_count) {
    std::map<int, double> shares;
    for (double index = 0; index < query_count; ++index) {
      shares[count_requests(traffic_.draw_query(random_, {}, 0))] += 1 / query_count;
    }
    return compute_figures(shares);
  }

 private:
  int get_copy_count(std::uint32_t month, bool is_totals) const {
    const std::size_t age = kMonthCount - 1 - month;
    if (age < (is_totals ? bench::kMonthsPerTotal : 2)) return 2;
    return age < configuration_.resident_month_count ? 1 : 0;
  }

  double compute_resident_bytes() const {
    const bench::DatasetParameters& parameters = dataset_.get_parameters();
    double total_size = 0;
    double resident_size = 0;
    for (std::uint32_t month = 0; month < kMonthCount; ++month) {
      const double size = std::pow(1 + parameters.yearly_growth, month / 12.0);
      total_size += size;
      resident_size +=
          size * (2 * kMetadataShare + kTotalsColumnShare * get_copy_count(month, true) +
                  (1 - kTotalsColumnShare) * get_copy_count(month, false));
    }
    const double data_bytes =
        static_cast<double>(parameters.row_count) * kLinesBytes / bench::kMeanLinesPerAccount;
    return data_bytes * resident_size / total_size + 2 * kStagedBytes * configuration_.size;
  }

  /// Returns whether the read needs a request.
  bool read_month(const bench::Query& query, std::uint32_t month) {
    const bool is_totals =
        query.kind == QueryKind::kMonthlyTotals || query.kind == QueryKind::kHistoryTotals;
    const std::uint64_t unit = bench::combine_hash(
        bench::combine_hash(query.table, month), query.account / configuration_.accounts_per_unit);
    const auto is_lost = [this](std::uint64_t hash) {
      return is_zone_lost_ && hash % kReplicaCount % kZoneCount == 0;
    };
    if (get_copy_count(month, is_totals) > (is_lost(unit) ? 1 : 0)) return false;
    std::uint64_t owner_hash = unit;
    while (is_lost(owner_hash)) owner_hash = bench::combine_hash(owner_hash, 0);
    DemandCache& cache = caches_[owner_hash % kReplicaCount];
    // The columns of the totals have an entry of their own, which that of all columns can replace.
    if (cache.read_entry(unit) || (is_totals && cache.read_entry(~unit))) return false;
    constexpr double kEntryOverheadBytes = 100;
    const double bytes =
        configuration_.accounts_per_unit * kLinesBytes * (is_totals ? kTotalsColumnShare : 1);
    cache.offer_entry(is_totals ? ~unit : unit, bytes + kEntryOverheadBytes);
    return true;
  }

  int count_requests(const bench::Query& query) {
    int request_count = 0;
    std::size_t line_count = 0;
    for (auto month = std::min<std::uint32_t>(query.end_partition, kMonthCount);
         month-- > query.first_partition && line_count < bench::kLatestLineCount;) {
      if (!dataset_.has_rows(query.table, month, query.account)) continue;
      request_count += read_month(query, month);
      if (query.kind == QueryKind::kLatestLines)
        line_count += dataset_.count_account_lines({query.table, month}, query.account);
    }
    return request_count;
  }

  FloorConfiguration configuration_;
  bench::Dataset dataset_;
  bench::Traffic traffic_;
  std::mt19937_64 random_{1};
  std::array<DemandCache, kReplicaCount> caches_;
  bool is_zone_lost_ = false;
};

}  // namespace

Floor simulate_month_end_floor(const FloorConfiguration& configuration) {
  bench::BenchmarkOptions options = bench::make_profile_options("month-end");
  options.dataset.row_count *= configuration.size;
  IdealPool pool(configuration, options);
  pool.run_queries(configuration.size * options.month_end.warm_up_query_count);
  const double rate = configuration.size * options.rate;
  const FloorFigures healthy = pool.run_queries(rate * options.steady_seconds);
  pool.lose_zone();
  return {healthy, pool.run_queries(rate * 10)};
}

}  // namespace fenceline::capacity_simulator
