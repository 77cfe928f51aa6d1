#pragma once

#include <functional>
#include <vector>

#include "common/object_reference.h"
#include "object_store/object_store.h"

namespace fenceline {

struct Manifest;
/// Receives the object if it is a manifest, and otherwise each of its inline manifests.
using ManifestVisitor = std::function<void(const Manifest&)>;

constexpr bool has_child_objects(ObjectKind kind) {
  return kind != ObjectKind::kBlock && kind != ObjectKind::kIndex;
}

/// Returns the objects that `object`, whose content is `bytes`, references directly.
[[nodiscard]] Result<std::vector<ObjectReference>> list_child_objects(
    const ObjectReference& object, std::string_view bytes,
    const ManifestVisitor& visit_manifest = {});

/// Like `list_child_objects`, and reads `object` from the store unless its kind has no children.
Task<Result<std::vector<ObjectReference>>> read_child_objects(ObjectReader& reader,
                                                              ObjectReference object,
                                                              RequestOptions options);

}  // namespace fenceline
