#include "bench/correction_log.h"

#include <algorithm>
#include <ranges>

namespace fenceline::bench {
namespace {

/// Bounds the search, which tries each subset of the corrections without an exact LSN. Any further
/// ones count as committed at their highest possible LSN, which can only reject a right answer.
constexpr std::size_t kMaximumInexactCount = 12;

}  // namespace

CorrectionLog::CorrectionLog(std::vector<Correction> corrections)
    : corrections_(std::move(corrections)), states_(corrections_.size()) {
  for (const auto& [index, correction] : std::views::enumerate(corrections_)) {
    indexes_by_table_and_account_[{correction.table, correction.account}].push_back(index);
    indexes_by_table_and_partition_[{correction.table, correction.partition}].push_back(index);
  }
}

std::vector<LsnBounds> CorrectionLog::get_commits() const {
  std::vector<LsnBounds> commits;
  for (const CommitState& state : states_)
    commits.push_back(state.is_submitted ? state.lsn : LsnBounds{.lowest = LsnBounds().highest});
  return commits;
}

std::vector<std::uint32_t> CorrectionLog::find_submitted_corrections(const Query& query) const {
  const bool reads_all_accounts = query.reads_all_accounts();
  const IndexMap& map =
      reads_all_accounts ? indexes_by_table_and_partition_ : indexes_by_table_and_account_;
  const auto entry =
      map.find({query.table, reads_all_accounts ? query.first_partition : query.account});
  if (entry == map.end()) return {};
  const auto is_relevant = [&](std::uint32_t index) {
    return states_[index].is_submitted && query.reads_partition(corrections_[index].partition);
  };
  std::vector<std::uint32_t> indexes;
  std::ranges::copy_if(entry->second, std::back_inserter(indexes), is_relevant);
  return indexes;
}

std::optional<std::uint64_t> CorrectionLog::find_lowest_position(
    std::vector<std::uint32_t> indexes, std::uint64_t lower_bound,
    PositionFinder find_position) const {
  constexpr std::uint64_t kNoPosition = LsnBounds().highest;
  const auto get_highest_lsn = [&](std::uint32_t index) { return states_[index].lsn.highest; };
  std::ranges::sort(indexes, {}, get_highest_lsn);
  std::vector<std::uint32_t> exact_indexes;
  std::vector<std::uint32_t> inexact_indexes;
  for (const std::uint32_t index : indexes) {
    const bool is_inexact = states_[index].lsn.lowest < get_highest_lsn(index) &&
                            inexact_indexes.size() < kMaximumInexactCount;
    (is_inexact ? inexact_indexes : exact_indexes).push_back(index);
  }

  std::uint64_t lowest_position = kNoPosition;
  for (std::uint32_t subset = 0; subset < 1U << inexact_indexes.size(); ++subset) {
    // `visible` can be the state of the positions in [start, end).
    std::vector<Correction> visible;
    std::uint64_t start = lower_bound;
    std::uint64_t subset_end = kNoPosition;
    for (const auto& [bit, index] : std::views::enumerate(inexact_indexes)) {
      if ((subset >> bit & 1) != 0) {
        visible.push_back(corrections_[index]);
        start = std::max(start, states_[index].lsn.lowest);
      } else {
        subset_end = std::min(subset_end, get_highest_lsn(index));
      }
    }
    const auto search_until = [&](std::uint64_t next_lsn) {
      const std::uint64_t end = std::min({next_lsn, subset_end, lowest_position});
      if (start >= end) return;
      const std::uint64_t position = find_position(visible, start).value_or(kNoPosition);
      if (position < end) lowest_position = position;
    };
    for (const std::uint32_t index : exact_indexes) {
      search_until(get_highest_lsn(index));
      visible.push_back(corrections_[index]);
      start = std::max(start, get_highest_lsn(index));
    }
    search_until(kNoPosition);
  }
  return lowest_position == kNoPosition ? std::nullopt : std::optional(lowest_position);
}

}  // namespace fenceline::bench
