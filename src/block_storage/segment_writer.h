#pragma once

#include <span>
#include <vector>

#include "block_storage/index_entries.h"
#include "block_storage/partition_index.h"
#include "block_storage/writer_services.h"

namespace fenceline {

/// Bounds the time of a merge within a statement.
inline constexpr std::uint64_t kMaxMergedEntryCount = 1 << 24;

/// Returns how many of the last segments, whose entry counts are `entry_counts`, should be merged:
/// 1 for no merge. The counts then fall geometrically, up to a limit that bounds one merge's time.
std::size_t count_merged_segments(std::span<const std::uint64_t> entry_counts);

/// A segment whose entries `write_shards` copies.
struct MergeInput {
  IndexSegment segment;
  /// Empty unless the result is a merged segment. Otherwise maps the source of each entry to its
  /// new source, or to nothing if the entry is omitted.
  std::vector<std::optional<std::uint32_t>> new_sources;
};

/// A merged segment has at most this many entries for one hash and source, and then one with empty
/// keys. So a frequent value makes no page grow with the table's rows.
inline constexpr std::size_t kMaxMergedLocatorCount = 8;

/// Writes the shards [first_shard, end_shard) of a segment with the entries of `inputs` and
/// `lists`. Holds one shard of each input in memory. Errors: kCorruptData if an input has more
/// shards or fewer hash bits than `layout`.
Task<Result<std::vector<IndexShard>>> write_shards(WriterServices services, SegmentLayout layout,
                                                   std::size_t first_shard, std::size_t end_shard,
                                                   std::span<const MergeInput> inputs,
                                                   std::span<const EntryList> lists);

/// Writes one segment with the entries of `segments` and `lists`, and discards `segments`. Holds
/// one shard of each in memory.
Task<Result<IndexSegment>> write_segment(WriterServices services,
                                         std::vector<IndexSegment> segments,
                                         std::vector<EntryList> lists);

/// Appends a segment with the entries of `lists` to `segments`, and merges it with its predecessors
/// according to `count_merged_segments`.
Task<Status> append_segment(WriterServices services, std::vector<IndexSegment>& segments,
                            std::vector<EntryList> lists);

/// Applies `count_merged_segments` to each of `segments`, from the last to the first.
Task<Status> merge_segments(WriterServices services, std::vector<IndexSegment>& segments);

/// Merges `segments` into as few as their size limit allows.
Task<Result<std::vector<IndexSegment>>> compact_segments(WriterServices services,
                                                         std::vector<IndexSegment> segments);

/// Applies `compact_segments` to each finished index that is not ordered.
/// It copies all entries, so call it only after a load that wrote most of them.
Task<Result<PartitionContent>> compact_indexes(WriterServices services, PartitionContent content);

void discard_segments(ObjectSink& sink, std::span<const IndexSegment> segments);

}  // namespace fenceline
