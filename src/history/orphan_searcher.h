#pragma once

#include <absl/time/time.h>

#include <optional>

#include "history/history_step.h"
#include "history/orphan_search.h"
#include "history/search_schedule.h"
#include "replication/replication_status.h"

namespace fenceline {

struct FinishedSearch {
  /// Both as of its start.
  std::uint64_t purge_count = 0;
  absl::Time start_time;
  Orphans orphans;
  bool has_logged_orphans = false;
};

/// Records in the `index` of a purge that searches must follow it, from `now` on for as long as an
/// upload can land late. No reference shows whose rows an orphan has, so they take all.
void require_orphan_search(proto::HistoryIndex& index, absl::Time now);

/// Returns the next record of the result of `search`, and moves a part of its orphans there.
/// Returns nothing once `state` has the whole result.
std::optional<HistoryStep> plan_orphan_step(const HistoryState& state, FinishedSearch& search);

/// Runs the searches for orphans that the log requires, one at a time and beside the other steps
/// of the history. The first follows a purge at once, and the later ones at intervals that grow
/// from `min_interval` on. Used from one single-threaded executor, which it must outlive.
class OrphanSearcher {
 public:
  OrphanSearcher(ObjectReader& reader, ObjectWriter& lister, const ReplicationStatus& replication,
                 LogStateSource fetch_state, Duration min_interval)
      : reader_(reader),
        lister_(lister),
        replication_(replication),
        fetch_state_(std::move(fetch_state)),
        min_interval_(min_interval) {}

  /// Only the primary calls it.
  void start_if_due(const Executor& executor, const proto::HistoryIndex& index, absl::Time now);
  /// Returns each outcome once. A failed search is repeated on the schedule.
  Result<std::optional<FinishedSearch>> take_finished_search() {
    return std::exchange(outcome_, std::nullopt);
  }
  /// For the next term as the primary.
  void reset_schedule() { scheduled_purge_count_.reset(); }

 private:
  Task<> run_search(FinishedSearch search);

  ObjectReader& reader_;
  ObjectWriter& lister_;
  const ReplicationStatus& replication_;
  const LogStateSource fetch_state_;
  const Duration min_interval_;
  /// The purge from which `schedule_` counts.
  std::optional<std::uint64_t> scheduled_purge_count_;
  SearchSchedule schedule_;
  bool is_running_ = false;
  Result<std::optional<FinishedSearch>> outcome_;
};

}  // namespace fenceline
