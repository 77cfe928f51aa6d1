#include "bench/traffic.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <cmath>

namespace fenceline::bench {
namespace {

template <typename Function>
std::vector<double> accumulate_weights(std::uint32_t count, Function get_weight) {
  std::vector<double> sums;
  double sum = 0;
  for (std::uint32_t index = 0; index < count; ++index) sums.push_back(sum += get_weight(index));
  return sums;
}

std::vector<double> accumulate_power_law(std::uint32_t count, double exponent) {
  return accumulate_weights(count, [=](double index) { return std::pow(index + 1, -exponent); });
}

/// Returns an index below `count`.
std::uint32_t draw_index(std::mt19937_64& random, const std::vector<double>& sums,
                         std::uint32_t count) {
  const double point = absl::Uniform(random, 0.0, sums[count - 1]);
  return std::upper_bound(sums.begin(), sums.begin() + count - 1, point) - sums.begin();
}

bool is_uniform(QueryKind kind) {
  return kind == QueryKind::kUniformAccountLines || kind == QueryKind::kPeakAccountLines;
}

}  // namespace

Traffic::Traffic(const Dataset& dataset, const DatabaseState& state, const TrafficOptions& options)
    : dataset_(dataset),
      options_(options),
      end_partitions_(dataset.get_table_count()),
      first_partitions_(dataset.get_table_count()) {
  for (std::uint32_t table = 0; table < dataset.get_table_count(); ++table) {
    end_partitions_[table] = state.get_end_partition(table);
    first_partitions_[table] = state.find_oldest_partition(table);
  }
  const DatasetParameters& parameters = dataset.get_parameters();
  std::vector<double> mix(options.mix.begin(), options.mix.end());
  mix.insert(mix.end(), {options.latest_lines_weight, options.history_totals_weight});
  kind_weights_ = accumulate_weights(mix.size(), [&](auto kind) { return mix[kind]; });
  rank_weights_ =
      accumulate_power_law(std::max({parameters.table_count, dataset.get_account_count(0),
                                     parameters.daily_account_count}),
                           options.zipf_exponent);
  age_weights_ = accumulate_power_law(std::max(parameters.month_count, parameters.day_count),
                                      options.age_exponent);
  table_size_weights_ = accumulate_weights(parameters.table_count, [&](std::uint32_t table) {
    return dataset.get_account_count(table);
  });
}

void Traffic::announce_partition(const PartitionContent& content) {
  if (std::uint32_t oldest = content.partition; content.generation == kAbsent) {
    first_partitions_[content.table].compare_exchange_strong(oldest, oldest + 1);
  }
  std::atomic<std::uint32_t>& end_partition = end_partitions_[content.table];
  for (std::uint32_t known_end = end_partition; known_end <= content.partition;) {
    if (end_partition.compare_exchange_weak(known_end, content.partition + 1)) {
      added_partition_count_ += content.partition + 1 - known_end;
      break;
    }
  }
}

std::uint32_t Traffic::draw_account(std::mt19937_64& random, const Query& query,
                                    Duration elapsed) const {
  const std::uint32_t table = query.table;
  if (is_uniform(query.kind)) {
    return absl::Uniform(random, 0U, dataset_.get_account_count(table, query.first_partition));
  }
  const std::uint32_t account_count = dataset_.get_account_count(table);
  const double period = options_.popularity_period_seconds;
  const auto period_index = static_cast<std::uint64_t>(
      period > 0 ? std::chrono::duration<double>(elapsed).count() / period : 0);
  const std::uint64_t offset =
      combine_hash(combine_hash(dataset_.get_parameters().seed, table), period_index) >> 1;
  // A prime above every account count, so that the multiplication permutes the ranks.
  constexpr std::uint64_t kPrime = 2'654'435'761;
  return (offset + kPrime * draw_index(random, rank_weights_, account_count)) % account_count;
}

bool Traffic::is_eligible_account(const Query& query) const {
  if (query.end_partition - query.first_partition > 1) return true;
  return dataset_.has_rows(query.table, query.first_partition, query.account) &&
         (query.kind != QueryKind::kPeakAccountLines ||
          dataset_.has_rows(query.table, end_partitions_[query.table] - 1, query.account));
}

void Traffic::draw_partitions(std::mt19937_64& random, Query& query) const {
  const bool is_daily =
      query.kind == QueryKind::kAccountLines && absl::Bernoulli(random, options_.daily_fraction);
  query.table =
      is_daily ? dataset_.get_daily_table()
               : draw_index(random, is_uniform(query.kind) ? table_size_weights_ : rank_weights_,
                            dataset_.get_parameters().table_count);
  const std::uint32_t first_partition = first_partitions_[query.table];
  const std::uint32_t end_partition = end_partitions_[query.table];
  const std::uint32_t age_count =
      std::min(end_partition - first_partition, dataset_.get_partition_count(query.table));
  const auto set_range = [&](std::uint32_t age, std::uint32_t partition_count) {
    query.end_partition = end_partition - age;
    query.first_partition = query.end_partition - std::min(partition_count, query.end_partition);
  };
  switch (query.kind) {
    case QueryKind::kLatestLines:
      query.end_partition = kNoEndPartition;
      return;
    case QueryKind::kMonthlyTotals:
      return set_range(0, kMonthsPerTotal);
    case QueryKind::kHistoryTotals:
      return set_range(0, kMonthsPerHistory);
    case QueryKind::kUniformAccountLines:
      return set_range(absl::Uniform(random, 0U, age_count), 1);
    case QueryKind::kPeakAccountLines:
      return set_range(absl::Uniform(random, 0U, 2U), 1);
    default:
      return set_range(draw_index(random, age_weights_, age_count), 1);
  }
}

Query Traffic::draw_query(std::mt19937_64& random, Duration elapsed,
                          std::uint64_t newest_lsn) const {
  const auto kind = static_cast<QueryKind>(draw_index(random, kind_weights_, kind_weights_.size()));
  return draw_query(kind, random, elapsed, newest_lsn);
}

Query Traffic::draw_query(QueryKind kind, std::mt19937_64& random, Duration elapsed,
                          std::uint64_t newest_lsn) const {
  Query query{.kind = kind};
  draw_partitions(random, query);
  do {
    query.account = draw_account(random, query, elapsed);
  } while (!is_eligible_account(query));
  query.invoice = absl::Uniform(random, 0U, kInvoicesPerAccount);
  if (absl::Bernoulli(random, options_.min_lsn_fraction)) query.min_lsn = newest_lsn;
  if (query.kind == QueryKind::kReport && options_.has_unique_reports) {
    query.price_margins = {absl::Uniform<std::uint16_t>(random),
                           absl::Uniform<std::uint16_t>(random)};
  }
  return query;
}

std::optional<Query> Traffic::draw_old_month_query(std::mt19937_64& random) const {
  const Query query = draw_query(QueryKind::kUniformAccountLines, random, {}, /*newest_lsn=*/0);
  const std::uint32_t age = end_partitions_[query.table] - query.end_partition;
  if (age < dataset_.get_partition_count(query.table) / 5) return std::nullopt;
  return query;
}

Query Traffic::make_all_totals_query(std::uint32_t table) const {
  return {QueryKind::kHistoryTotals, table, first_partitions_[table], end_partitions_[table]};
}

}  // namespace fenceline::bench
