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
/// With a fifth of the retention period, this covers the collector's waits between rounds.
constexpr Duration kCollectionDelay = std::chrono::seconds(3);

}  // namespace

CacheEraser::CacheEraser(const Catalog& catalog, DiskTier& disk, Filler* filler,
                         const std::filesystem::path& directory, Duration retention)
    : catalog_(catalog),
      disk_(disk),
      filler_(filler),
      count_path_(directory / "purge-count"),
      retention_(retention) {
  std::ifstream(count_path_) >> recorded_purge_count_;
}

Task<> CacheEraser::erase_after_missed_purge() {
  if (catalog_.get_history()->index->purge_count() != recorded_purge_count_)
    co_await disk_.erase_demand_cache();
}

Task<> CacheEraser::follow_purges() {
  auto& erased_count = get_gauge("fenceline_erased_purges",
                                 "The purges of history whose cache files this server has erased");
  Deadline last_erasure_time = kNoDeadline;
  for (std::uint64_t known_count = recorded_purge_count_;; co_await sleep_for(kPollInterval)) {
    erased_count.Set(static_cast<double>(recorded_purge_count_));
    const std::uint64_t purge_count = catalog_.get_history()->index->purge_count();
    const bool is_new = std::exchange(known_count, purge_count) != purge_count;
    if (!is_new && Clock::now() < last_erasure_time) continue;
    last_erasure_time = is_new ? make_deadline(retention_ * 6 / 5 + kCollectionDelay) : kNoDeadline;
    co_await disk_.erase_demand_cache();
    if (filler_ != nullptr) co_await filler_->evict_unplanned_pieces();
    if (is_new) continue;
    recorded_purge_count_ = purge_count;
    // If this write fails, the next start erases again.
    std::ofstream(count_path_) << purge_count;
  }
}

}  // namespace fenceline
