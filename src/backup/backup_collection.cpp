#include "backup/backup_collection.h"

#include "backup/log_fetch.h"
#include "backup/retained_roots.h"
#include "common/concurrency.h"
#include "history/object_marks.h"
#include "maintenance/bulk_reader.h"
#include "maintenance/stored_log.h"
#include "replication/effect_executor.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentTrees = 32;
constexpr std::size_t kMaxConcurrentProbes = 64;

Task<Status> perform_deletion(ObjectStore& target, Effect effect) {
  CO_RETURN_IF_ERROR(co_await perform_effect(std::move(effect), target, &target, Duration()));
  co_return Status();
}

Task<Status> append_if_absent(ObjectReader& source, std::string key,
                              std::vector<std::string>& keys) {
  const ByteRange first_byte{0, 1};
  const auto probe = co_await source.read_range(key, first_byte, make_backup_request_options());
  if (!probe && probe.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(probe.error());
  if (!probe) keys.push_back(std::move(key));
  co_return Status();
}

}  // namespace

std::vector<Garbage> list_queued_garbage(const GarbageQueue& queue, std::uint64_t first_ordinal,
                                         std::uint64_t end_ordinal) {
  std::vector<Garbage> garbage;
  for (std::uint64_t ordinal = std::max(first_ordinal, queue.get_first_ordinal());
       ordinal < std::min(end_ordinal, queue.get_end_ordinal()); ++ordinal) {
    const proto::GarbageBatch batch = queue.get_batch(ordinal - queue.get_first_ordinal());
    if (batch.failure_count() == 0)
      std::ranges::copy(decode_garbage(batch.objects()), std::back_inserter(garbage));
  }
  return garbage;
}

Task<Status> delete_garbage(ObjectStore& target, std::vector<Garbage> garbage) {
  // Trees go first: the deletion of an object by itself would hide its children.
  const auto single_objects = std::ranges::partition(garbage, &Garbage::is_recursive);
  const auto start_tree = [&](std::size_t index) {
    return perform_deletion(target, DeleteTreeEffect{garbage[index].object});
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(garbage.size() - single_objects.size(),
                                               kMaxConcurrentTrees, start_tree));
  DeleteEffect deletion;
  for (const Garbage& entry : single_objects)
    deletion.keys.push_back(format_object_key(entry.object.id));
  co_return co_await perform_deletion(target, std::move(deletion));
}

Task<Status> sweep_backup(ObjectReader& source, ObjectStore& target, const LogState& state) {
  ObjectMarks marks(make_retrying_loader(target));
  marks.accept_losses(state.history);
  const RootVisitor mark_roots = [&](const std::vector<ObjectReference>& roots) {
    std::vector<TableObject> objects;
    for (const ObjectReference& root : roots) objects.push_back({TableId(), root});
    return marks.mark_trees(std::move(objects));
  };
  CO_ASSIGN_OR_RETURN(const auto unreferenced_trees,
                      co_await visit_retained_roots(target, state, nullptr, mark_roots));
  // `select_garbage` marks what `delete_garbage` will reach once these batches leave the queue.
  CO_RETURN_IF_ERROR(
      co_await marks.select_garbage(list_queued_garbage(state.garbage, 0, UINT64_MAX)));
  // A release makes garbage of the unused trees. The table versions among these are purged ones.
  std::vector<Garbage> unused_trees;
  for (const ObjectReference& root : unreferenced_trees) {
    if (root.id.kind != ObjectKind::kTableVersion) unused_trees.push_back({root, true});
  }
  ObjectMarks unused_objects(make_retrying_loader(target));
  CO_RETURN_IF_ERROR(co_await unused_objects.select_garbage(std::move(unused_trees)));
  BulkReader bulk_reader(target, target, {});
  CO_ASSIGN_OR_RETURN(ObjectTable listing, co_await bulk_reader.list_objects());
  std::vector<ObjectId> candidates;
  DeleteEffect deletion;
  listing.visit_entries([&](const ObjectId& id, const ObjectTable::Entry&) {
    if (!is_decided(state, id) || marks.is_marked(id)) return;
    if (unused_objects.is_marked(id)) return candidates.push_back(id);
    deletion.keys.push_back(format_object_key(id));
  });
  const auto start_probe = [&](std::size_t index) {
    return append_if_absent(source, format_object_key(candidates[index]), deletion.keys);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(candidates.size(), kMaxConcurrentProbes, start_probe));
  co_return co_await perform_deletion(target, std::move(deletion));
}

}  // namespace fenceline
