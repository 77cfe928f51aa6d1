#include "catalog/object_graph.h"

#include "catalog/index_summary.h"
#include "catalog/merged_segment.h"
#include "catalog/table_version.h"

namespace fenceline {

Result<std::vector<ObjectReference>> list_child_objects(const ObjectReference& object,
                                                        std::string_view bytes,
                                                        const ManifestVisitor& visit_manifest) {
  RETURN_IF_ERROR(verify_extent(object.get_extent(), bytes));
  std::vector<ObjectReference> children;
  const auto add_contents = [&](const PartitionPage& page) -> Status {
    for (const PartitionView& partition : page.list_views()) {
      ASSIGN_OR_RETURN(const auto objects, list_content_objects(partition.content));
      children.insert(children.end(), objects.begin(), objects.end());
      if (!visit_manifest) continue;
      for (const ManifestEntry& entry : partition.content.list_manifests()) {
        if (!entry.is_inline()) continue;
        ASSIGN_OR_RETURN(const Manifest manifest,
                         decode_manifest(entry.object, entry.inline_bytes));
        visit_manifest(manifest);
      }
    }
    return {};
  };
  if (object.id.kind == ObjectKind::kTableVersion) {
    ASSIGN_OR_RETURN(const StoredTableVersion stored, decode_table_version(bytes));
    children = stored.pages;
    for (const auto& [column, summary] : stored.version.index_summaries)
      children.push_back(summary);
    for (const MergedSegmentReference& merged : stored.version.merged_segments)
      children.push_back(merged.object);
    for (const auto& page : stored.version.partitions.get_pages())
      RETURN_IF_ERROR(add_contents(*page));
  } else if (object.id.kind == ObjectKind::kPartitionMapPage) {
    RETURN_IF_ERROR(decode_partition_page(bytes).and_then(add_contents));
  } else if (object.id.kind == ObjectKind::kManifest) {
    ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(object, bytes));
    if (visit_manifest) visit_manifest(manifest);
    return list_block_objects(manifest);
  } else if (object.id.kind == ObjectKind::kIndexSummary) {
    if (!is_merged_segment(bytes)) return list_summary_objects(bytes);
    ASSIGN_OR_RETURN(const MergedSegment merged, decode_merged_segment(bytes));
    for (const IndexShard& shard : merged.segment.shards) children.push_back(shard.object);
  }
  return children;
}

Task<Result<std::vector<ObjectReference>>> read_child_objects(ObjectReader& reader,
                                                              ObjectReference object,
                                                              RequestOptions options) {
  if (!has_child_objects(object.id.kind)) co_return std::vector<ObjectReference>();
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await reader.read_object(format_object_key(object.id), options));
  co_return list_child_objects(object, content.bytes.get_view());
}

}  // namespace fenceline
