#include "maintenance/merge_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

namespace fenceline {
namespace {

constexpr std::size_t kShardSize = 4 << 20;
constexpr MergeLimits kLimits{.max_memory_size = 32 * kShardSize};

/// The segments of a table's months.
class TableModel {
 public:
  void drop_month(int month) {
    for (Segment& segment : segments_) segment.entry_counts.erase(month);
    std::erase_if(segments_, [](const Segment& segment) { return segment.entry_counts.empty(); });
  }

  void add_segments(int month, std::size_t count, std::uint64_t entry_count) {
    segments_.insert(segments_.end(), count, {{{month, entry_count}}, entry_count});
  }

  /// Returns the number of entries that were written.
  std::uint64_t run_merges() {
    for (std::uint64_t written_count = 0;;) {
      std::ranges::sort(segments_, {}, &Segment::count_live_entries);
      std::vector<MergeCandidate> candidates;
      for (const Segment& segment : segments_)
        candidates.push_back({segment.count_live_entries(), segment.stored_count, kShardSize});
      const auto inputs = select_merge_inputs(candidates, kLimits);
      if (inputs.empty()) return written_count;
      EXPECT_LE(inputs.size() * kShardSize, kLimits.max_memory_size);
      const auto first = segments_.begin() + (inputs.data() - candidates.data());
      Segment merged;
      for (const Segment& input : std::span(first, inputs.size())) {
        for (const auto& [month, count] : input.entry_counts) merged.entry_counts[month] += count;
      }
      written_count += merged.stored_count = merged.count_live_entries();
      segments_.erase(first, first + std::ssize(inputs));
      segments_.push_back(merged);
    }
  }

  std::size_t count_segments() const { return segments_.size(); }

 private:
  struct Segment {
    std::uint64_t count_live_entries() const {
      std::uint64_t total = 0;
      for (const auto& [month, count] : entry_counts) total += count;
      return total;
    }

    /// By month.
    std::map<int, std::uint64_t> entry_counts;
    std::uint64_t stored_count = 0;
  };

  std::vector<Segment> segments_;
};

TEST(MergePolicy, keeps_two_segments_at_a_bounded_cost_for_each_new_month) {
  // Months of 224 MB and of 215 GB.
  for (const auto& [segment_count, entry_count] :
       {std::pair(1UZ, 800'000UZ), std::pair(48UZ, 16'000'000UZ)}) {
    const std::uint64_t month_size = segment_count * entry_count;
    TableModel table;
    for (int month = 0; month < 120; ++month) table.add_segments(month, segment_count, entry_count);
    EXPECT_LE(table.run_merges(), month_size * 120 * 3);
    std::uint64_t written_count = 0;
    std::uint64_t loaded_count = 0;
    for (int month = 120; month < 240; ++month) {
      table.drop_month(month - 120);
      for (const int exchanged : {month, month, month - 1, month - 3}) {
        table.drop_month(exchanged);
        table.add_segments(exchanged, segment_count, entry_count);
        loaded_count += month_size;
        written_count += table.run_merges();
        ASSERT_LE(table.count_segments(), 2U) << month;
      }
    }
    EXPECT_LE(written_count, 12 * loaded_count);
  }
}

TEST(MergePolicy, rewrites_no_large_segment_for_small_changes) {
  TableModel table;
  table.add_segments(0, 1, 90'000'000'000);
  table.add_segments(1, 1, 5'000'000'000);
  std::uint64_t written_count = 0;
  for (int change = 0; change < 10'000; ++change) {
    table.add_segments(2, 1, 1000);
    written_count += table.run_merges();
    ASSERT_LE(table.count_segments(), 13U);
  }
  EXPECT_LE(written_count, 10'000ULL * 1000 * 32);
}

}  // namespace
}  // namespace fenceline
