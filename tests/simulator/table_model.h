#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/object_reference.h"

/// Tables as the protocol sees them: trees of immutable objects that versions share.
namespace fenceline::simulator {

/// A table version, whose children are manifests; a manifest, whose child is a block; or a block.
struct ModelObject {
  StoredObject stored;
  std::string key;
  std::vector<const ModelObject*> children;
};

/// The current version of each table, by name.
using TableVersions = std::map<std::string, const ModelObject*>;

/// Owns every object that any transaction has built, whether or not it is in the store.
class ObjectRegistry {
 public:
  /// Returns null if `id` is already in use.
  const ModelObject* create_object(ObjectId id, std::vector<const ModelObject*> children) {
    const std::string key = format_object_key(id);
    const auto [entry, is_new] =
        objects_.try_emplace(id, make_stored_object(id, key), key, std::move(children));
    return is_new ? &entry->second : nullptr;
  }

  const ModelObject* get_object(const ObjectReference& reference) const {
    return &objects_.at(reference.id);
  }

 private:
  std::map<ObjectId, ModelObject> objects_;
};

/// Calls `visit` for `root` and everything reachable from it, children first.
void visit_tree(const ModelObject* root, const auto& visit) {
  for (const ModelObject* child : root->children) visit_tree(child, visit);
  visit(root);
}

}  // namespace fenceline::simulator
