#pragma once

#include <atomic>

#include "cache/disk_cache.h"
#include "common/runtime.h"

namespace fenceline {

/// A DiskCache with its own threads, so that callers never block. Thread-safe.
class DiskTier {
 public:
  DiskTier(std::filesystem::path directory, std::uint64_t capacity, DiskAdmission admission)
      : cache_(std::move(directory), capacity, admission) {}

  bool contains(const Extent& extent) const { return cache_.contains(extent); }
  bool has_unused_space(std::uint64_t size) const { return cache_.has_unused_space(size); }
  void demote_entry(const Extent& extent) { cache_.demote_entry(extent); }
  Task<std::optional<SharedBytes>> read(Extent extent);

  /// Drops the entry if the disk is too far behind.
  void start_write(const Extent& extent, SharedBytes bytes, bool skips_admission = false);

 private:
  static constexpr std::size_t kReadThreadCount = 4;

  DiskCache cache_;
  std::atomic<std::size_t> queued_write_size_ = 0;
  EventLoop read_loop_{"disk-read", kReadThreadCount};
  /// Separate, because an eviction rewrites up to a segment, and reads must not wait for that.
  EventLoop write_loop_{"disk-write"};
};

}  // namespace fenceline
