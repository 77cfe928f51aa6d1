#pragma once

#include <cstdint>
#include <span>

/// Decides which index segments are merged. See journal/merged-index-segments.md.
namespace fenceline {

/// A segment that lookups search: a merged one, or one of a partition.
struct MergeCandidate {
  /// Of the sources that the table still has.
  std::uint64_t live_entry_count = 0;
  std::uint64_t stored_entry_count = 0;
  /// What a merge holds of it.
  std::size_t memory_size = 0;
};

struct MergeLimits {
  /// A lookup reads one page of each large segment, and only the directory of a small one.
  std::size_t max_large_count = 2;
  std::size_t max_memory_size = 0;
};

/// Returns the hash bits of a new merged segment, with which at most one lookup in 1,024 has a
/// false match among `table_entry_count` entries.
int choose_hash_bit_count(std::uint64_t table_entry_count);

/// Whether a lookup must read a page or a filter of a segment with `entry_count` entries.
bool is_large_segment(std::uint64_t entry_count);

/// Returns the inputs of the next merge, or an empty span. `candidates` ascend by live entries.
std::span<const MergeCandidate> select_merge_inputs(std::span<const MergeCandidate> candidates,
                                                    MergeLimits limits);

}  // namespace fenceline
