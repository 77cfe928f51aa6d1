#include "history/orphan_search.h"

#include <algorithm>

#include "history/object_marks.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

constexpr Duration kPageTimeout = std::chrono::minutes(1);

/// Returns `Orphans::has_future_orphans`.
Task<Result<bool>> mark_retained_objects(const HistoryReader& reader, ObjectMarks& marks) {
  const HistoryState& state = reader.get_state();
  std::vector<TableObject> roots;
  // A release needs these to reach their older children. Some can be collected already.
  std::vector<Garbage> unlinked_trees;
  std::vector<Garbage> former_versions;
  std::vector<Garbage> released_objects;
  const auto append_root = [&](const proto::ObjectReference& message) {
    if (const auto object = decode_reference(message)) roots.push_back({TableId(), *object});
  };
  CommitScan scan;
  scan.visit_segment = [&](const auto& reference, const proto::HistorySegment& segment) {
    append_root(reference.object());
    append_root(segment.catalog());
  };
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    for (const proto::TableChange& change : commit.undo_changes()) {
      const auto version = decode_reference(change.new_entry().version());
      if (!version || state.is_purged(TableId{change.table_id()}, Lsn{commit.lsn() - 1})) continue;
      roots.push_back({TableId(), *version});
      former_versions.push_back({*version, true});
    }
    std::ranges::copy(list_unlinked_objects(commit), std::back_inserter(released_objects));
    for (const proto::ObjectReference& message : commit.unused_trees()) {
      if (const auto root = decode_reference(message)) unlinked_trees.push_back({*root, true});
    }
    return true;
  };
  CO_RETURN_IF_ERROR(co_await reader.scan_commits(scan));
  std::vector<TableObject> current_roots;
  for (const TableEntry* entry : reader.get_snapshot().list_tables())
    current_roots.push_back({entry->id, entry->version});
  // The operator may yet repair a partition that still exists.
  CO_RETURN_IF_ERROR(co_await marks.mark_trees(std::move(current_roots)));
  marks.accept_losses(state);
  marks.accept_damaged_garbage();
  ObjectMarks linked_marks = marks;
  CO_RETURN_IF_ERROR(co_await marks.mark_trees(std::move(roots)));
  CO_RETURN_IF_ERROR(co_await marks.select_garbage(std::move(unlinked_trees)));
  for (const proto::HistoryPurge& purge : state.index->purges())
    std::ranges::copy(decode_garbage(purge.unlinked_objects()),
                      std::back_inserter(released_objects));
  // A commit unlinks a version or a page by itself. A mark would hide its children from the search.
  std::set<ObjectId> single_objects;
  std::erase_if(released_objects, [&](const Garbage& garbage) {
    if (!garbage.is_recursive) single_objects.insert(garbage.object.id);
    return !garbage.is_recursive;
  });
  CO_RETURN_IF_ERROR(co_await linked_marks.select_garbage(std::move(released_objects)));
  CO_ASSIGN_OR_RETURN(const std::vector<Garbage> remaining,
                      co_await linked_marks.list_garbage(std::move(former_versions)));
  co_return std::ranges::any_of(remaining, [&](const Garbage& garbage) {
    return !single_objects.contains(garbage.object.id);
  });
}

}  // namespace

Task<Result<std::optional<Orphans>>> find_orphaned_objects(const HistoryReader& reader,
                                                           const GarbageQueue& queue,
                                                           ObjectWriter& lister, TransactionId end,
                                                           std::size_t max_count) {
  ObjectMarks marks(reader.get_loader());
  const Result<bool> has_future_orphans = co_await mark_retained_objects(reader, marks);
  if (!has_future_orphans && is_object_damage(has_future_orphans.error())) co_return std::nullopt;
  CO_RETURN_IF_ERROR(has_future_orphans);
  std::vector<Garbage> queued_objects;
  for (std::size_t index = 0; index < queue.size(); ++index)
    std::ranges::copy(decode_garbage(queue.get_batch(index).objects()),
                      std::back_inserter(queued_objects));
  CO_RETURN_IF_ERROR(co_await marks.select_garbage(std::move(queued_objects)));
  std::vector<Garbage> orphans;
  for (std::string start_after;;) {
    const RequestOptions options{RequestClass::kCollection, make_deadline(kPageTimeout)};
    CO_ASSIGN_OR_RETURN(
        const ListingPage page,
        co_await lister.list_page(std::string(kObjectPrefix), start_after, options));
    for (const ListedObject& object : page.objects) {
      const std::optional<ObjectId> id = parse_object_key(object.key);
      if (id && id->transaction < end && !marks.is_marked(*id)) orphans.push_back({{*id}});
    }
    if (orphans.size() > max_count) co_return std::nullopt;
    if (!page.is_truncated || page.objects.empty())
      co_return Orphans{std::move(orphans), *has_future_orphans};
    start_after = page.objects.back().key;
  }
}

}  // namespace fenceline
