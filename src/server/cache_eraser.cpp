#include "server/cache_eraser.h"

#include <fstream>

#include "cache/disk_tier.h"
#include "catalog/catalog.h"
#include "common/metrics.h"
#include "log/history_format.pb.h"
#include "residency/filler.h"

namespace fenceline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);

}  // namespace

CacheEraser::CacheEraser(const Catalog& catalog, DiskTier& disk, Filler* filler,
                         const std::filesystem::path& directory)
    : catalog_(catalog), disk_(disk), filler_(filler), count_path_(directory / "purge-count") {
  std::ifstream(count_path_) >> recorded_purge_count_;
}

Task<> CacheEraser::erase_after_missed_purge() {
  if (catalog_.get_history()->index->purge_count() != recorded_purge_count_)
    co_await disk_.erase_demand_cache();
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
    if (std::exchange(known_counts, counts) == counts) continue;
    co_await disk_.erase_demand_cache();
    if (filler_ != nullptr) co_await filler_->evict_unplanned_pieces();
    recorded_purge_count_ = counts.second;
    // If this write fails, the next start erases again.
    std::ofstream(count_path_) << recorded_purge_count_;
  }
}

}  // namespace fenceline
