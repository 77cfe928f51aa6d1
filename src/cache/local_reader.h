#pragma once

#include <prometheus/counter.h>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "cache/memory_tier.h"
#include "cache/piece_id.h"
#include "cache/pinned_objects.h"
#include "cache/routing_policy.h"
#include "cache/shared_reads.h"
#include "cache/store_reads.h"

namespace fenceline {

class DiskTier;

/// Counts the extents that were read from `tier`.
prometheus::Counter& get_cache_read_counter(const std::string& tier);

/// Reads verified extents from this server's own tiers, and otherwise from the store. It asks no
/// peer that could ask a further one, so no cycle of waits can pass through it. Thread-safe.
class LocalReader {
 public:
  /// Returns the verified bytes of an extent if a peer has staged them on its disk.
  using StagedSource = std::function<Task<std::optional<SharedBytes>>(Extent, ReadContext)>;

  LocalReader(ObjectReader& store, MemoryTier& memory, PinnedObjects& pinned_objects,
              const CacheOptions& options);
  ~LocalReader();

  /// `read_extent` tries `source` before the store. Call it before the first read.
  void set_staged_source(StagedSource source) { staged_source_ = std::move(source); }

  /// Returns nothing unless the extent is in memory or in the disk's page cache. Does not block.
  std::optional<SharedBytes> find_extent(const Extent& extent);
  /// Has rare false positives.
  bool has_on_disk(const Extent& extent) const;

  /// Caches what it reads from the store. Concurrent misses share one request, which counts for
  /// `table`.
  Task<Result<SharedBytes>> read_extent(Extent extent, ReadContext context, TableId table = {});
  /// Reads from memory or from the store, and caches nothing.
  Task<Result<SharedBytes>> read_uncached(Extent extent, ReadContext context);
  /// Reads from this server's tiers only, and caches nothing. Blocks on the disk.
  std::optional<SharedBytes> read_cached(const Extent& extent);
  /// Reads from the store, and caches nothing. The caller verifies the extents in `range`.
  Task<Result<SharedBytes>> read_unverified_range(ObjectId object, ByteRange range,
                                                  ReadContext context, TableId table = {});
  /// Returns nothing unless the derived piece `id` is resident.
  Task<std::optional<SharedBytes>> read_derived(PieceId id);
  /// Returns unverified bytes. See PieceReader.
  Task<std::optional<SharedBytes>> read_piece(const StoredPiece& piece, ByteRange range);

  /// Whether statements' reads of the disk or of the store are slow, fail or do not end.
  bool is_stalled() const;
  TableRequestCounts take_request_counts() { return store_.take_request_counts(); }

  /// Returns null without a disk tier.
  DiskTier* get_disk() { return disk_.get(); }
  MemoryTier& get_memory() { return memory_; }

 private:
  TimePoint record_read_start(StallDetector& detector);
  void record_read_end(StallDetector& detector, TimePoint start_time,
                       StallDetector::Outcome outcome);
  /// Awaits `read`, which reads the disk, and records its duration.
  Task<std::optional<SharedBytes>> time_disk_read(Task<std::optional<SharedBytes>> read);
  std::optional<SharedBytes> find_in_memory(const Extent& extent);
  void record_disk_read(const Extent& extent, const SharedBytes& bytes);
  Task<Result<SharedBytes>> read_from_disk_or_store(Extent extent, ReadContext context,
                                                    TableId table);
  Task<Result<SharedBytes>> read_from_store(Extent extent, ReadContext context, TableId table);

  StoreReads store_;
  MemoryTier& memory_;
  PinnedObjects& pinned_objects_;
  /// Null without a disk tier.
  std::unique_ptr<DiskTier> disk_;
  /// May be empty.
  StagedSource staged_source_;
  SharedReads reads_{WaitReason::kStore};
  mutable std::mutex stall_mutex_;
  StallDetector disk_stalls_;
  StallDetector store_stalls_;
};

}  // namespace fenceline
