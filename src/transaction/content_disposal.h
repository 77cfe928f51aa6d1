#pragma once

#include "block_storage/object_sink.h"
#include "catalog/table_version.h"

namespace fenceline {

/// Makes the rows of a partition garbage.
inline void discard_content(ObjectSink& sink, const ContentView& content) {
  // What cannot be decoded stays in the store, where `fenceline verify` lists it.
  for (const ObjectReference& object :
       list_content_objects(content).value_or(std::vector<ObjectReference>())) {
    sink.discard_object({object, object.id.kind == ObjectKind::kManifest});
  }
}

}  // namespace fenceline
