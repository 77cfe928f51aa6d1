#include "maintenance/object_walk.h"

#include "catalog/object_graph.h"
#include "maintenance/stored_log.h"

namespace fenceline {
namespace {

/// A few seconds suffice to read this many objects of this size.
constexpr std::size_t kMaxSmallReadCount = 8192;
constexpr std::uint64_t kMaxSmallReadSize = 1 << 20;

}  // namespace

Task<Result<std::vector<ObjectWalk::Tree>>> ObjectWalk::check_trees(
    std::span<const ObjectReference> roots) {
  const auto start_visit = [&](std::size_t index) { return visit_object(roots[index]); };
  CO_RETURN_IF_ERROR(co_await branches_.run_branches(roots.size(), start_visit));
  std::vector<Tree> trees;
  for (const ObjectReference& root : roots)
    add_damaged_objects(root.id, trees.emplace_back().damaged_objects);
  co_return trees;
}

void ObjectWalk::reset_references() {
  objects_.visit_entries(
      [](const ObjectId&, ObjectTable::Entry& entry) { entry.is_referenced = false; });
  totals_ = {};
}

void ObjectWalk::add_reference(const ObjectReference& object, ObjectTable::Entry& entry) {
  entry.is_referenced = true;
  ++totals_.object_count;
  totals_.byte_count += object.size;
}

void ObjectWalk::add_damaged_objects(const ObjectId& root,
                                     std::set<ObjectId>& damaged_objects) const {
  if (errors_.contains(root)) damaged_objects.insert(root);
  if (const auto entry = damaged_descendants_.find(root); entry != damaged_descendants_.end())
    damaged_objects.insert(entry->second.begin(), entry->second.end());
}

bool ObjectWalk::needs_checksum(const ObjectReference& object) const {
  return !options_.accepts_listed_size ||
         (object.size <= kMaxSmallReadSize && data_read_count_ < kMaxSmallReadCount);
}

/// Returns whether the visit of `object` is complete.
bool ObjectWalk::visit_without_request(const ObjectReference& object) {
  ObjectTable::Entry& entry = objects_.get_entry(object.id);
  if (entry.is_referenced) return !running_visits_.contains(object.id);
  if (!entry.is_verified && !errors_.contains(object.id)) {
    if (has_child_objects(object.id.kind) || needs_checksum(object) ||
        !entry.has_listed_size(object.size)) {
      return false;
    }
    ++totals_.unverified_count;
  }
  add_reference(object, entry);
  return true;
}

Task<Status> ObjectWalk::visit_object(ObjectReference object) {
  if (visit_without_request(object)) co_return Status();
  const auto [entry, is_first_visit] = running_visits_.try_emplace(object.id);
  const AsyncValue<Status> outcome = entry->second;
  if (!is_first_visit) co_return co_await outcome.wait();
  add_reference(object, objects_.get_entry(object.id));
  const Status status =
      co_await (has_child_objects(object.id.kind) ? check_parent(object) : check_data(object));
  running_visits_.erase(object.id);
  outcome.set(status);
  reader_.report_progress([this] {
    std::string line = fmt::format("checked_objects={} checked_bytes={}", totals_.object_count,
                                   totals_.byte_count);
    if (const std::uint64_t size = objects_.get_listed_size(); size >= totals_.byte_count)
      line += fmt::format(" ({:.1f}%)", 100.0 * double(totals_.byte_count) / double(size));
    return line;
  });
  co_return status;
}

/// Adds the error of a missing or damaged object to `errors_`, and returns no children for it.
Task<Result<std::vector<ObjectReference>>> ObjectWalk::read_object(const ObjectReference& object) {
  auto children = co_await reader_.read_object(object);
  if (children || is_store_failure(children.error())) co_return children;
  errors_.emplace(object.id, std::move(children.error()));
  co_return std::vector<ObjectReference>();
}

Task<Status> ObjectWalk::check_data(const ObjectReference& object) {
  if (!needs_checksum(object) && object.size >= ObjectTable::kUnknownSize) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await reader_.check_existence(
                                               format_object_key(object.id), object.size));
    totals_.unverified_count += exists ? 1 : 0;
    if (exists) co_return Status();
  }
  ++data_read_count_;
  CO_RETURN_IF_ERROR(co_await read_object(object));
  objects_.get_entry(object.id).is_verified = !errors_.contains(object.id);
  co_return Status();
}

Task<Status> ObjectWalk::check_parent(const ObjectReference& object) {
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectReference> children, co_await read_object(object));
  const bool has_verified_children =
      options_.has_verified_children && options_.has_verified_children(object.id);
  std::vector<const ObjectReference*> pending_children;
  for (const ObjectReference& child : children) {
    if (has_verified_children && !has_child_objects(child.id.kind))
      objects_.get_entry(child.id).is_verified = true;
    if (!visit_without_request(child)) pending_children.push_back(&child);
  }
  const auto start_visit = [&](std::size_t index) {
    return visit_object(*pending_children[index]);
  };
  CO_RETURN_IF_ERROR(co_await branches_.run_branches(pending_children.size(), start_visit));

  std::set<ObjectId> damaged_objects;
  for (const ObjectReference& child : children) add_damaged_objects(child.id, damaged_objects);
  if (!damaged_objects.empty()) {
    damaged_descendants_[object.id] = std::move(damaged_objects);
  } else if (options_.record_verified_children && !has_verified_children && !children.empty()) {
    co_return options_.record_verified_children(object.id);
  }
  co_return Status();
}

Task<Status> ObjectWalk::mark_garbage(std::span<const ObjectReference> roots) {
  const auto start_tree = [&](std::size_t index) { return mark_garbage_tree(roots[index]); };
  co_return co_await branches_.run_branches(roots.size(), start_tree);
}

Task<Status> ObjectWalk::mark_garbage_tree(ObjectReference root) {
  objects_.get_entry(root.id).is_garbage = true;
  if (!has_child_objects(root.id.kind)) co_return Status();
  const auto children = co_await reader_.read_object(root);
  // No table needs garbage, and the children of a lost object are reported as orphans.
  if (!children && (children.error().code == ErrorCode::kNotFound ||
                    children.error().code == ErrorCode::kCorruptData))
    co_return Status();
  if (!children) co_return std::unexpected(children.error());
  co_return co_await mark_garbage(*children);
}

}  // namespace fenceline
