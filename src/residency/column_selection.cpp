#include "residency/column_selection.h"

#include <ranges>

namespace fenceline {
namespace {

constexpr double kMinImprovement = 0.1;

}  // namespace

double sum_column_sizes(std::span<const ColumnSize> sizes, ColumnMask columns) {
  double sum = 0;
  for (const auto& [column, fraction] : sizes) {
    if (is_subset(get_column_bit(column), columns)) sum += fraction;
  }
  return sum;
}

ColumnMask select_narrow_columns(const std::map<ColumnMask, double>& read_shares,
                                 std::span<const ColumnSize> sizes, ColumnMask previous) {
  const double total_size = sum_column_sizes(sizes, kAllColumns);
  if (total_size <= 0) return 0;
  const auto compute_score = [&](ColumnMask columns) {
    double score = -sum_column_sizes(sizes, columns) / total_size;
    for (const auto& [read_columns, share] : read_shares)
      score += is_subset(read_columns, columns) ? share : 0;
    return score;
  };
  // Each step adds the columns of one more kind of read.
  ColumnMask best = 0;
  for (ColumnMask columns = 0;;) {
    std::optional<std::pair<double, ColumnMask>> next;
    for (const ColumnMask added : std::views::keys(read_shares)) {
      if (is_subset(added, columns)) continue;
      next =
          std::max(next, std::optional(std::pair(compute_score(columns | added), columns | added)));
    }
    if (!next) break;
    columns = next->second;
    if (next->first > compute_score(best)) best = columns;
  }
  return compute_score(best) > compute_score(previous) + kMinImprovement ? best : previous;
}

}  // namespace fenceline
