#pragma once

#include <fmt/format.h>

#include <memory>
#include <random>
#include <vector>

#include "residency/popularity_model.h"

namespace fenceline {

inline constexpr int kMonthCount = 120;
/// The columns 1 and 2.
inline constexpr ColumnMask kTotalsColumns = 0b110;

inline EncodedKey make_month_bound(int month) { return fmt::format("{:04}", month); }

/// The months [0, `month_count`), whose metadata is 2% of their blocks.
inline std::shared_ptr<const TableLayout> make_monthly_layout(std::uint64_t partition_bytes,
                                                              int month_count = kMonthCount) {
  TableLayout layout;
  for (int month = 0; month < month_count; ++month)
    layout.emplace_back(make_month_bound(month), partition_bytes, partition_bytes / 50);
  return std::make_shared<const TableLayout>(std::move(layout));
}

/// Samples the benchmark's mix of queries. A table's popularity is proportional to its size.
inline std::vector<PartitionReadCount> sample_billing_reads(const TableLayouts& tables,
                                                            double query_count,
                                                            std::mt19937_64& generator) {
  double total_bytes = 0;
  for (const auto& [id, layout] : tables) total_bytes += sum_bytes(*layout);
  std::vector<PartitionReadCount> counts;
  for (const auto& [id, layout] : tables) {
    const double table_count = query_count * sum_bytes(*layout) / total_bytes;
    const std::uint64_t totals_count =
        std::poisson_distribution<std::uint64_t>(0.15 * table_count)(generator);
    for (std::size_t age = 0; age < layout->size(); ++age) {
      const double share = 0.49 / static_cast<double>((age + 1) * (age + 1)) + 0.05 / kMonthCount;
      const std::uint64_t count =
          std::poisson_distribution<std::uint64_t>(share * table_count)(generator);
      const EncodedKey& bound = layout->rbegin()[static_cast<int>(age)].lower_bound;
      if (age < 12 && totals_count > 0)
        counts.emplace_back(id, bound, totals_count, kTotalsColumns);
      if (count > 0) counts.emplace_back(id, bound, count);
    }
  }
  return counts;
}

}  // namespace fenceline
