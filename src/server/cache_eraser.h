#pragma once

#include <filesystem>

#include "common/identifiers.h"
#include "common/task.h"

namespace fenceline {

class Catalog;
class DiskTier;
class Filler;

/// After each PURGE HISTORY, deletes every cache file that may hold a purged object: the whole
/// demand-filled cache, whose entries name no object, and the pieces that no current version needs.
///
/// Invariant: the directory records a purge only after its last erasure, so a server that was away
/// or interrupted erases again.
///
/// Race: a statement that began before the purge caches a purged object again. A second erasure
/// therefore follows the log's record that those objects have left the bucket.
class CacheEraser {
 public:
  /// `disk` and `filler` may be null. Without a disk, it only counts the purges.
  CacheEraser(const Catalog& catalog, DiskTier* disk, Filler* filler,
              const std::filesystem::path& directory, IncarnationId incarnation);

  /// Call it once the catalog has caught up, and before the server answers.
  Task<> erase_after_missed_purge();
  /// Never returns.
  Task<> follow_purges();

 private:
  /// Returns once no file that the cache has ever dropped remains.
  Task<> erase_files();

  const Catalog& catalog_;
  DiskTier* const disk_;
  Filler* const filler_;
  const std::filesystem::path count_path_;
  const IncarnationId incarnation_;
  std::uint64_t recorded_purge_count_ = 0;
};

}  // namespace fenceline
