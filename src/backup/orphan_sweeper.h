#pragma once

#include "history/orphan_search.h"
#include "history/search_schedule.h"
#include "object_store/s3_store.h"

namespace fenceline {

/// An upload of any run of the backup can land after its object was deleted. So the target is
/// searched for orphans for as long as the source is after a purge, and once more. Passes continue
/// during a search. Use it on their thread.
class OrphanSweeper {
 public:
  /// `fetch_state` returns the position of `target`.
  OrphanSweeper(ObjectStore& target, LogStateSource fetch_state)
      : target_(target), fetch_state_(std::move(fetch_state)) {}

  /// Follows each position that the target has or gets.
  void handle_position(const LogState& state);

  /// Returns at once unless a search is due. A failed one is repeated on the schedule.
  Task<Status> sweep_if_due();

 private:
  Task<Status> delete_orphans();

  ObjectStore& target_;
  const LogStateSource fetch_state_;
  std::uint64_t purge_count_ = 0;
  bool is_source_searching_ = false;
  bool needs_search_ = false;
  SearchSchedule schedule_;
};

}  // namespace fenceline
