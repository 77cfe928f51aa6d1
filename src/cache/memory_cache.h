#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "common/object_reference.h"

namespace fenceline {

/// Identifies one form of an extent, such as its bytes or its decoded form.
struct CacheKey {
  Extent extent;
  std::uint32_t variant = 0;

  friend bool operator==(const CacheKey&, const CacheKey&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CacheKey& key) {
    return Hash::combine(std::move(hash), key.extent, key.variant);
  }
};

/// A size-bounded cache with S3-FIFO eviction: a new entry enters a short probation queue, and
/// moves to the main queue only if it is used again. A scan therefore passes through without
/// displacing the working set. Thread-safe.
class MemoryCache {
 public:
  explicit MemoryCache(std::size_t capacity);

  std::shared_ptr<const void> find(const CacheKey& key);

  /// `skips_probation` admits the entry to the main queue at once. An existing entry is replaced
  /// only by a larger value, such as a row group with more decoded columns.
  void insert(const CacheKey& key, std::shared_ptr<const void> value, std::size_t size,
              bool skips_probation);

  /// Releases the value of an entry, if there is one.
  void erase(const CacheKey& key);

  /// Evicts the entries that exceed `share` of the initial capacity. One thread at a time may call
  /// it.
  void set_capacity_share(double share);

  std::size_t get_size() const;
  /// Whether a new entry has ever displaced another.
  bool has_evicted() const { return has_evicted_.load(std::memory_order_relaxed); }
  std::size_t get_capacity() const { return shard_capacity_ * kShardCount; }

 private:
  static constexpr std::size_t kShardCount = 16;

  struct Entry {
    std::shared_ptr<const void> value;
    std::size_t size = 0;
    std::uint8_t use_count = 0;
    bool is_on_probation = false;
  };

  struct alignas(64) Shard {
    void evict_entry();
    void remove_erased_entries();
    void check_accounting() const;

    mutable std::mutex mutex;
    absl::flat_hash_map<CacheKey, Entry> entries;
    std::deque<CacheKey> probation_queue;
    std::deque<CacheKey> main_queue;
    /// The hashes of keys that recently left the probation queue unused.
    std::deque<std::size_t> ghost_queue;
    absl::flat_hash_set<std::size_t> ghosts;
    std::size_t capacity = 0;
    std::size_t size = 0;
    std::size_t probation_size = 0;
    /// Since the last `remove_erased_entries`.
    std::size_t erasure_count = 0;
  };

  Shard& get_shard(const CacheKey& key) {
    return shards_[(key.extent.checksum.value + key.variant) % kShardCount];
  }

  const std::size_t initial_shard_capacity_;
  std::atomic<std::size_t> shard_capacity_;
  std::atomic<bool> has_evicted_ = false;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace fenceline
