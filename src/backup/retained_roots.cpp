#include "backup/retained_roots.h"

#include "maintenance/repeated_reads.h"
#include "maintenance/stored_log.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kBatchCommitCount = 1 << 16;

}  // namespace

Task<Result<std::vector<ObjectReference>>> visit_retained_roots(ObjectReader& reader,
                                                                const LogState& state,
                                                                const LogState* base,
                                                                RootVisitor visit_roots) {
  const HistoryReader history(
      make_retrying_loader(reader),
      std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(state.lsn, {})),
      std::make_shared<HistoryState>(state.history));
  const Lsn base_lsn = std::max(base != nullptr ? base->lsn : Lsn(), state.history.released_lsn);
  std::vector<ObjectReference> roots;
  std::vector<ObjectReference> unreferenced_trees;
  const auto append_object = [](auto& objects, const proto::ObjectReference& message) {
    if (const auto object = decode_reference(message)) objects.push_back(*object);
  };
  CommitScan scan{.last_lsn = base_lsn};
  scan.should_read_segment = [&](const proto::HistorySegmentReference& reference) {
    const auto object = decode_reference(reference.object());
    return base == nullptr || !object || !is_decided(*base, object->id);
  };
  scan.visit_segment = [&](const auto& reference, const proto::HistorySegment& segment) {
    append_object(roots, reference.object());
    append_object(roots, segment.catalog());
  };
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    if (commit.lsn() <= base_lsn.value) return true;
    for (const proto::TableChange& change : commit.undo_changes()) {
      const bool is_purged =
          state.history.is_purged(TableId{change.table_id()}, Lsn{commit.lsn() - 1});
      append_object(is_purged ? unreferenced_trees : roots, change.new_entry().version());
    }
    for (const auto& tree : commit.unused_trees()) append_object(unreferenced_trees, tree);
    return true;
  };
  // The first scan starts before `base_lsn`, since a new segment can hold only older commits.
  while (true) {
    scan.last_lsn.value += kBatchCommitCount;
    CO_RETURN_IF_ERROR(co_await history.scan_commits(scan));
    if (scan.last_lsn >= state.lsn) break;
    CO_RETURN_IF_ERROR(co_await visit_roots(std::exchange(roots, {})));
    scan.first_lsn = scan.last_lsn.get_next();
  }
  for (const auto& [id, entry] : state.tables) roots.push_back(entry.version);
  CO_RETURN_IF_ERROR(co_await visit_roots(std::move(roots)));
  co_return unreferenced_trees;
}

}  // namespace fenceline
