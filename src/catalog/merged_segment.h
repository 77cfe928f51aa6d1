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

  /// The result of `SegmentView::get_id` for each source. A source that has left the table during
  /// the merge lacks entries, and has the default ID instead.
  std::vector<ObjectId> source_ids;
  /// Until the merge ends, it has only its first shards. An entry with empty keys stands for
  /// further entries that only its source has.
  IndexSegment segment;
  int shard_bit_count = 0;

  friend bool operator==(const MergedSegment&, const MergedSegment&) = default;
};

/// A MergedSegment whose shards keep their stored form, which takes a third of the memory.
struct PackedMergedSegment {
  static constexpr std::size_t kShardsPerOffset = 8;

  bool is_finished() const { return shard_count == std::size_t{1} << shard_bit_count; }
  std::size_t get_memory_size() const {
    return std::span(source_ids).size_bytes() + shards.size() + std::span(offsets).size_bytes();
  }
  /// The shard of `hash` must be written.
  IndexShard select_shard(std::uint64_t hash) const;
  IndexSegment unpack_segment() const {
    return SegmentView{entry_count, shards, hash_bit_count}.unpack_segment();
  }
  MergedSegment unpack_merged_segment() const {
    return {source_ids, unpack_segment(), shard_bit_count};
  }

  std::vector<ObjectId> source_ids;
  std::uint64_t entry_count = 0;
  int hash_bit_count = 0;
  int shard_bit_count = 0;
  std::size_t shard_count = 0;
  std::string shards;
  /// In `shards`, of every `kShardsPerOffset`th record.
  std::vector<std::uint32_t> offsets;
};

std::string encode_merged_segment(const MergedSegment& merged);
/// Whether the `.summary` object `bytes` is a merged segment, and not a summary of format 1.
bool is_merged_segment(std::string_view bytes);
[[nodiscard]] Result<MergedSegment> decode_merged_segment(std::string_view bytes);
[[nodiscard]] Result<PackedMergedSegment> decode_packed_merged_segment(std::string_view bytes);

}  // namespace fenceline
