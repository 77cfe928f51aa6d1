#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "common/object_reference.h"

namespace fenceline {

/// A size-bounded cache of extents in append-only segment files, which survives restarts.
///
/// When it is full, the oldest segment is deleted, and those of its entries that were read since
/// they were written are appended again. Every read is verified against the extent's checksum,
/// so a corrupt, stale or foreign directory causes only misses. Thread-safe; calls block.
class DiskCache {
 public:
  /// Indexes the segments that `directory` already holds.
  DiskCache(std::filesystem::path directory, std::uint64_t capacity);

  /// Does not touch the disk.
  bool contains(const Extent& extent) const;
  /// Unless `may_block`, returns only an entry that is in the page cache.
  std::optional<SharedBytes> read(const Extent& extent, bool may_block = true);

  /// Drops an entry larger than an eighth of the capacity. If the disk is full or fails, drops the
  /// entry and evicts a segment, so that later writes find room.
  void write(const Extent& extent, std::string_view bytes);

 private:
  struct Segment;

  /// A hash of the extent's object, range and checksum.
  using EntryKey = Identifier<struct EntryKeyTag>;

  struct Location {
    std::shared_ptr<Segment> segment;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    std::uint8_t use_count = 0;
  };

  static EntryKey compute_key(const Extent& extent);

  void load_segment(std::uint64_t number);
  bool append_entry(EntryKey key, std::string_view bytes, std::uint8_t use_count);
  void evict_segment();

  std::filesystem::path directory_;
  std::uint64_t capacity_;
  std::uint64_t segment_capacity_;

  /// Serializes writers, and guards `segments_`, `size_` and `next_segment_number_`.
  std::mutex write_mutex_;
  std::deque<std::shared_ptr<Segment>> segments_;
  std::uint64_t size_ = 0;
  std::uint64_t next_segment_number_ = 0;

  mutable std::mutex index_mutex_;
  absl::flat_hash_map<EntryKey, Location> index_;
};

}  // namespace fenceline
