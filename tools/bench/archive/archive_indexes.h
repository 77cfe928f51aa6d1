#pragma once

#include <map>

#include "bench/archive/archive_blocks.h"
#include "catalog/merged_segment.h"

/// The indexes of the archive have their real layout and size, but all shards of a segment are
/// aliases of one object. A shard does not store the hash bits that select it, so that object is
/// valid as each of them. It has the entries of the rows with an invoice number, and is filled up
/// with random ones, which are like the stale entries that deletions leave.
///
/// A filter does depend on those bits. Lookups read none of a segment that is merged, and the
/// unmerged month of `run_archive_job` has its invoice numbers in distinct shards.
namespace fenceline::bench {

/// Not thread-safe, except for its const methods.
class ArchiveIndexes {
 public:
  /// The counter of a shard's ID ends with the three hexadecimal digits of its object's number.
  static constexpr int kObjectNumberBitCount = 12;

  /// Describes a segment apart from its IDs.
  struct SegmentPlan {
    std::uint64_t entry_count = 0;
    SegmentLayout layout;
    std::uint32_t object_number = 0;
    /// If true, the shards are the objects from `object_number` on.
    bool has_distinct_shards = false;
  };

  explicit ArchiveIndexes(const ArchiveLayout& layout) : layout_(layout) {}

  /// Returns the segments that a load of `content` would leave.
  std::vector<SegmentPlan> plan_partition_segments(const PartitionContent& content);
  /// Returns the merge of the segments of `contents`, of which the table has `live_count`, among
  /// its `partition_count` partitions.
  SegmentPlan plan_merged_segment(std::span<const PartitionContent> contents,
                                  std::size_t live_count, std::size_t partition_count);

  std::size_t count_objects() const { return objects_.size(); }
  /// Call it for each planned object before `make_segment`. Calls for different objects may be
  /// concurrent.
  SharedBytes encode_object(std::size_t number, std::span<const ArchiveFile> files);

  /// The IDs of the shards are of `writer`, and distinct for each `ordinal`.
  IndexSegment make_segment(const SegmentPlan& plan, TransactionId writer,
                            std::size_t ordinal) const;

 private:
  /// A block with invoice numbers.
  struct IndexedBlock {
    std::uint32_t file = 0;
    std::string period;
    std::uint32_t source = 0;

    friend auto operator<=>(const IndexedBlock&, const IndexedBlock&) = default;
  };

  /// What determines the bytes of an object.
  struct ObjectKey {
    std::uint64_t entry_count = 0;
    int hash_bit_count = kMaxHashBitCount;
    /// 0 unless the segment is merged.
    std::uint32_t source_count = 0;
    std::vector<IndexedBlock> blocks;
    /// Set if the object is only this shard.
    std::optional<std::uint64_t> shard_index;

    friend auto operator<=>(const ObjectKey&, const ObjectKey&) = default;
  };

  struct SharedObject {
    ObjectKey key;
    SegmentLayout layout;
    IndexShard shard;
  };

  std::uint64_t count_entries(const PartitionContent& content) const;
  void add_indexed_block(const PartitionContent& content, ObjectKey& key) const;
  SegmentPlan plan_segment(std::uint64_t entry_count, const ObjectKey& key);

  const ArchiveLayout& layout_;
  std::vector<SharedObject> objects_;
  std::map<ObjectKey, std::uint32_t> object_numbers_;
};

}  // namespace fenceline::bench
