#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>

#include "cache/column_mask.h"

namespace fenceline {

struct IndexCandidate {
  TableId table;
  /// The bit of the indexed column.
  ColumnMask column = 0;
  /// The table's share of the reads of all partitions.
  double table_share = 0;
  /// Whether the previous plan holds the index. A new index counts as held.
  bool is_held = true;
};

/// Counts the sampled probes of each index, and the sampled reads of partitions that they are
/// compared with. Unlike those of PopularityModel, the counts are never seeded. Deterministic.
class IndexUsage {
 public:
  void add_partition_reads(TableId table, double count);
  void add_probes(TableId table, ColumnMask column, double count);
  /// Multiplies all counts by `factor`, and forgets the tables for which `is_dropped` is true.
  void decay_counts(double factor, const auto& is_dropped) {
    absl::erase_if(tables_, is_dropped);
    scale_counts(factor);
  }

  /// False until there are enough samples to show that an index is unused, as after a takeover.
  bool has_enough_samples() const;
  /// Returns the probes of each index for each read of any partition. The estimate of a held index
  /// is optimistic, so that a lack of samples does not evict it.
  std::vector<double> estimate_probe_shares(std::span<const IndexCandidate> indexes) const;

 private:
  struct TableCounts {
    double read_count = 0;
    std::map<ColumnMask, double> probe_counts;
  };

  void scale_counts(double factor);
  /// Returns the reads of the index's table, and the probes of the index.
  std::pair<double, double> get_counts(const IndexCandidate& index) const;

  absl::flat_hash_map<TableId, TableCounts> tables_;
  /// The sum of each `read_count`, and the same without decay.
  double read_count_ = 0;
  double lifetime_read_count_ = 0;
};

}  // namespace fenceline
