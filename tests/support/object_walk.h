#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "catalog/object_graph.h"
#include "common/concurrency.h"

/// The reference for `diff_versions`: sets of objects from a full walk of the object graph.
namespace fenceline {

using ObjectIds = std::multiset<ObjectId>;

inline ObjectIds collect_ids(const std::vector<ObjectReference>& objects) {
  ObjectIds ids;
  for (const ObjectReference& object : objects) ids.insert(object.id);
  return ids;
}

/// Returns `roots` and their descendants, each once for each path to it.
inline ObjectIds walk_objects(ObjectReader& reader, const std::vector<ObjectReference>& roots) {
  ObjectIds ids = collect_ids(roots);
  for (const ObjectReference& root : roots)
    ids.merge(
        walk_objects(reader, run_to_completion(read_child_objects(reader, root, {})).value()));
  return ids;
}

inline ObjectIds subtract_ids(ObjectIds ids, const ObjectIds& excluded_ids) {
  std::erase_if(ids, [&](const ObjectId& id) { return excluded_ids.contains(id); });
  return ids;
}

}  // namespace fenceline
