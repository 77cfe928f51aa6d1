#include "history/history_inventory.h"

#include <algorithm>

namespace fenceline {

Task<Result<HistoryInventory>> list_history_objects(const HistoryReader& reader) {
  HistoryInventory inventory;
  const auto append_object = [](auto& objects, Lsn lsn, const proto::ObjectReference& message) {
    if (const auto object = decode_reference(message)) objects.emplace_back(lsn, *object);
  };
  CommitScan scan;
  scan.handle_damage = [&](const proto::HistorySegmentReference& reference, const Error&) {
    append_object(inventory.segment_objects, Lsn{reference.last_lsn()}, reference.object());
  };
  scan.visit_segment = [&](const auto& reference, const proto::HistorySegment& segment) {
    append_object(inventory.segment_objects, Lsn{reference.last_lsn()}, reference.object());
    append_object(inventory.segment_objects, Lsn{reference.last_lsn()}, segment.catalog());
  };
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    const HistoryState& state = reader.get_state();
    const Lsn previous_lsn{commit.lsn() - 1};
    for (const proto::TableChange& change : commit.undo_changes()) {
      if (previous_lsn >= state.horizon_lsn && change.has_new_entry() &&
          !state.is_purged(TableId{change.table_id()}, previous_lsn)) {
        append_object(inventory.former_versions, Lsn{commit.lsn()}, change.new_entry().version());
      }
    }
    std::ranges::copy(list_unlinked_objects(commit),
                      std::back_inserter(inventory.unlinked_objects));
    return true;
  };
  CO_RETURN_IF_ERROR(co_await reader.scan_commits(scan));
  std::ranges::reverse(inventory.former_versions);
  co_return inventory;
}

}  // namespace fenceline
