#pragma once

#include <algorithm>

#include "block_storage/column_summary.h"

namespace fenceline {

/// Reading this many row groups at once is faster than an index page and then a row group.
inline constexpr std::size_t kMaxOverlapCount = 2;

/// Whether no value of `column` lies within more than `kMaxOverlapCount` of `summary_lists`.
bool has_ordered_bounds(std::ranges::sized_range auto&& summary_lists, ColumnId column) {
  if (std::ranges::size(summary_lists) <= kMaxOverlapCount) return true;
  std::vector<std::string_view> minimums;
  std::vector<std::string_view> maximums;
  for (const auto& summaries : summary_lists) {
    const std::optional<SummaryView> summary = find_summary(summaries, column);
    if (!summary) return false;
    if (summary->minimum.empty()) continue;
    minimums.push_back(summary->minimum);
    maximums.push_back(summary->maximum);
  }
  std::ranges::sort(minimums);
  std::ranges::sort(maximums);
  for (std::size_t index = kMaxOverlapCount; index < minimums.size(); ++index) {
    if (minimums[index] <= maximums[index - kMaxOverlapCount]) return false;
  }
  return true;
}

}  // namespace fenceline
