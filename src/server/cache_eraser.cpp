#include "server/cache_eraser.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "cache/disk_tier.h"
#include "cache/file_removal.h"
#include "catalog/catalog.h"
#include "common/metrics.h"
#include "log/history_format.pb.h"
#include "residency/filler.h"

namespace fenceline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);

}  // namespace

CacheEraser::CacheEraser(const Catalog& catalog, DiskTier* disk, Filler* filler,
                         const std::filesystem::path& directory, IncarnationId incarnation)
    : catalog_(catalog),
      disk_(disk),
      filler_(filler),
      count_path_(directory / "purge-count"),
      incarnation_(incarnation) {
  if (disk == nullptr) return;
  IncarnationId recorded_incarnation;
  std::ifstream(count_path_) >> recorded_purge_count_ >> recorded_incarnation.value;
  // A restored database repeats the numbers of its purges.
  if (recorded_incarnation != incarnation) recorded_purge_count_ = 0;
}

Task<> CacheEraser::erase_after_missed_purge() {
  if (disk_ != nullptr && catalog_.get_history()->index->purge_count() != recorded_purge_count_)
    co_await disk_->erase_demand_cache();
}

Task<> CacheEraser::erase_files() {
  co_await disk_->erase_demand_cache();
  if (filler_ != nullptr) co_await filler_->evict_unplanned_pieces();
  if (retry_cache_file_removals()) co_return;
  spdlog::error("cannot delete files of {}; fenceline_erased_purges waits for their deletion",
                count_path_.parent_path().string());
  while (!retry_cache_file_removals()) co_await sleep_for(kPollInterval);
}

Task<> CacheEraser::follow_purges() {
  auto& erased_count = get_gauge("fenceline_erased_purges",
                                 "The purges of history whose cache files this server has erased");
  // The numbers of all purges, and of those whose objects have left the bucket.
  std::pair known_counts(recorded_purge_count_, recorded_purge_count_);
  for (;; co_await sleep_for(kPollInterval)) {
    erased_count.Set(static_cast<double>(recorded_purge_count_));
    const std::shared_ptr<const HistoryState> history = catalog_.get_history();
    const std::uint64_t purge_count = history->index->purge_count();
    const std::pair counts(purge_count, purge_count - history->uncollected_purge_count);
    const bool has_new_counts = std::exchange(known_counts, counts) != counts;
    if (has_new_counts && disk_ != nullptr) co_await erase_files();
    // An orphan can have an erased value too.
    const std::uint64_t complete_count =
        std::min(counts.second, purge_count - history->index->unsearched_purge_count());
    if ((has_new_counts || complete_count != recorded_purge_count_) && disk_ != nullptr) {
      // If this write fails, the next start erases again.
      std::ofstream(count_path_) << complete_count << ' ' << incarnation_.value;
    }
    recorded_purge_count_ = complete_count;
  }
}

}  // namespace fenceline
