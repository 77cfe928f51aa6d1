#include "transaction/prepared_commit.h"

#include <algorithm>

#include "catalog/index_summary.h"
#include "schema/definition_size.h"
#include "transaction/content_disposal.h"

namespace fenceline {
namespace {

/// `version` is null for a dropped table.
bool lacks_index(const TableVersion* version, const MergedSegmentReference& merged) {
  return version == nullptr || !version->definition->get_indexed_columns().contains(merged.column);
}

/// Returns `table.current` with the reference of its new version object.
/// A definition that release 3 stored above the limit can still change without growing.
Status check_definition_size(const OpenTable& table) {
  const TableDefinition& definition = *table.current->version->definition;
  const TableDefinition* base = table.base ? table.base->version->definition.get() : nullptr;
  if (base == &definition) return {};
  const std::size_t size = get_expanded_size(definition);
  if (size <= kMaxDefinitionSize || (base != nullptr && size <= get_expanded_size(*base)))
    return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the definition of \"{}\" has size={} with the types of its columns, which "
                    "exceeds {} MiB",
                    table.current->entry.name.name, size, kMaxDefinitionSize >> 20);
}

Task<Result<TableState>> store_version(const OpenTable& table, Uploader& uploader,
                                       ObjectCache& cache) {
  CO_RETURN_IF_ERROR(check_definition_size(table));
  const TableVersion& version = *table.current->version;
  std::vector<std::shared_ptr<const PartitionPage>> pages;
  for (const auto& page : version.partitions.get_pages()) {
    pages.push_back(page);
    if (page->reference || version.partitions.get_pages().size() == 1) continue;
    PartitionPage stored = *page;
    CO_ASSIGN_OR_RETURN(
        stored.reference,
        co_await uploader.add_object(ObjectKind::kPartitionMapPage, encode_partition_page(stored)));
    const Extent extent = stored.reference->get_extent();
    pages.back() = cache.get_memory().insert_decoded(extent, std::move(stored));
  }
  TableVersion stored{
      version.definition, PartitionMap(pages), {}, version.table_id, version.origin};
  if (table.base) stored.index_summaries = select_required_summaries(*table.base->version, stored);
  if (table.base) {
    stored.merged_segments = (version.origin ? version : *table.base->version).merged_segments;
    std::erase_if(stored.merged_segments, std::bind_front(lacks_index, &stored));
  }
  TableState state{table.current->entry};
  CO_ASSIGN_OR_RETURN(
      state.entry.version,
      co_await uploader.add_object(ObjectKind::kTableVersion, encode_table_version(stored)));
  state.version =
      cache.get_memory().insert_decoded(state.entry.version.get_extent(), std::move(stored));
  co_return state;
}

/// `successor` is null for a dropped table.
void discard_replaced_metadata(const TableState& base, const TableVersion* successor,
                               Uploader& uploader) {
  uploader.discard_object({base.entry.version});
  for (const auto& page : base.version->partitions.get_pages()) {
    if (!page->reference) continue;
    if (successor == nullptr || !std::ranges::contains(successor->partitions.get_pages(), page))
      uploader.discard_object({*page->reference});
  }
  for (const auto& [column, summary] : base.version->index_summaries) {
    if (successor == nullptr || !successor->index_summaries.contains(column))
      uploader.discard_object({summary, true});
  }
  for (const MergedSegmentReference& merged : base.version->merged_segments) {
    if (lacks_index(successor, merged)) uploader.discard_object({merged.object, true});
  }
}

}  // namespace

void discard_table(const OpenTable& table, Uploader& uploader) {
  const PartitionMap& partitions = table.current->version->partitions;
  // The few entries of a small staging table spare the collector a read.
  const bool is_small =
      partitions.size() == 1 && partitions.get_view(0).content.list_manifests().size() <= 1;
  if (!table.is_changed() && !is_small)
    return uploader.discard_object({table.base->entry.version, true});
  for (std::size_t index = 0; index < partitions.size(); ++index)
    discard_content(uploader, partitions.get_view(index).content);
  if (table.base) discard_replaced_metadata(*table.base, nullptr, uploader);
}

Task<Result<PreparedCommit>> prepare_commit(const WriteSet& write_set, Uploader& uploader,
                                            ObjectCache& cache) {
  PreparedCommit commit;
  for (const auto& [id, table] : write_set.get_tables()) {
    if (!table.is_changed()) continue;
    TableChange change{id};
    const TableVersion* successor = nullptr;
    if (table.current) {
      CO_ASSIGN_OR_RETURN(TableState state, co_await store_version(table, uploader, cache));
      change.new_entry = state.entry;
      successor = commit.new_states.emplace_back(std::move(state)).version.get();
    }
    if (table.base) {
      change.base_version = table.base->entry.version;
      if (successor != nullptr) discard_replaced_metadata(*table.base, successor, uploader);
    }
    commit.changes.push_back(std::move(change));
    commit.changes_definitions |= write_set.has_changed_definition(id);
  }
  co_return commit;
}

}  // namespace fenceline
