#include "catalog/cache_warmer.h"

#include <absl/container/flat_hash_set.h>

#include "catalog/row_group_placement.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxRunningCount = 256;
constexpr std::size_t kMaxConcurrentReads = 16;
constexpr std::size_t kMaxConcurrentPartitions = 4;
/// For each change, across the pool. Of larger partitions only the manifests are read, because
/// most of their row groups would be evicted before their first lookup.
constexpr std::uint64_t kMaxWarmedSize = 64 << 20;
/// Fewer tables are soon loaded by their first queries.
constexpr std::size_t kMinLoadedTableCount = 64;
constexpr RequestOptions kReadOptions{RequestClass::kCollection};

void visit_contents(const TableVersion& version, const auto& visit) {
  for (const auto& page : version.partitions.get_pages()) {
    for (const PartitionView& partition : page->list_views()) visit(partition.content);
  }
}

}  // namespace

void CacheWarmer::start_loading_tables() { spawn_task(executor_, load_tables(++current_pass_)); }

Task<> CacheWarmer::load_tables(std::uint64_t pass) {
  std::vector<TableId> tables;
  {
    const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
    for (const TableEntry* entry : snapshot->list_tables()) tables.push_back(entry->id);
  }
  if (tables.size() < kMinLoadedTableCount) co_return;
  // After an error, lookups read what is missing.
  std::ignore = co_await run_concurrently(
      tables.size(), kMaxConcurrentReads,
      [&](std::size_t index) { return load_owned_table(tables[index], pass); });
}

Task<Status> CacheWarmer::load_owned_table(TableId id, std::uint64_t pass) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(id);
  if (pass == current_pass_ && entry != nullptr && cache_.is_owner(entry->version.get_extent())) {
    CO_RETURN_IF_ERROR(
        co_await load_table_version(cache_, entry->version, kReadOptions.request_class));
  }
  co_return Status();
}

void CacheWarmer::start_partition_warming(const TableChange& change) {
  // A version that was not streamed may not be in the store yet.
  if (!change.new_entry || running_count_ >= kMaxRunningCount ||
      !cache_.has_in_memory(change.new_entry->version.get_extent())) {
    return;
  }
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(change.id);
  if (entry == nullptr || entry->definition_version == change.new_entry->definition_version) return;
  auto base = catalog_.find_loaded_table(*entry);
  if (!base || base->definition->partition_method == PartitionMethod::kNone) return;
  ++running_count_;
  spawn_task(executor_, run_warming(std::move(base), change.new_entry->version));
}

Task<> CacheWarmer::run_warming(std::shared_ptr<const TableVersion> base, ObjectReference version) {
  // After an error, lookups read what is missing.
  std::ignore = co_await warm_new_partitions(*base, version);
  --running_count_;
}

Task<Status> CacheWarmer::warm_new_partitions(const TableVersion& base, ObjectReference version) {
  CO_ASSIGN_OR_RETURN(const auto table,
                      co_await load_table_version(cache_, version, kReadOptions.request_class));
  absl::flat_hash_set<Checksum> old_contents;
  visit_contents(
      base, [&](const ContentView& content) { old_contents.insert(content.compute_identity()); });
  std::vector<ManifestEntry> manifests;
  std::uint64_t byte_count = 0;
  std::vector<std::size_t> partitions;
  std::size_t partition_index = 0;
  visit_contents(*table, [&](const ContentView& content) {
    ++partition_index;
    if (old_contents.contains(content.compute_identity())) return;
    partitions.push_back(partition_index - 1);
    std::ranges::copy(content.list_manifests(), std::back_inserter(manifests));
    byte_count += content.byte_count;
  });
  if (byte_count <= kMaxWarmedSize) {
    co_return co_await run_concurrently(
        partitions.size(), kMaxConcurrentPartitions,
        [&](std::size_t index) { return warm_partition(*table, partitions[index]); });
  }
  std::erase_if(manifests, std::mem_fn(&ManifestEntry::is_inline));
  co_return co_await run_concurrently(
      manifests.size(), kMaxConcurrentReads, [&](std::size_t index) {
        const Extent extent = manifests[index].object.get_extent();
        return cache_.prefetch_extent(extent, get_default_placement(extent), kReadOptions);
      });
}

Task<Status> CacheWarmer::warm_partition(const TableVersion& table, std::size_t partition_index) {
  const auto manifests = table.partitions.get_view(partition_index).content.list_manifests();
  CO_ASSIGN_OR_RETURN(const std::vector<Block> blocks,
                      co_await load_blocks(cache_, manifests, kReadOptions.request_class));
  std::vector<const RowGroup*> groups;
  for (const Block& block : blocks) {
    for (const RowGroup& group : block.row_groups) groups.push_back(&group);
  }
  co_return co_await run_concurrently(groups.size(), kMaxConcurrentReads, [&](std::size_t index) {
    const RowGroup& group = *groups[index];
    return cache_.prefetch_extent(group.extent, compute_placement(table, partition_index, group, 0),
                                  kReadOptions);
  });
}

}  // namespace fenceline
