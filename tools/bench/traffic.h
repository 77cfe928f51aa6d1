#pragma once

#include <array>
#include <atomic>
#include <random>
#include <vector>

#include "bench/database_state.h"
#include "bench/query.h"
#include "common/clock.h"

namespace fenceline::bench {

struct TrafficOptions {
  /// The relative frequency of each QueryKind.
  std::array<double, kMixKindCount> mix = {60, 20, 14.9, 5, 0.1};
  /// The same for kLatestLines and kHistoryTotals.
  double latest_lines_weight = 0;
  double history_totals_weight = 0;
  /// Of the popularity of tables and of accounts.
  double zipf_exponent = 0.99;
  /// Of the popularity of partitions by age.
  double age_exponent = 2;
  /// The fraction of kAccountLines queries that read the daily table.
  double daily_fraction = 0.01;
  double min_lsn_fraction = 0.1;
  /// After each such period, other accounts are the popular ones. 0 means never.
  double popularity_period_seconds = 0;
  /// If true, each report has one of 2^32 predicates, so that no result cache can answer it.
  bool has_unique_reports = false;
};

/// Draws the queries of the workload. Thread-safe.
class Traffic {
 public:
  /// The age of a partition counts from the newest one of its table in `state`.
  Traffic(const Dataset& dataset, const DatabaseState& state, const TrafficOptions& options);

  /// Makes the partition of `content` the newest of its table, unless a later one is known.
  /// After the drop of the oldest partition, no lookup of one month reads that one.
  void announce_partition(const PartitionContent& content);

  /// Returns by how many partitions the tables' newest ones have advanced in total.
  std::uint32_t get_added_partition_count() const { return added_partition_count_; }

  /// `elapsed` is the time since the traffic started. `newest_lsn` is the value for `min_lsn`.
  Query draw_query(std::mt19937_64& random, Duration elapsed, std::uint64_t newest_lsn) const;
  /// Like `draw_query`, for a given `kind` of the mix or kPeakAccountLines.
  Query draw_query(QueryKind kind, std::mt19937_64& random, Duration elapsed,
                   std::uint64_t newest_lsn) const;
  /// Returns a kUniformAccountLines query outside the newest fifth of the months, or nothing.
  std::optional<Query> draw_old_month_query(std::mt19937_64& random) const;
  /// Returns the query for each month's totals of one account of `table`, which has rows in all.
  Query make_all_totals_query(std::uint32_t table) const;

 private:
  /// Sets the table and the partitions of `query`.
  void draw_partitions(std::mt19937_64& random, Query& query) const;
  std::uint32_t draw_account(std::mt19937_64& random, const Query& query, Duration elapsed) const;
  bool is_eligible_account(const Query& query) const;

  const Dataset& dataset_;
  TrafficOptions options_;
  /// By table: the index after that of its newest partition.
  std::vector<std::atomic<std::uint32_t>> end_partitions_;
  /// By table: the index of its oldest partition.
  std::vector<std::atomic<std::uint32_t>> first_partitions_;
  std::atomic<std::uint32_t> added_partition_count_ = 0;
  // Cumulative weights. Any prefix of one is the distribution over that many values.
  std::vector<double> kind_weights_;
  std::vector<double> rank_weights_;
  std::vector<double> age_weights_;
  std::vector<double> table_size_weights_;
};

}  // namespace fenceline::bench
