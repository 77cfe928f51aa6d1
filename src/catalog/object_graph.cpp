#include "catalog/object_graph.h"

#include "catalog/table_version.h"

namespace fenceline {

Result<std::vector<ObjectReference>> list_child_objects(const ObjectReference& object,
                                                        std::string_view bytes) {
  RETURN_IF_ERROR(verify_extent(object.get_extent(), bytes));
  std::vector<ObjectReference> children;
  const auto add_manifests = [&](const PartitionPage& page) {
    for (const Partition& partition : page.partitions) {
      if (partition.content.manifest) children.push_back(*partition.content.manifest);
    }
  };
  if (object.id.kind == ObjectKind::kTableVersion) {
    ASSIGN_OR_RETURN(const StoredTableVersion stored, decode_table_version(bytes));
    children = stored.pages;
    for (const auto& page : stored.version.partitions.get_pages()) add_manifests(*page);
  } else if (object.id.kind == ObjectKind::kPartitionMapPage) {
    RETURN_IF_ERROR(decode_partition_page(bytes).transform(add_manifests));
  } else if (object.id.kind == ObjectKind::kManifest) {
    ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(bytes));
    for (const Block& block : manifest.blocks) {
      children.push_back(block.object);
      if (block.index_object) children.push_back(*block.index_object);
    }
  }
  return children;
}

Task<Result<std::vector<ObjectReference>>> read_child_objects(ObjectReader& reader,
                                                              ObjectReference object,
                                                              RequestOptions options) {
  if (object.id.kind > ObjectKind::kManifest) co_return std::vector<ObjectReference>();
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await reader.read_object(format_object_key(object.id), options));
  co_return list_child_objects(object, content.bytes.get_view());
}

}  // namespace fenceline
