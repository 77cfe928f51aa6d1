#include "maintenance/merge_policy.h"

#include <algorithm>
#include <bit>

#include "block_storage/index_shard.h"

namespace fenceline {
namespace {

constexpr int kSpareHashBitCount = 10;
constexpr std::size_t kMaxSmallCount = 8;
/// A merge takes the next candidate if that has at most this many times the entries of its inputs
/// so far. The first ratio applies while too many large segments would remain, and bounds the work
/// for each new entry. The second keeps the smaller of two merged segments cheap to rewrite.
constexpr std::uint64_t kRequiredMergeRatio = 16;
constexpr std::uint64_t kOptionalMergeRatio = 8;
/// A merge may have this many inputs whatever their memory.
constexpr std::size_t kMinInputLimit = 4;

/// Returns the end of the merge that has at least the first `end` candidates.
std::size_t extend_merge(std::span<const MergeCandidate> candidates, std::size_t end,
                         std::size_t max_large_count) {
  std::uint64_t total = 0;
  for (const MergeCandidate& input : candidates.first(end)) total += input.live_entry_count;
  for (; end < candidates.size(); total += candidates[end++].live_entry_count) {
    const bool is_required = is_large_segment(total) && candidates.size() - end >= max_large_count;
    const std::uint64_t ratio = is_required ? kRequiredMergeRatio : kOptionalMergeRatio;
    if (candidates[end].live_entry_count > ratio * total) break;
  }
  return end;
}

/// Returns how many of the smallest candidates should become one segment, or 0.
std::size_t count_surplus_inputs(std::span<const MergeCandidate> candidates,
                                 std::size_t max_large_count) {
  const auto small_count = static_cast<std::size_t>(
      std::ranges::find_if(candidates, is_large_segment, &MergeCandidate::live_entry_count) -
      candidates.begin());
  for (std::size_t first = small_count; first + max_large_count < candidates.size(); ++first) {
    const std::size_t end = extend_merge(candidates, first + 1, max_large_count);
    if (end > first + 1) return end;
  }
  return small_count > kMaxSmallCount ? extend_merge(candidates, small_count, max_large_count) : 0;
}

}  // namespace

int choose_hash_bit_count(std::uint64_t table_entry_count) {
  return std::clamp<int>(std::bit_width(table_entry_count) + kSpareHashBitCount, kMinHashBitCount,
                         kMaxHashBitCount);
}

bool is_large_segment(std::uint64_t entry_count) {
  return !SegmentLayout::choose_layout(entry_count).has_inline_filter();
}

std::span<const MergeCandidate> select_merge_inputs(std::span<const MergeCandidate> candidates,
                                                    MergeLimits limits) {
  const std::size_t surplus_count = count_surplus_inputs(candidates, limits.max_large_count);
  std::size_t count = 0;
  for (std::size_t memory_size = 0; count < surplus_count; ++count) {
    memory_size += candidates[count].memory_size;
    if (count >= kMinInputLimit && memory_size > limits.max_memory_size) break;
  }
  if (count > 0) return candidates.first(count);
  const auto sparse = std::ranges::find_if(candidates, [](const MergeCandidate& candidate) {
    return candidate.live_entry_count < candidate.stored_entry_count / 4 * 3;
  });
  return {sparse, sparse == candidates.end() ? 0U : 1U};
}

}  // namespace fenceline
