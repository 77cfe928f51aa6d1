#include "residency/layout_tracker.h"

#include "block_storage/partition_index.h"
#include "catalog/index_coverage.h"
#include "common/concurrency.h"
#include "common/metrics.h"
#include "residency/resident_partitions.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

IndexSize measure_index(const PartitionIndex& index) {
  IndexSize size{index.column, static_cast<std::uint32_t>(index.segments.size())};
  for (const IndexSegment& segment : index.segments) {
    for (const IndexShard& shard : segment.shards) size.bytes += shard.object.size;
  }
  return size;
}

PartitionSize measure_partition(const PartitionView& partition) {
  const ContentView& content = partition.content;
  PartitionSize size{EncodedKey(partition.lower_bound), content.byte_count,
                     compute_index_size(content)};
  if (size.metadata_bytes > 0) {
    for (const PartitionIndex& index : unpack_indexes(content.indexes)) {
      if (!index.segments.empty()) size.indexes.push_back(measure_index(index));
    }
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
  static auto& measured_gauge = get_gauge(
      "fenceline_plan_measured_tables", "Tables whose sizes this candidate has read for the plan");
  std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const Lsn lsn = snapshot->get_lsn();
  if (lsn == measured_lsn_ && is_current()) co_return;
  const std::uint64_t generation = required_generation_;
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

  std::set<TableId> failed_tables;
  const auto update_table = [&](std::size_t index) {
    const auto& [id, version] = changed_tables[index];
    return update_layout(id, version, *layouts, failed_tables);
  };
  std::ignore = co_await run_concurrently(changed_tables.size(), kMaxConcurrentReads, update_table);
  measured_lsn_ = failed_tables.empty() ? std::optional(lsn) : std::nullopt;
  if (std::exchange(finished_generation_, generation) != generation) {
    // The previous primary may have planned these tables from much later versions.
    for (const TableId id : failed_tables) {
      measured_versions_.erase(id);
      layouts->erase(id);
    }
  }
  std::erase_if(failed_tables, [&](TableId id) { return measured_versions_.contains(id); });
  unreadable_tables_ = std::move(failed_tables);
  if (*layouts != *layouts_) layouts_ = std::move(layouts);
  measured_gauge.Set(static_cast<double>(measured_versions_.size()));
}

Task<Status> LayoutTracker::update_layout(TableId id, ObjectReference version,
                                          TableLayouts& layouts, std::set<TableId>& failed_tables) {
  const auto table = co_await load_resident_version(cache_, version);
  if (!table) {
    failed_tables.insert(id);
    co_return Status();
  }
  measured_versions_[id] = version.id;
  layouts.erase(id);
  if (!(*table)->definition->primary_key.empty()) layouts.emplace(id, measure_table(**table));
  co_return Status();
}

}  // namespace fenceline
