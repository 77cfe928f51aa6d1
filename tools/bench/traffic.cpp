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

}  // namespace

Traffic::Traffic(const Dataset& dataset, const DatabaseState& state, const TrafficOptions& options)
    : dataset_(dataset), options_(options), end_partitions_(dataset.get_table_count()) {
  for (std::uint32_t table = 0; table < dataset.get_table_count(); ++table) {
    end_partitions_[table] = state.get_end_partition(table);
  }
  const DatasetParameters& parameters = dataset.get_parameters();
  kind_weights_ = accumulate_weights(kMixKindCount, [&](auto kind) { return options.mix[kind]; });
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
  std::atomic<std::uint32_t>& end_partition = end_partitions_[content.table];
  for (std::uint32_t known_end = end_partition; known_end <= content.partition;) {
    if (end_partition.compare_exchange_weak(known_end, content.partition + 1)) {
      added_partition_count_ += content.partition + 1 - known_end;
      break;
    }
  }
}

std::uint32_t Traffic::draw_account(std::mt19937_64& random, std::uint32_t table,
                                    Duration elapsed) const {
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

Query Traffic::draw_query(std::mt19937_64& random, Duration elapsed,
                          std::uint64_t newest_lsn) const {
  const std::uint32_t table_count = dataset_.get_parameters().table_count;
  Query query{.kind = static_cast<QueryKind>(draw_index(random, kind_weights_, kMixKindCount))};
  std::uint32_t age = 0;
  if (query.kind == QueryKind::kUniformAccountLines) {
    query.table = draw_index(random, table_size_weights_, table_count);
    query.account = absl::Uniform(random, 0U, dataset_.get_account_count(query.table));
    age = absl::Uniform(random, 0U, dataset_.get_partition_count(query.table));
  } else {
    const bool is_daily =
        query.kind == QueryKind::kAccountLines && absl::Bernoulli(random, options_.daily_fraction);
    query.table =
        is_daily ? dataset_.get_daily_table() : draw_index(random, rank_weights_, table_count);
    query.account = draw_account(random, query.table, elapsed);
    if (query.kind != QueryKind::kMonthlyTotals) {
      age = draw_index(random, age_weights_, dataset_.get_partition_count(query.table));
    }
  }
  query.end_partition = end_partitions_[query.table] - age;
  query.first_partition =
      query.end_partition - (query.kind == QueryKind::kMonthlyTotals ? kMonthsPerTotal : 1);
  query.invoice = absl::Uniform(random, 0U, kInvoicesPerAccount);
  if (absl::Bernoulli(random, options_.min_lsn_fraction)) query.min_lsn = newest_lsn;
  if (query.kind == QueryKind::kReport && options_.has_unique_reports) {
    query.price_margins = {absl::Uniform<std::uint16_t>(random),
                           absl::Uniform<std::uint16_t>(random)};
  }
  return query;
}

}  // namespace fenceline::bench
