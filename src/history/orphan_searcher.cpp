#include "history/orphan_searcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fenceline {
namespace {

/// Amazon S3 accepts a signed request for 15 minutes.
constexpr absl::Duration kLateUploadPeriod = absl::Hours(24);

}  // namespace

void require_orphan_search(proto::HistoryIndex& index, absl::Time now) {
  index.set_unsearched_purge_count(index.unsearched_purge_count() + 1);
  index.set_orphan_search_end_time(absl::ToUnixMicros(now + kLateUploadPeriod));
}

std::optional<HistoryStep> plan_orphan_step(const HistoryState& state, FinishedSearch& search) {
  HistoryStep step(state);
  proto::HistoryIndex& index = *step.update.mutable_index();
  const std::uint64_t searched_count = index.purge_count() - index.unsearched_purge_count();
  const bool is_first_search = searched_count < search.purge_count;
  if (std::vector<Garbage>& objects = search.orphans.objects; !objects.empty()) {
    const std::size_t count = std::min(objects.size(), kMaxStepGarbageCount);
    step.garbage.assign(objects.end() - static_cast<std::ptrdiff_t>(count), objects.end());
    objects.resize(objects.size() - count);
    // The search of a purge that has arrived meanwhile will skip these.
    if (index.unsearched_purge_count() > 0) step.update.set_orphan_purge_number(searched_count + 1);
    search.has_logged_orphans = true;
    return step;
  }
  if (is_first_search && search.has_logged_orphans && search.orphans.is_complete) {
    // Each of the purges needs a batch that follows the orphans.
    step.garbage.push_back(kPlaceholderGarbage);
    step.update.set_orphan_purge_number(searched_count + 1);
    index.set_unsearched_purge_count(index.unsearched_purge_count() - 1);
    return step;
  }
  const bool is_last_search =
      index.purge_count() == search.purge_count && index.orphan_search_end_time() != 0 &&
      absl::ToUnixMicros(search.start_time) >= index.orphan_search_end_time();
  if (!search.orphans.is_complete || (!is_first_search && !is_last_search)) return std::nullopt;
  index.set_unsearched_purge_count(index.purge_count() - search.purge_count);
  if (is_last_search) index.clear_orphan_search_end_time();
  return step;
}

void OrphanSearcher::start_if_due(const Executor& executor, const proto::HistoryIndex& index,
                                  absl::Time now) {
  // The next search must see the garbage of the last one in the queue.
  if (is_running_ || !outcome_ || *outcome_ || index.orphan_search_end_time() == 0) return;
  if (std::exchange(scheduled_purge_count_, index.purge_count()) != index.purge_count())
    schedule_.restart_intervals(min_interval_, index.unsearched_purge_count() > 0);
  if (!schedule_.start_if_due()) return;
  is_running_ = true;
  spawn_task(executor, run_search({index.purge_count(), now}));
}

Task<> OrphanSearcher::run_search(FinishedSearch search) {
  const std::function<bool()> is_canceled = [this] {
    return replication_.get_role() != ServerRole::kPrimary;
  };
  Result<Orphans> orphans = co_await find_orphaned_objects(make_store_loader(reader_), lister_,
                                                           fetch_state_, is_canceled);
  is_running_ = false;
  schedule_.finish_search();
  if (orphans) {
    if (!orphans->objects.empty()) spdlog::info("found orphan_count={}", orphans->objects.size());
    search.orphans = *std::move(orphans);
    outcome_ = std::move(search);
  } else if (orphans.error().code == ErrorCode::kQueryCanceled) {
    // A lapse of the lease can end before the keeper notices it.
    reset_schedule();
  } else {
    outcome_ = std::unexpected(orphans.error());
  }
}

}  // namespace fenceline
