#include "residency/layout_tracker.h"

#include "block_storage/partition_index.h"
#include "catalog/index_coverage.h"
#include "common/concurrency.h"
#include "residency/resident_partitions.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

PartitionSize measure_partition(const PartitionView& partition) {
  const ContentView& content = partition.content;
  PartitionSize size{EncodedKey(partition.lower_bound), content.byte_count,
                     compute_index_size(content)};
  if (size.metadata_bytes > 0) {
    for (const PartitionIndex& index : unpack_indexes(content.indexes))
      size.index_segment_count += static_cast<std::uint32_t>(index.segments.size());
  }
  if (content.manifest_list.empty()) return size;
  for (const ManifestEntry& entry : content.list_manifests())
    size.metadata_bytes += entry.object.size;
  return size;
}

std::shared_ptr<const TableLayout> measure_table(const TableVersion& table) {
  auto layout = std::make_shared<TableLayout>(measure_partitions(table.partitions));
  std::erase_if(*layout, [](const PartitionSize& size) { return size.block_bytes == 0; });
  return layout;
}

}  // namespace

std::vector<PartitionSize> measure_partitions(const PartitionMap& partitions) {
  std::vector<PartitionSize> sizes;
  sizes.reserve(partitions.size());
  for (const auto& page : partitions.get_pages()) {
    visit_resident_partitions(*page, [&](const PartitionView& partition) {
      sizes.push_back(measure_partition(partition));
    });
  }
  return sizes;
}

Task<> LayoutTracker::update_layouts() {
  std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const Lsn lsn = snapshot->get_lsn();
  if (lsn == measured_lsn_ && is_complete_) co_return;
  auto layouts = std::make_shared<TableLayouts>(*layouts_);
  const auto is_dropped = [&](const auto& entry) { return !snapshot->find_table(entry.first); };
  absl::erase_if(measured_versions_, is_dropped);
  std::erase_if(*layouts, is_dropped);
  std::vector<std::pair<TableId, ObjectReference>> changed_tables;
  for (const TableEntry* entry : snapshot->list_tables()) {
    const auto measured = measured_versions_.find(entry->id);
    if (measured == measured_versions_.end() || measured->second != entry->version.id)
      changed_tables.emplace_back(entry->id, entry->version);
  }
  snapshot = nullptr;

  bool has_failures = false;
  const auto update_table = [&](std::size_t index) {
    const auto& [id, version] = changed_tables[index];
    return update_layout(id, version, *layouts, has_failures);
  };
  std::ignore = co_await run_concurrently(changed_tables.size(), kMaxConcurrentReads, update_table);
  if (*layouts != *layouts_) layouts_ = std::move(layouts);
  if (has_failures) co_return;
  measured_lsn_ = lsn;
  is_complete_ = true;
}

Task<Status> LayoutTracker::update_layout(TableId id, ObjectReference version,
                                          TableLayouts& layouts, bool& has_failures) {
  const auto table = co_await load_resident_version(cache_, version);
  has_failures |= !table;
  if (!table) co_return Status();
  measured_versions_[id] = version.id;
  layouts.erase(id);
  if (!(*table)->definition->primary_key.empty()) layouts.emplace(id, measure_table(**table));
  co_return Status();
}

}  // namespace fenceline
