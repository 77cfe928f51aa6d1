#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

namespace fenceline {

struct DiskLocation {
  static constexpr std::uint32_t kSegmentIdCount = 1 << 14;
  static constexpr std::uint32_t kOffsetAlignment = 64;
  static constexpr std::uint32_t kOffsetLimit = 1 << 30;
  static constexpr std::uint8_t kMaxUseCount = 3;

  std::uint32_t segment_id = 0;
  std::uint32_t offset = 0;
  std::uint8_t use_count = 0;

  friend bool operator==(const DiskLocation&, const DiskLocation&) = default;
};

/// Maps 64-bit hashes to locations, in 8 bytes for each. It keeps only a part of a hash, so about
/// one absent key in 16,000 finds, or replaces, the location of another. Thread-safe.
class DiskIndex {
 public:
  /// Lookups and insertions are fastest with up to `expected_count` entries.
  explicit DiskIndex(std::uint64_t expected_count);

  /// To load an index, call `reserve_entries`, `append_entry` for each entry in ascending order of
  /// location, and `sort_entries`. The last entry of a key wins. These three are not thread-safe.
  void reserve_entries(std::uint64_t count);
  void append_entry(std::uint64_t key, DiskLocation location);
  void sort_entries();

  std::optional<DiskLocation> find_entry(std::uint64_t key) const;
  void record_use(std::uint64_t key);
  void set_entry(std::uint64_t key, DiskLocation location);
  void erase_entry(std::uint64_t key);
  /// Visits every entry.
  void erase_segment(std::uint32_t segment_id);

 private:
  struct Shard {
    mutable std::mutex mutex;
    /// Sorted. From the highest bit: the fingerprint, the segment, the offset and the use count.
    std::vector<std::uint64_t> entries;
  };

  std::size_t get_shard_index(std::uint64_t key) const { return key & (shards_.size() - 1); }

  std::vector<Shard> shards_;
};

}  // namespace fenceline
