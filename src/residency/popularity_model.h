#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "cache/residency_plan.h"
#include "common/clock.h"
#include "residency/index_usage.h"
#include "residency/table_layout.h"

namespace fenceline {

struct PartitionReadCount {
  TableId table;
  /// With `kIndexProbeBound`, this counts the probes of the index of `columns` instead.
  EncodedKey lower_bound;
  /// The number of sampled statements that read the partition, not scaled by the sampling rate,
  /// which must be the same for all partitions.
  std::uint64_t sample_count = 0;
  ColumnMask columns = kAllColumns;
};

/// Estimates how the reads divide among partitions. Counts belong to an age, not to a partition, so
/// a new partition takes over the popularity of the previous newest one, which takes over that of
/// its predecessor. Deterministic; performs no I/O.
class PopularityModel {
 public:
  explicit PopularityModel(Duration half_life = std::chrono::minutes(5)) : half_life_(half_life) {}

  /// Ignores partitions that are not in `tables`. Earlier counts decay, but only as far as new ones
  /// replace them once few are left, so an idle database keeps its estimates.
  void record_reads(const TableLayouts& tables, std::span<const PartitionReadCount> counts,
                    TimePoint now);

  /// Replaces the counts of the partitions with ones that correspond to the priorities of `plan`.
  void seed_from_plan(const TableLayouts& tables, const ResidencyPlan& plan);

  /// Returns the share of all reads for each partition of each table, in the order of `tables`.
  /// Without any counts, the shares are proportional to a table's size, and fall with age.
  std::vector<float> estimate_read_shares(const TableLayouts& tables) const;

  /// Returns the share of the reads of `table` that need exactly each frequent set of columns.
  std::map<ColumnMask, double> estimate_column_shares(TableId table) const;
  /// Returns, by age, the fraction of a partition's reads that need only `columns`.
  std::vector<float> estimate_narrow_fractions(TableId table, std::size_t partition_count,
                                               ColumnMask columns) const;
  const IndexUsage& get_index_usage() const { return index_usage_; }

 private:
  void add_count(TableId table, std::size_t age, ColumnMask columns, double count);
  void scale_counts(double factor);
  void decay_counts(const TableLayouts& tables, TimePoint now);
  std::span<const double> get_counts(TableId table, std::size_t partition_count) const;
  /// Returns the relative number of reads for each age, within a table.
  std::vector<double> estimate_age_profile(const TableLayouts& tables) const;

  Duration half_life_;
  /// Indexed by age.
  absl::flat_hash_map<TableId, std::vector<double>> counts_;
  /// The part of `counts_` that belongs to each frequent set of columns.
  absl::flat_hash_map<TableId, std::map<ColumnMask, std::vector<double>>> column_counts_;
  IndexUsage index_usage_;
  std::optional<TimePoint> decay_time_;
  /// The sum of `counts_` at `decay_time_`, and the samples that were added since.
  double decayed_total_ = 0;
  double added_total_ = 0;
};

}  // namespace fenceline
