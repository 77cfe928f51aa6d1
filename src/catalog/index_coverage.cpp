#include "catalog/index_coverage.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// Moves each uncovered segment to the newest merged segment that has it as a source.
void assign_sources(IndexCoverage& coverage) {
  absl::flat_hash_map<ObjectId, std::optional<PartitionSegment>*> slots;
  for (IndexCoverage::Merged& merged : coverage.merged) {
    merged.sources.resize(merged.stored->source_ids.size());
    for (auto&& [id, source] : std::views::zip(merged.stored->source_ids, merged.sources))
      slots[id] = &source;
  }
  std::erase_if(coverage.uncovered, [&](const PartitionSegment& own) {
    const auto slot = slots.find(own.segment.get_id());
    // Through a clone, two partitions can have the same segment. The second stays uncovered.
    if (slot == slots.end() || slot->second->has_value()) return false;
    *slot->second = own;
    return true;
  });
  coverage.uncovered.shrink_to_fit();
}

}  // namespace

bool IndexCoverage::Merged::has_sources() const {
  return std::ranges::any_of(sources, [](const auto& source) { return source.has_value(); });
}

void IndexCoverage::add_index(std::size_t partition_index, const IndexView& index) {
  for (const SegmentView& segment : list_segments(index.segments))
    uncovered.push_back({partition_index, segment});
  if (!index.inline_page.empty()) inline_pages.emplace_back(partition_index, index.inline_page);
}

std::shared_ptr<const IndexCoverage> find_index_coverage(const TableVersion& table,
                                                         ColumnId column) {
  if (table.merged_segments.empty()) return nullptr;
  const std::scoped_lock lock(table.coverage_cache.mutex);
  const auto entry = table.coverage_cache.coverages.find(column);
  return entry == table.coverage_cache.coverages.end() ? nullptr : entry->second;
}

Task<Result<std::shared_ptr<const PackedMergedSegment>>> load_merged_segment(
    CacheReader cache, const ObjectReference& object, RequestClass request_class) {
  return cache.load_decoded<PackedMergedSegment>(object.get_extent(), {request_class},
                                                 decode_packed_merged_segment);
}

Task<Result<std::shared_ptr<const IndexCoverage>>> load_index_coverage(CacheReader cache,
                                                                       const TableVersion& table,
                                                                       ColumnId column,
                                                                       RequestClass request_class) {
  if (auto cached = find_index_coverage(table, column)) co_return cached;
  const auto coverage = std::make_shared<IndexCoverage>();
  for (const MergedSegmentReference& reference : table.merged_segments) {
    if (reference.column != column || !reference.is_finished) continue;
    CO_ASSIGN_OR_RETURN(auto stored,
                        co_await load_merged_segment(cache, reference.object, request_class));
    if (!stored->is_finished()) {
      co_return make_error(ErrorCode::kCorruptData, "merged index segment {} lacks shards",
                           format_object_key(reference.object.id));
    }
    coverage->merged.push_back({reference.object, std::move(stored)});
  }
  for (std::size_t index = 0; index < table.partitions.size(); ++index) {
    const ContentView content = table.partitions.get_view(index).content;
    const std::optional<IndexView> view = find_index(content.indexes, column);
    if (view) coverage->add_index(index, *view);
    coverage->is_complete &= content.is_empty() || (view && !view->segments.empty());
  }
  if (coverage->merged.empty()) co_return coverage;
  assign_sources(*coverage);
  const std::scoped_lock lock(table.coverage_cache.mutex);
  co_return table.coverage_cache.coverages.try_emplace(column, coverage).first->second;
}

bool has_merged_segments(const TableVersion& table, ColumnId column) {
  return std::ranges::any_of(table.merged_segments, [&](const MergedSegmentReference& reference) {
    return reference.column == column && reference.is_finished;
  });
}

std::size_t find_merged_segment_host(const PartitionMap& partitions) {
  std::size_t index = partitions.size() - 1;
  while (index > 0 && partitions.get_view(index).content.is_empty()) --index;
  return index;
}

Task<Result<std::shared_ptr<const TableVersion>>> load_resident_version(CacheReader cache,
                                                                        ObjectReference reference) {
  CO_ASSIGN_OR_RETURN(const auto version,
                      co_await load_table_version(cache, reference, RequestClass::kFill));
  const TableVersion& table = *version;
  absl::flat_hash_set<ObjectId> covered_ids;
  std::vector<PartitionIndex> hosted_indexes;
  for (const ColumnId column : table.definition->get_indexed_columns()) {
    if (!has_merged_segments(table, column)) continue;
    CO_ASSIGN_OR_RETURN(const auto coverage,
                        co_await load_index_coverage(cache, table, column, RequestClass::kFill));
    for (const IndexCoverage::Merged& merged : coverage->merged) {
      if (!merged.has_sources()) continue;
      hosted_indexes.push_back(
          {.column = column, .is_ordered = false, .segments = {merged.stored->unpack_segment()}});
      for (const std::optional<PartitionSegment>& source : merged.sources) {
        if (source) covered_ids.insert(source->segment.get_id());
      }
    }
  }
  // Replicas load a long merge while it runs. Shards without an ID stand for those to come.
  for (const auto& [column, object, is_finished] : table.merged_segments) {
    if (is_finished) continue;
    CO_ASSIGN_OR_RETURN(const auto merged,
                        co_await load_merged_segment(cache, object, RequestClass::kFill));
    hosted_indexes.push_back(
        {.column = column, .is_ordered = false, .segments = {merged->unpack_segment()}});
    hosted_indexes.back().segments[0].shards.resize(1UZ << merged->shard_bit_count);
  }
  if (hosted_indexes.empty() || table.partitions.size() == 0) co_return version;
  const std::size_t host_index = find_merged_segment_host(table.partitions);
  std::size_t partition_index = 0;
  std::vector<std::shared_ptr<const PartitionPage>> pages;
  for (const auto& page : table.partitions.get_pages()) {
    std::string records;
    for (const PartitionView& view : page->list_views()) {
      std::vector<PartitionIndex> indexes = unpack_indexes(view.content.indexes);
      for (PartitionIndex& index : indexes) {
        std::erase_if(index.segments, [&](const IndexSegment& segment) {
          return covered_ids.contains(segment.shards.front().object.id);
        });
      }
      if (partition_index++ == host_index)
        indexes.insert(indexes.end(), hosted_indexes.begin(), hosted_indexes.end());
      Partition partition = view.copy_partition();
      partition.content.indexes = pack_indexes(indexes);
      records += encode_partition(partition);
    }
    pages.push_back(std::make_shared<PartitionPage>(std::move(records)));
  }
  const auto resident = std::make_shared<TableVersion>(table);
  resident->partitions = PartitionMap(std::move(pages));
  co_return resident;
}

}  // namespace fenceline
