#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "cache/cache_options.h"
#include "cache/disk_index.h"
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
  DiskCache(std::filesystem::path directory, std::uint64_t capacity,
            DiskAdmission admission = DiskAdmission::kSecondMiss);
  ~DiskCache();

  /// Does not touch the disk. Has rare false positives.
  bool contains(const Extent& extent) const;
  /// Unless `may_block`, returns only an entry that is in the page cache.
  std::optional<SharedBytes> read(const Extent& extent, bool may_block = true);

  /// Drops an entry that is not admitted, or larger than an eighth of the capacity. If the disk is
  /// full or fails, drops the entry and evicts a segment, so that later writes find room. A
  /// shortage of descriptors evicts nothing.
  void write(const Extent& extent, std::string_view bytes);

  /// A derived value is computed from an extent and a `parameter`, and is much smaller. These
  /// methods are like those above. Once the cache is full, such values replace their extent.
  bool contains_derived(const Extent& source, std::string_view parameter) const;
  std::optional<std::string> read_derived(const Extent& source, std::string_view parameter,
                                          bool may_block = true);
  void write_derived(const Extent& source, std::string_view parameter, std::string_view value);

  void erase_all_entries();

  /// Leaves `size` bytes of the capacity to another user of the disk, and evicts what exceeds the
  /// rest.
  void reserve_space(std::uint64_t size);
  std::uint64_t get_size() const { return size_; }

 private:
  class Segment;
  class MissHistory;

  void load_segments();
  Segment& add_segment(std::uint64_t number);
  /// Forgets the newest segment if it could not be opened, so that the next one replaces it.
  void discard_unopened_segment();
  std::shared_ptr<const Segment> find_segment(std::uint32_t segment_id);
  bool has_unused_space(std::size_t size) const;
  bool is_admitted(std::uint64_t key, std::size_t size);
  bool append_entry(std::uint64_t key, std::string_view bytes, std::uint8_t use_count);
  /// Appends the entry or makes room for later ones, and enforces the limits.
  void add_entry(std::uint64_t key, std::string_view bytes, std::uint8_t use_count);
  void enforce_limits();
  void evict_segment();

  std::filesystem::path directory_;
  std::uint64_t capacity_;
  std::uint64_t segment_capacity_;
  DiskIndex index_;
  /// Only writers change these two.
  std::atomic<std::uint64_t> size_ = 0;
  std::atomic<std::uint64_t> entry_count_ = 0;

  /// Serializes writers, and guards the members up to the next mutex.
  std::mutex write_mutex_;
  std::uint64_t reserved_size_ = 0;
  /// Oldest first.
  std::deque<std::shared_ptr<Segment>> segments_;
  std::uint64_t next_segment_number_ = 0;
  std::uint32_t next_segment_id_ = 0;
  /// Both are null for `kFirstMiss`.
  std::unique_ptr<MissHistory> miss_history_;
  /// The extents that derived values have replaced.
  std::unique_ptr<MissHistory> source_history_;

  std::mutex segment_mutex_;
  absl::flat_hash_map<std::uint32_t, std::shared_ptr<Segment>> segments_by_id_;
};

}  // namespace fenceline
