#include <algorithm>
#include <ranges>

#include "catalog/merged_segment.h"
#include "catalog/object_graph.h"
#include "catalog/table_version.h"
#include "support/value_generator.h"

namespace fenceline {
namespace {

TableDefinition draw_definition() {
  TableDefinition definition;
  definition.columns = draw_list(1, 6, [&] {
    // A gap stands for a dropped column.
    const ColumnId id{definition.next_column_id.value + draw_integer(2U)};
    definition.next_column_id = id.get_next();
    const DataType type = draw_column_type();
    return ColumnDefinition{id, draw_name(), type, draw_boolean(), draw_name(), draw_value(type)};
  });
  const auto draw_column_id = [&] {
    return definition.columns[draw_integer(definition.columns.size())].id;
  };
  definition.primary_key = draw_list(0, 3, draw_column_id);
  definition.primary_key_name = draw_name();
  definition.partition_method = static_cast<PartitionMethod>(draw_integer(3));
  if (definition.partition_method != PartitionMethod::kNone)
    definition.partition_column = draw_column_id();
  definition.indexes = draw_list(
      0, 3, [&] { return IndexDefinition{draw_name(), draw_list(1, 3, draw_column_id)}; });
  definition.owner = {draw_integer<std::uint32_t>()};
  definition.grants = draw_list(0, 3, [] {
    return Grant{UserId{draw_integer<std::uint32_t>()},
                 static_cast<std::uint8_t>(draw_integer(32))};
  });
  return definition;
}

Partition draw_partition() {
  Partition partition{draw_bytes(),
                      {draw_bytes()},
                      draw_list(0, 3, draw_bytes),
                      {draw_integer<std::uint64_t>(), draw_integer<std::uint64_t>(), draw_bytes()}};
  if (draw_boolean()) partition.bounds.upper = draw_bytes() + '\1';
  PartitionContent& content = partition.content;
  // An inline manifest begins with its magic.
  (draw_boolean() ? content.inline_manifest : content.manifest_list) = "FLMA" + draw_bytes();
  content.indexes = draw_bytes();
  return partition;
}

PartitionPage make_page(const std::vector<Partition>& partitions) {
  std::string records;
  for (const Partition& partition : partitions) records += encode_partition(partition);
  return PartitionPage(records);
}

bool has_partitions(const PartitionMap& map, const std::vector<Partition>& expected) {
  const auto tie_fields = [](const Partition& partition) {
    const PartitionContent& content = partition.content;
    return std::tie(partition.name, partition.bounds.lower, partition.bounds.upper,
                    partition.list_values, content.row_count, content.byte_count, content.summaries,
                    content.inline_manifest, content.manifest_list, content.indexes);
  };
  std::vector<Partition> actual;
  while (actual.size() < map.size()) actual.push_back(map[actual.size()]);
  return std::ranges::equal(actual, expected, {}, tie_fields, tie_fields);
}

TEST(CatalogFormat, round_trips_partition_pages) {
  check_property([] {
    const std::vector<Partition> partitions = draw_list(1, 5, draw_partition);
    const auto page = std::make_shared<PartitionPage>(
        decode_partition_page(encode_partition_page(make_page(partitions))).value());
    RC_ASSERT(has_partitions(PartitionMap({page}), partitions));
  });
}

TEST(CatalogFormat, round_trips_merged_segments_and_lists_their_shards) {
  check_property([] {
    const auto draw_object = [] { return draw_reference(ObjectKind::kIndex); };
    MergedSegment merged{draw_list(0, 5, [&] { return draw_object().id; }),
                         {draw_integer<std::uint64_t>(), {}, kMinHashBitCount + draw_integer(13)},
                         2 + draw_integer(20)};
    const std::vector<ObjectReference> shards = draw_list(2, 4, draw_object);
    for (const ObjectReference& shard : shards)
      merged.segment.shards.push_back({shard, shard.get_extent()});
    const StoredObject object =
        make_stored_object({.kind = ObjectKind::kIndexSummary}, encode_merged_segment(merged));
    RC_ASSERT((decode_merged_segment(object.bytes.get_view()).value() == merged));
    RC_ASSERT(list_child_objects(object.reference, object.bytes.get_view()).value() == shards);
    merged.shard_bit_count = 0;
    RC_ASSERT(!decode_merged_segment(encode_merged_segment(merged)).has_value());
  });
}

TEST(CatalogFormat, selects_the_shards_of_a_packed_merged_segment) {
  check_property([] {
    MergedSegment merged{.shard_bit_count = draw_integer(6)};
    while (!merged.is_finished()) {
      const ObjectReference shard = draw_reference(ObjectKind::kIndex);
      merged.segment.shards.push_back({shard, shard.get_extent()});
    }
    const auto packed = decode_packed_merged_segment(encode_merged_segment(merged)).value();
    for (std::uint64_t prefix = 0; prefix < 64; ++prefix)
      RC_ASSERT((packed.select_shard(prefix << 58) == merged.segment.select_shard(prefix << 58)));
  });
}

TEST(CatalogFormat, round_trips_table_versions) {
  check_property([] {
    const std::vector<Partition> partitions = draw_list(1, 3, draw_partition);
    const std::vector<ObjectReference> references =
        draw_list(0, 2, [] { return draw_reference(ObjectKind::kPartitionMapPage); });
    std::vector<std::shared_ptr<const PartitionPage>> pages;
    for (const ObjectReference& reference : references) {
      PartitionPage page = make_page(partitions);
      page.reference = reference;
      pages.push_back(std::make_shared<PartitionPage>(std::move(page)));
    }
    if (pages.empty()) pages.push_back(std::make_shared<PartitionPage>(make_page(partitions)));
    TableVersion version{std::make_shared<TableDefinition>(draw_definition()), PartitionMap(pages)};
    version.table_id = {draw_integer<std::uint64_t>()};
    version.merged_segments = draw_list(0, 3, [] {
      return MergedSegmentReference{
          {draw_integer<std::uint32_t>()}, draw_reference(), draw_boolean()};
    });

    const StoredTableVersion stored = decode_table_version(encode_table_version(version)).value();
    RC_ASSERT((*stored.version.definition == *version.definition));
    RC_ASSERT(stored.version.table_id == version.table_id);
    RC_ASSERT((stored.version.merged_segments == version.merged_segments));
    RC_ASSERT(stored.pages == references);
    RC_ASSERT(has_partitions(stored.version.partitions,
                             references.empty() ? partitions : std::vector<Partition>()));
  });
}

}  // namespace
}  // namespace fenceline
