#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "block_storage/index_page.h"
#include "block_storage/partition_content.h"

/// A partition has one index for each indexed column. It maps the hash of a value to locators: key
/// ranges that together hold every row with that value. These are the descriptors that the
/// partition map stores. See journal/partition-index.md.
namespace fenceline {

/// One index object, which holds an interval of the hashes. See index_shard.h.
struct IndexShard {
  ObjectReference object;
  /// The end of the object.
  Extent directory;

  friend bool operator==(const IndexShard&, const IndexShard&) = default;
};

/// The entries of some of a partition's rows. Immutable.
struct IndexSegment {
  const IndexShard& select_shard(std::uint64_t hash) const;

  std::uint64_t entry_count = 0;
  /// In the order of their hash intervals, which are equal in size. Their number is a power of 2.
  std::vector<IndexShard> shards;
  /// The leading bits of each hash that it stores.
  int hash_bit_count = kMaxHashBitCount;

  friend bool operator==(const IndexSegment&, const IndexSegment&) = default;
};

/// An IndexSegment that refers to the bytes of a partition's content.
struct SegmentView {
  /// The ID of its first shard, which no other segment has.
  ObjectId get_id() const;
  IndexShard select_shard(std::uint64_t hash) const;
  IndexSegment unpack_segment() const;

  std::uint64_t entry_count = 0;
  /// Packed.
  std::string_view shards;
  int hash_bit_count = kMaxHashBitCount;
};

using SegmentViews = absl::InlinedVector<SegmentView, 4>;

std::string pack_segments(std::span<const IndexSegment> segments);
SegmentViews list_segments(std::string_view packed);

/// The state of an index that lacks entries of old rows. See index_backfill.h.
struct BackfillState {
  /// The transaction that began the backfill, or that last moved the content between partitions.
  TransactionId id;
  /// Only blocks before this position can lack entries. Empty before the first step.
  EncodedKey end_position;
  /// The rows before `end_position` at the last step. Only for reports of progress.
  std::uint64_t remaining_row_count = 0;
  /// The number of leading segments that the backfill wrote. Writers do not merge those.
  std::uint64_t segment_count = 0;

  friend bool operator==(const BackfillState&, const BackfillState&) = default;
};

struct PartitionIndex {
  ColumnId column;
  /// Whether the bounds of the blocks and row groups locate each value without the index.
  bool is_ordered = true;
  /// The rows that were deleted, or inserted between others, since the index was built. They leave
  /// stale entries and imprecise locators.
  std::uint64_t changed_row_count = 0;
  /// A small, ordered partition has no segments. It may have a filter of its values instead; see
  /// hash_filter.h.
  std::string filter;
  /// The oldest comes first.
  std::vector<IndexSegment> segments;
  /// Set if the index is unfinished. Its column can also have a finished one, which it replaces.
  std::optional<BackfillState> backfill;
  /// Empty, or an index page with the entries of the latest small changes, which no segment has.
  std::string inline_page;

  friend bool operator==(const PartitionIndex&, const PartitionIndex&) = default;
};

/// Removes and returns the segments of `BackfillState::segment_count`.
std::vector<IndexSegment> take_backfilled_segments(PartitionIndex& index);

/// A PartitionIndex that refers to the bytes of a partition's content.
struct IndexView {
  ColumnId column;
  bool is_ordered = true;
  std::uint64_t changed_row_count = 0;
  std::string_view filter;
  /// Packed.
  std::string_view segments;
  /// Packed. Empty if the index is finished.
  std::string_view backfill;
  std::string_view inline_page;
};

std::uint64_t hash_index_value(std::string_view encoded_value);

/// Returns the stored form of a list of indexes, which `find_index` searches in place.
std::string pack_indexes(std::span<const PartitionIndex> indexes);
std::vector<PartitionIndex> unpack_indexes(std::string_view packed);
/// Returns the finished index of `column`, if there is one.
std::optional<IndexView> find_index(std::string_view packed, ColumnId column);
/// Returns the state of the unfinished index of `column`, if there is one.
std::optional<BackfillState> find_backfill(std::string_view packed, ColumnId column);

/// The hashes in [first, last].
struct HashInterval {
  std::uint64_t first = 0;
  std::uint64_t last = std::numeric_limits<std::uint64_t>::max();
};

/// Returns the index objects of `content` that hold hashes of `interval`. Reads nothing.
std::vector<ObjectReference> list_index_objects(const ContentView& content,
                                                HashInterval interval = {});

/// What the owner of a hash interval holds of one index object.
struct IndexPart {
  /// The whole object, or its directory if other intervals share the object.
  Extent extent;
  /// With a directory, the hashes of the pages and filters that the owner holds too.
  std::optional<HashInterval> page_hashes;
};

/// Returns one part for each object of `list_index_objects`.
std::vector<IndexPart> list_index_parts(const ContentView& content, HashInterval interval = {});
/// The size of all index objects of `content`.
std::uint64_t compute_index_size(const ContentView& content);

}  // namespace fenceline
