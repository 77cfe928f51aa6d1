#include "backup/orphan_sweeper.h"

#include "backup/backup_collection.h"

namespace fenceline {
namespace {

constexpr Duration kMinSearchInterval = std::chrono::seconds(2);

}  // namespace

void OrphanSweeper::handle_position(const LogState& state) {
  const proto::HistoryIndex& index = *state.history.index;
  is_source_searching_ = index.orphan_search_end_time() != 0;
  if (!is_source_searching_) return;
  needs_search_ = true;
  if (std::exchange(purge_count_, index.purge_count()) != index.purge_count())
    schedule_.restart_intervals(kMinSearchInterval, true);
}

Task<Status> OrphanSweeper::sweep_if_due() {
  if (!needs_search_ || !schedule_.start_if_due()) co_return Status();
  needs_search_ = is_source_searching_;
  const Status status = co_await delete_orphans();
  needs_search_ |= !status;
  schedule_.finish_search();
  co_return status;
}

Task<Status> OrphanSweeper::delete_orphans() {
  const std::function<bool()> is_canceled = [] { return false; };
  CO_ASSIGN_OR_RETURN(Orphans orphans,
                      co_await find_orphaned_objects(make_store_loader(target_), target_,
                                                     fetch_state_, is_canceled));
  needs_search_ |= !orphans.is_complete;
  co_return co_await delete_garbage(target_, std::move(orphans.objects));
}

}  // namespace fenceline
