#include "catalog/version_diff.h"

#include <algorithm>
#include <array>
#include <map>

#include "catalog/object_graph.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

/// An object references only later kinds. Its depth would not do as the order: a block is a child
/// of a version, a page or a manifest, depending on what is stored inline.
constexpr std::array kTopologicalOrder{ObjectKind::kTableVersion, ObjectKind::kPartitionMapPage,
                                       ObjectKind::kManifest,     ObjectKind::kIndexSummary,
                                       ObjectKind::kBlock,        ObjectKind::kIndex};

/// The objects that one side is known to reach, and that are not yet compared.
class Frontier {
 public:
  void add_objects(const std::vector<ObjectReference>& objects) {
    for (const ObjectReference& object : objects) objects_[object.id.kind].push_back(object);
  }

  Task<Status> add_children(ObjectReader& reader, ObjectReference object, RequestOptions options) {
    CO_ASSIGN_OR_RETURN(const auto children, co_await read_child_objects(reader, object, options));
    add_objects(children);
    co_return Status();
  }

  /// Returns them sorted by ID, without duplicates.
  std::vector<ObjectReference> take_objects(ObjectKind kind) {
    std::vector<ObjectReference> objects = std::move(objects_[kind]);
    objects_.erase(kind);
    std::ranges::sort(objects, {}, &ObjectReference::id);
    objects.erase(std::ranges::unique(objects, {}, &ObjectReference::id).begin(), objects.end());
    return objects;
  }

  bool is_empty() const { return objects_.empty(); }

 private:
  std::map<ObjectKind, std::vector<ObjectReference>> objects_;
};

}  // namespace

Task<Result<VersionDiff>> diff_versions(ObjectReader& reader,
                                        std::vector<ObjectReference> base_versions,
                                        std::vector<ObjectReference> new_versions,
                                        RequestOptions options) {
  Frontier base_frontier;
  Frontier new_frontier;
  base_frontier.add_objects(base_versions);
  new_frontier.add_objects(new_versions);
  VersionDiff diff;
  for (const ObjectKind kind : kTopologicalOrder) {
    const std::vector<ObjectReference> base_objects = base_frontier.take_objects(kind);
    std::vector<ObjectReference> changed_objects;
    std::ranges::set_symmetric_difference(base_objects, new_frontier.take_objects(kind),
                                          std::back_inserter(changed_objects), {},
                                          &ObjectReference::id, &ObjectReference::id);
    const auto expand_object = [&](std::size_t index) {
      const ObjectReference& object = changed_objects[index];
      const bool is_unlinked =
          std::ranges::binary_search(base_objects, object.id, {}, &ObjectReference::id);
      (is_unlinked ? diff.unlinked : diff.linked).push_back(object);
      return (is_unlinked ? base_frontier : new_frontier).add_children(reader, object, options);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(changed_objects.size(), kMaxConcurrentReads, expand_object));
  }
  if (!base_frontier.is_empty() || !new_frontier.is_empty()) {
    co_return make_error(ErrorCode::kCorruptData,
                         "cannot compare table versions: an object references one of its own kind "
                         "or of a parent's kind");
  }
  std::ranges::sort(diff.linked, {}, &ObjectReference::id);
  std::ranges::sort(diff.unlinked, {}, &ObjectReference::id);
  co_return diff;
}

}  // namespace fenceline
