#pragma once

#include <algorithm>
#include <atomic>

#include "cache/disk_cache.h"
#include "cache/resident_store.h"
#include "common/runtime.h"

namespace fenceline {

/// A ResidentStore and a demand-filled DiskCache, which gets the space that the pieces leave. It
/// has its own threads, so that callers never block. Thread-safe.
class DiskTier {
 public:
  /// Without `read_mode`, `select_read_mode` decides.
  DiskTier(const std::filesystem::path& directory, std::uint64_t capacity, DiskAdmission admission,
           std::optional<PieceReadMode> read_mode = {});

  bool contains(const Extent& extent) const;
  /// Handing a read to another thread and back costs more than reading from the page cache.
  std::optional<SharedBytes> find_in_page_cache(const Extent& extent);
  Task<std::optional<SharedBytes>> read(Extent extent);
  Task<std::optional<SharedBytes>> read_derived(PieceId id);
  Task<std::optional<SharedBytes>> read_piece(StoredPiece piece, ByteRange range);
  /// For background work, which must not occupy the threads that read for lookups.
  std::optional<SharedBytes> read_blocking(const Extent& extent) {
    return read_extent(extent, true);
  }

  /// Offers an entry to the demand-filled cache. Drops it if the disk is too far behind.
  void start_write(const Extent& extent, SharedBytes bytes);

  /// These two access the derived values of the demand-filled cache.
  Task<std::optional<std::string>> read_demand_value(Extent source, std::string parameter);
  /// Like `start_write`. Drops `value` if `source` is resident.
  void start_value_write(const Extent& source, std::string parameter, std::string value);

  /// These three call the ResidentStore on low-priority threads, which no lookup waits for.
  Task<bool> write_piece(PieceId id, SharedBytes bytes);
  Task<> erase_pieces(std::vector<PieceId> ids);
  Task<std::optional<SharedBytes>> read_resident_range(ObjectId object, ByteRange range);
  /// Those threads, for other work on whole pieces.
  Executor get_fill_executor() const { return fill_loop_.get_executor(); }

  /// Deletes the files of the demand-filled cache, after the writes that have been offered.
  Task<> erase_demand_cache();

  /// For its methods that do not block.
  ResidentStore& get_resident_store() { return pieces_; }
  std::uint64_t get_capacity() const { return capacity_; }
  /// Announces the disk space that staged pieces take once their present loads have ended.
  void reserve_staged_space(std::uint64_t size) { reserved_staged_size_ = size; }
  /// The disk space that planned pieces must leave to staged ones.
  std::uint64_t get_staged_space() const {
    return std::max(reserved_staged_size_.load(), pieces_.get_staged_size());
  }
  std::uint64_t get_demand_size() const { return cache_.get_size(); }

 private:
  static constexpr std::size_t kReadThreadCount = 4;
  static constexpr std::size_t kFillThreadCount = 4;
  static constexpr int kFillNiceness = 10;

  std::optional<SharedBytes> read_extent(const Extent& extent, bool may_block);
  void resize_demand_cache();

  const std::uint64_t capacity_;
  ResidentStore pieces_;
  DiskCache cache_;
  std::atomic<std::size_t> queued_write_size_ = 0;
  std::atomic<std::uint64_t> reserved_staged_size_ = 0;
  EventLoop read_loop_{"disk-read", kReadThreadCount};
  /// Separate, because an eviction rewrites up to a segment, and reads must not wait for that.
  EventLoop write_loop_{"disk-write"};
  EventLoop fill_loop_{"disk-fill", kFillThreadCount, kFillNiceness};
};

}  // namespace fenceline
