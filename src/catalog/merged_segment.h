#pragma once

#include <vector>

#include "block_storage/partition_index.h"

/// A merged segment has the entries of index segments of many partitions, so that a lookup searches
/// it instead of them. It is a `.summary` object, whose children are its shards.
///
/// Invariant: it names each of its sources by an object ID, and has all entries of each. A source
/// is immutable and its ID is never reused, so no commit can make that false.
///
/// Race: a commit adds or removes segments during a merge, or afterwards. A lookup uses only the
/// sources that its table version has, and searches every other segment itself.
namespace fenceline {

struct MergedSegment {
  bool is_finished() const { return segment.shards.size() == std::size_t{1} << shard_bit_count; }
  std::size_t get_memory_size() const {
    return source_ids.size() * sizeof(ObjectId) + segment.shards.size() * sizeof(IndexShard);
  }

  /// The result of `SegmentView::get_id` for each source. A source that has left the table during
  /// the merge lacks entries, and has the default ID instead.
  std::vector<ObjectId> source_ids;
  /// Until the merge ends, it has only its first shards. An entry with empty keys stands for
  /// further entries that only its source has.
  IndexSegment segment;
  int shard_bit_count = 0;

  friend bool operator==(const MergedSegment&, const MergedSegment&) = default;
};

std::string encode_merged_segment(const MergedSegment& merged);
/// Whether the `.summary` object `bytes` is a merged segment, and not a summary of format 1.
bool is_merged_segment(std::string_view bytes);
[[nodiscard]] Result<MergedSegment> decode_merged_segment(std::string_view bytes);

}  // namespace fenceline
