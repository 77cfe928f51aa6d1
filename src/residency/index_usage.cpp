#include "residency/index_usage.h"

#include <ranges>

namespace fenceline {
namespace {

constexpr double kMinSampleCount = 1000;
/// A table with fewer sampled reads is mostly estimated from the other tables with an index on the
/// same column ID, which usually have the same schema.
constexpr double kPooledPriorWeight = 24;
/// The probes that sampling can plausibly have missed. Tables share them by their reads.
constexpr double kUnsampledProbeCount = 4;

}  // namespace

void IndexUsage::add_partition_reads(TableId table, double count) {
  tables_[table].read_count += count;
  read_count_ += count;
  lifetime_read_count_ += count;
}

void IndexUsage::add_probes(TableId table, ColumnMask column, double count) {
  tables_[table].probe_counts[column] += count;
}

void IndexUsage::scale_counts(double factor) {
  read_count_ *= factor;
  for (TableCounts& table : tables_ | std::views::values) {
    table.read_count *= factor;
    for (double& count : table.probe_counts | std::views::values) count *= factor;
  }
}

bool IndexUsage::has_enough_samples() const { return lifetime_read_count_ >= kMinSampleCount; }

std::pair<double, double> IndexUsage::get_counts(const IndexCandidate& index) const {
  const auto table = tables_.find(index.table);
  if (table == tables_.end()) return {};
  const auto probes = table->second.probe_counts.find(index.column);
  return {table->second.read_count,
          probes == table->second.probe_counts.end() ? 0 : probes->second};
}

std::vector<double> IndexUsage::estimate_probe_shares(
    std::span<const IndexCandidate> indexes) const {
  std::map<ColumnMask, std::pair<double, double>> pooled_counts;
  for (const IndexCandidate& index : indexes) {
    const auto [read_count, probe_count] = get_counts(index);
    pooled_counts[index.column].first += read_count;
    pooled_counts[index.column].second += probe_count;
  }
  const double total_count = read_count_ + 1;
  std::vector<double> shares;
  shares.reserve(indexes.size());
  for (const IndexCandidate& index : indexes) {
    const auto [read_count, probe_count] = get_counts(index);
    const auto [pooled_read_count, pooled_probe_count] = pooled_counts.at(index.column);
    const double prior_fraction = (pooled_probe_count + 1) / (pooled_read_count + 1) *
                                  kPooledPriorWeight / (read_count + kPooledPriorWeight);
    const double prior_share =
        index.table_share * (prior_fraction + kUnsampledProbeCount / total_count);
    shares.push_back(probe_count / total_count + (index.is_held ? prior_share : 0));
  }
  return shares;
}

}  // namespace fenceline
