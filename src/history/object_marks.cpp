#include "history/object_marks.h"

#include <algorithm>
#include <array>

#include "catalog/object_graph.h"
#include "common/checksum.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// On each of up to three levels.
constexpr std::size_t kMaxConcurrentSubtrees = 8;
/// The objects of a smaller tree are listed singly. Their deletion then does not depend on their
/// parent, which a release and a purge can both list.
constexpr std::size_t kMinLargeTreeChildCount = 256;

}  // namespace

Task<Result<std::vector<ObjectReference>>> load_child_objects(const ObjectLoader& load_object,
                                                              ObjectReference object) {
  if (!has_child_objects(object.id.kind)) co_return std::vector<ObjectReference>();
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await load_object(object));
  co_return list_child_objects(object, bytes.get_view());
}

std::uint64_t ObjectMarks::compute_hash(const ObjectId& object) {
  const std::array<std::uint64_t, 2> words{
      std::uint64_t{object.transaction.epoch.value} << 32 | object.counter,
      object.transaction.sequence};
  return compute_checksum(std::string_view(std::bit_cast<std::array<char, sizeof(words)>>(words)))
      .value;
}

bool ObjectMarks::mark_object(const ObjectReference& object) {
  const auto [mark, is_new] = tables_.try_emplace(compute_hash(object.id));
  if (mark->second != TableId()) retained_roots_.try_emplace(object.id, mark->second, object);
  return is_new;
}

Task<Status> ObjectMarks::append_children(TableObject parent,
                                          std::vector<TableObject>& children) const {
  const auto objects = co_await load_child_objects(load_object_, parent.object);
  if (!objects && is_accepted_loss(parent.object.id, objects.error())) co_return Status();
  CO_RETURN_IF_ERROR(objects);
  for (const ObjectReference& object : *objects) children.push_back({parent.table, object});
  co_return Status();
}

Task<Status> ObjectMarks::mark_trees(std::vector<TableObject> roots) {
  // Marked objects whose children are not yet read.
  std::vector<TableObject> parents;
  for (std::vector<TableObject> objects = std::move(roots); !objects.empty() || !parents.empty();) {
    for (const auto& [table, object] : std::exchange(objects, {})) {
      const auto [mark, is_new] = tables_.try_emplace(compute_hash(object.id), table);
      if (!is_new) sharing_tables_.join_tables(table, mark->second);
      if (is_new && has_child_objects(object.id.kind)) parents.push_back({table, object});
      if (is_new && object.id.kind == ObjectKind::kIndexSummary) summaries_.push_back(object);
    }
    // A whole level would hold a reference to each block of a table.
    const std::size_t read_count = std::min(parents.size(), 16 * kMaxConcurrentReads);
    const auto start_read = [&](std::size_t index) {
      return append_children(parents[parents.size() - 1 - index], objects);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(read_count, kMaxConcurrentReads, start_read));
    parents.resize(parents.size() - read_count);
  }
  co_return Status();
}

bool ObjectMarks::has_common_object(const ObjectMarks& other) const {
  if (tables_.size() > other.tables_.size()) return other.has_common_object(*this);
  return std::ranges::any_of(tables_,
                             [&](const auto& mark) { return other.tables_.contains(mark.first); });
}

Task<Result<std::vector<Garbage>>> ObjectMarks::select_tree(ObjectReference root,
                                                            bool is_in_large_tree) {
  const auto children = co_await load_child_objects(load_object_, root);
  if (!children && children.error().code != ErrorCode::kNotFound &&
      !is_accepted_loss(root.id, children.error())) {
    if (!accepts_damaged_garbage_ || !is_object_damage(children.error()))
      co_return std::unexpected(children.error());
    has_damaged_garbage_ = true;
  }
  std::vector<Garbage> subtrees;
  if (children) {
    for (const ObjectReference& child : *children)
      subtrees.push_back({child, has_child_objects(child.id.kind)});
  }
  std::ranges::stable_partition(subtrees, &Garbage::is_recursive);
  is_in_large_tree |= keeps_large_trees_ && subtrees.size() >= kMinLargeTreeChildCount;
  CO_ASSIGN_OR_RETURN(std::vector<Garbage> garbage,
                      co_await select_objects(subtrees, is_in_large_tree));
  const bool is_whole_tree = is_in_large_tree && garbage == subtrees;
  if (is_whole_tree) garbage = std::vector<Garbage>();
  garbage.push_back({root, is_whole_tree && !subtrees.empty()});
  co_return garbage;
}

Task<Result<std::vector<Garbage>>> ObjectMarks::select_objects(std::vector<Garbage> candidates,
                                                               bool is_in_large_tree) {
  // Trees go first: the deletion of an object by itself would hide its children from the collector.
  std::vector<Task<Result<std::vector<Garbage>>>> selections;
  for (const Garbage& candidate : candidates) {
    if (candidate.is_recursive && mark_object(candidate.object))
      selections.push_back(select_tree(candidate.object, is_in_large_tree));
  }
  CO_ASSIGN_OR_RETURN(const auto trees,
                      co_await await_all(std::move(selections), kMaxConcurrentSubtrees));
  std::vector<Garbage> garbage;
  for (const std::vector<Garbage>& tree : trees)
    garbage.insert(garbage.end(), tree.begin(), tree.end());
  for (const Garbage& candidate : candidates) {
    if (!candidate.is_recursive && mark_object(candidate.object)) garbage.push_back(candidate);
  }
  co_return garbage;
}

}  // namespace fenceline
