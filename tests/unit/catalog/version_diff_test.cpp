#include "catalog/version_diff.h"

#include "block_storage/partition_index.h"
#include "catalog/index_summary.pb.h"
#include "catalog/table_version.h"
#include "common/envelope.h"
#include "support/memory_object_store.h"
#include "support/object_walk.h"
#include "support/property.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using References = std::vector<ObjectReference>;
using enum ObjectKind;

bool has_children(const ObjectId& id) { return id.kind != kBlock && id.kind != kIndex; }

/// Draws stored object graphs. A later graph adopts random subtrees of the earlier one, at any
/// position and depth that the formats allow.
class GraphGenerator {
 public:
  /// With `shares_objects`, an object can get several parents.
  explicit GraphGenerator(bool shares_objects = false) : shares_objects_(shares_objects) {
    for (References* versions : {&base_versions, &new_versions}) {
      reusable_objects_ = objects_;
      *versions = draw_objects(kTableVersion, 0, 3);
    }
  }

  Result<VersionDiff> compute_diff() {
    return run_to_completion(diff_versions(store, base_versions, new_versions, {}));
  }

  MemoryObjectStore store;
  References base_versions;
  References new_versions;

 private:
  References draw_objects(ObjectKind kind, int min_count, int max_count) {
    return draw_list(min_count, max_count, [&] { return draw_object(kind); });
  }

  ObjectReference draw_object(ObjectKind kind) {
    References candidates = reusable_objects_;
    std::erase_if(candidates, [&](const auto& object) { return object.id.kind != kind; });
    if (!candidates.empty() && draw_integer(kind == kTableVersion ? 8 : 2) == 0)
      return reuse_object(candidates[draw_integer(candidates.size())]);
    std::string bytes = draw_content(kind);
    const ObjectId id{draw_transaction_id(), static_cast<std::uint32_t>(objects_.size()), kind};
    const StoredObject object = make_stored_object(id, std::move(bytes));
    store.put_object(object);
    subtrees_[id] = walk_objects(store, {object.reference});
    return objects_.emplace_back(object.reference);
  }

  ObjectReference reuse_object(const ObjectReference& object) {
    std::erase_if(reusable_objects_, [&](const ObjectReference& other) {
      return !shares_objects_ &&
             (subtrees_[object.id].contains(other.id) || subtrees_[other.id].contains(object.id));
    });
    return object;
  }

  std::string draw_content(ObjectKind kind) {
    if (kind == kTableVersion) return draw_version();
    if (kind == kPartitionMapPage) return encode_partition_page(draw_page());
    if (kind == kManifest) return draw_manifest();
    return kind == kIndexSummary ? draw_summary() : "data";
  }

  std::string draw_version() {
    std::vector<std::shared_ptr<const PartitionPage>> pages;
    for (const ObjectReference& reference : draw_objects(kPartitionMapPage, 0, 2)) {
      PartitionPage page(encode_partition({}));
      page.reference = reference;
      pages.push_back(std::make_shared<PartitionPage>(page));
    }
    if (pages.empty()) pages.push_back(std::make_shared<PartitionPage>(draw_page()));
    TableVersion version{std::make_shared<TableDefinition>(), PartitionMap(pages)};
    ColumnId column;
    for (const ObjectReference& summary : draw_objects(kIndexSummary, 0, 2))
      version.index_summaries[column = column.get_next()] = summary;
    return encode_table_version(version);
  }

  PartitionPage draw_page() {
    std::string records;
    for (int count = 1 + draw_integer(3); count > 0; --count) {
      PartitionContent content;
      for (const ObjectReference& manifest : draw_objects(kManifest, 0, 2))
        content.append_manifest({.object = manifest, .row_count = 1});
      if (content.is_empty() && draw_boolean())
        content = {.row_count = 1, .inline_manifest = draw_manifest()};
      PartitionIndex index{ColumnId{1}};
      for (const ObjectReference& shard : draw_objects(kIndex, 0, 2))
        index.segments.push_back({1, {{shard, shard.get_extent()}}});
      content.indexes = pack_indexes({&index, 1});
      records += encode_partition({.content = content});
    }
    return PartitionPage(records);
  }

  std::string draw_manifest() {
    std::vector<ManifestBlock> blocks;
    for (const ObjectReference& object : draw_objects(kBlock, 1, 3)) {
      Block block{.object = object, .row_groups = {RowGroup{.row_count = 1}}};
      if (draw_integer(4) == 0) block.index_object = draw_object(kIndex);
      blocks.push_back(compress_block(block));
    }
    return encode_manifest(blocks, {});
  }

  std::string draw_summary() {
    proto::IndexSummary summary;
    for (const ObjectReference& object : draw_objects(kIndex, 1, 2)) {
      proto::SummarySegment& segment = *summary.add_segments();
      encode_reference(object, *segment.mutable_object());
      segment.add_pages();
    }
    return encode_envelope({"FLIS", "index summary"}, summary);
  }

  bool shares_objects_;
  References objects_;
  References reusable_objects_;
  std::map<ObjectId, ObjectIds> subtrees_;
};

TEST(VersionDiff, equals_the_difference_of_full_walks) {
  check_property([] {
    GraphGenerator graph;
    const ObjectIds base_ids = walk_objects(graph.store, graph.base_versions);
    const ObjectIds new_ids = walk_objects(graph.store, graph.new_versions);
    const VersionDiff diff = graph.compute_diff().value();
    RC_ASSERT((collect_ids(diff.linked) == subtract_ids(new_ids, base_ids)));
    RC_ASSERT((collect_ids(diff.unlinked) == subtract_ids(base_ids, new_ids)));
    RC_ASSERT(std::ranges::is_sorted(diff.linked, {}, &ObjectReference::id));
    RC_ASSERT(std::ranges::is_sorted(diff.unlinked, {}, &ObjectReference::id));
  });
}

TEST(VersionDiff, reads_only_the_metadata_that_differs) {
  check_property([] {
    GraphGenerator graph;
    const std::size_t previous_read_count = graph.store.get_read_count();
    const VersionDiff diff = graph.compute_diff().value();
    const auto expected_count = static_cast<std::size_t>(
        std::ranges::count_if(diff.linked, has_children, &ObjectReference::id) +
        std::ranges::count_if(diff.unlinked, has_children, &ObjectReference::id));
    RC_ASSERT(graph.store.get_read_count() == previous_read_count + expected_count);
  });
}

TEST(VersionDiff, omits_and_repeats_no_object_that_has_several_parents) {
  check_property([] {
    GraphGenerator graph(/*shares_objects=*/true);
    const ObjectIds base_ids = walk_objects(graph.store, graph.base_versions);
    const ObjectIds new_ids = walk_objects(graph.store, graph.new_versions);
    const VersionDiff diff = graph.compute_diff().value();
    for (const ObjectId& id : subtract_ids(new_ids, base_ids))
      RC_ASSERT(std::ranges::count(diff.linked, id, &ObjectReference::id) == 1);
    for (const ObjectId& id : subtract_ids(base_ids, new_ids))
      RC_ASSERT(std::ranges::count(diff.unlinked, id, &ObjectReference::id) == 1);
  });
}

TEST(VersionDiff, fails_if_changed_metadata_is_corrupt_or_missing) {
  check_property([] {
    GraphGenerator graph;
    const VersionDiff diff = graph.compute_diff().value();
    References objects = draw_boolean() ? diff.linked : diff.unlinked;
    std::erase_if(objects, [](const auto& object) { return !has_children(object.id); });
    RC_PRE(!objects.empty());
    const ObjectId id = objects[draw_integer(objects.size())].id;
    graph.store.put_object(make_stored_object(id, "corrupt"));
    RC_ASSERT((get_error_code(graph.compute_diff()) == ErrorCode::kCorruptData));
    expect_ok(run_to_completion(graph.store.delete_objects({format_object_key(id)}, {})));
    RC_ASSERT((get_error_code(graph.compute_diff()) == ErrorCode::kNotFound));
  });
}

}  // namespace
}  // namespace fenceline
