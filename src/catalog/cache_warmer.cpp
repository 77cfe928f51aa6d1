#include "catalog/cache_warmer.h"

#include <absl/container/flat_hash_set.h>

#include "catalog/row_group_placement.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxRunningCount = 1024;
/// Transferring this much adds about 12 ms to a request.
constexpr std::uint64_t kMaxRangeSize = 1 << 20;
/// In a large pool, a range would otherwise consist mostly of other servers' row groups.
constexpr std::uint64_t kMaxGapSize = 128 << 10;
/// Of all changes together. Bounds the memory of the responses.
constexpr std::size_t kMaxTotalReadCount = 64;
constexpr std::size_t kMaxConcurrentReads = 16;
constexpr std::size_t kMaxConcurrentPartitions = 4;
/// For each change, across the pool. Of larger partitions only the manifests are read, because
/// most of their row groups would be evicted before their first lookup.
constexpr std::uint64_t kMaxWarmedSize = 64 << 20;
/// Fewer tables are soon loaded by their first queries.
constexpr std::size_t kMinLoadedTableCount = 64;
constexpr RequestOptions kReadOptions{RequestClass::kCollection};

/// Returns the indexes of the partitions of `version` whose content `other` lacks.
std::vector<std::size_t> list_exclusive_partitions(const TableVersion& version,
                                                   const TableVersion& other) {
  // Two versions of a large table share most of their pages.
  const auto list_pages = [](const TableVersion& table) {
    const auto pages = table.partitions.get_pages();
    return absl::flat_hash_set<std::shared_ptr<const PartitionPage>>(pages.begin(), pages.end());
  };
  const auto own_pages = list_pages(version);
  const auto other_pages = list_pages(other);
  absl::flat_hash_set<Checksum> other_contents;
  for (const auto& page : other_pages) {
    if (own_pages.contains(page)) continue;
    for (const PartitionView& partition : page->list_views())
      other_contents.insert(partition.content.compute_identity());
  }
  std::vector<std::size_t> indexes;
  std::size_t page_start = 0;
  for (const auto& page : version.partitions.get_pages()) {
    const std::size_t compared_count = other_pages.contains(page) ? 0 : page->size();
    for (std::size_t index = 0; index < compared_count; ++index) {
      if (!other_contents.contains(page->get_view(index).content.compute_identity()))
        indexes.push_back(page_start + index);
    }
    page_start += page->size();
  }
  return indexes;
}

/// Groups the neighbors in `extents` that one request can read.
std::vector<std::span<const Extent>> divide_into_ranges(std::span<const Extent> extents) {
  std::vector<std::span<const Extent>> ranges;
  while (!extents.empty()) {
    const Extent& first = extents.front();
    const auto ends_range = [&](const Extent& last, const Extent& next) {
      return next.object != first.object || next.offset > last.offset + last.size + kMaxGapSize ||
             next.offset + next.size - first.offset > kMaxRangeSize;
    };
    const auto end =
        std::ranges::next(std::ranges::adjacent_find(extents, ends_range), 1, extents.end());
    ranges.emplace_back(extents.begin(), end);
    extents = {end, extents.end()};
  }
  return ranges;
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
  // A version that was not streamed may not be in the store yet. The base can be pending too.
  if (!change.new_entry || !change.base_version || running_count_ >= kMaxRunningCount ||
      !cache_.has_in_memory(change.new_entry->version.get_extent()) ||
      !cache_.has_in_memory(change.base_version->get_extent())) {
    return;
  }
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(change.id);
  if (entry == nullptr || entry->definition_version == change.new_entry->definition_version) return;
  const auto current = catalog_.find_loaded_table(*entry);
  if (!current || current->definition->partition_method == PartitionMethod::kNone) return;
  ++running_count_;
  spawn_task(executor_, run_warming(*change.base_version, change.new_entry->version));
}

Task<> CacheWarmer::run_warming(ObjectReference base_version, ObjectReference new_version) {
  // After an error, lookups read what is missing.
  const auto base = co_await load_table_version(cache_, base_version, kReadOptions.request_class);
  const auto table = co_await load_table_version(cache_, new_version, kReadOptions.request_class);
  if (base && table) std::ignore = co_await warm_new_partitions(**base, **table);
  --running_count_;
}

Task<Status> CacheWarmer::warm_new_partitions(const TableVersion& base, const TableVersion& table) {
  // A change of the indexes replaces the manifests, but keeps the row groups.
  const bool keeps_row_groups =
      base.definition->get_indexed_columns() != table.definition->get_indexed_columns();
  absl::flat_hash_set<std::string_view> cached_bounds;
  for (const std::size_t index : list_exclusive_partitions(base, table)) {
    CO_ASSIGN_OR_RETURN(const auto extents, co_await find_owned_row_groups(base, index));
    if (is_mostly_cached(extents))
      cached_bounds.insert(base.partitions.get_view(index).lower_bound);
    if (keeps_row_groups) continue;
    for (const Extent& extent : extents) cache_.demote_extent(extent);
  }
  std::vector<Task<Status>> tasks;
  std::uint64_t warmed_size = 0;
  for (const std::size_t index : list_exclusive_partitions(table, base)) {
    const PartitionView partition = table.partitions.get_view(index);
    const std::uint64_t total_size = warmed_size + partition.content.byte_count;
    if (total_size <= kMaxWarmedSize &&
        (cached_bounds.contains(partition.lower_bound) || cache_.has_unused_space(total_size))) {
      warmed_size = total_size;
      tasks.push_back(warm_row_groups(table, index));
    } else {
      tasks.push_back(warm_manifests(partition.content));
    }
  }
  co_return co_await run_concurrently(tasks.size(), kMaxConcurrentPartitions,
                                      [&](std::size_t index) { return std::move(tasks[index]); });
}

Task<Result<std::vector<Extent>>> CacheWarmer::find_owned_row_groups(const TableVersion& table,
                                                                     std::size_t partition_index) {
  const ContentView content = table.partitions.get_view(partition_index).content;
  const auto is_in_memory = [this](const ManifestEntry& entry) {
    return find_manifest(cache_, entry) != nullptr;
  };
  if (content.byte_count > kMaxWarmedSize ||
      !std::ranges::all_of(content.list_manifests(), is_in_memory))
    co_return std::vector<Extent>();
  co_return co_await load_owned_row_groups(table, partition_index);
}

Task<Result<std::vector<Extent>>> CacheWarmer::load_owned_row_groups(const TableVersion& table,
                                                                     std::size_t partition_index) {
  const auto manifests = table.partitions.get_view(partition_index).content.list_manifests();
  CO_ASSIGN_OR_RETURN(const std::vector<Block> blocks,
                      co_await load_blocks(cache_, manifests, kReadOptions.request_class));
  std::vector<Extent> extents;
  for (const Block& block : blocks) {
    for (const RowGroup& group : block.row_groups) {
      if (cache_.is_owner(group.extent, compute_placement(table, partition_index, group, 0)))
        extents.push_back(group.extent);
    }
  }
  co_return extents;
}

bool CacheWarmer::is_mostly_cached(std::span<const Extent> extents) {
  const auto cached_count = std::ranges::count_if(
      extents, [this](const Extent& extent) { return cache_.has_locally(extent); });
  return cached_count > 0 && 2 * cached_count >= std::ssize(extents);
}

Task<Status> CacheWarmer::warm_manifests(ContentView content) {
  std::vector<Extent> extents;
  for (const ManifestEntry& entry : content.list_manifests()) {
    const Extent extent = entry.object.get_extent();
    if (!entry.is_inline() && cache_.is_owner(extent)) extents.push_back(extent);
  }
  co_return co_await prefetch_extents(std::move(extents));
}

Task<Status> CacheWarmer::warm_row_groups(const TableVersion& table, std::size_t partition_index) {
  CO_ASSIGN_OR_RETURN(auto extents, co_await load_owned_row_groups(table, partition_index));
  co_return co_await prefetch_extents(std::move(extents));
}

Task<Status> CacheWarmer::prefetch_extents(std::vector<Extent> extents) {
  std::erase_if(extents, [this](const Extent& extent) { return cache_.has_locally(extent); });
  const std::vector<std::span<const Extent>> ranges = divide_into_ranges(extents);
  co_return co_await run_concurrently(ranges.size(), kMaxConcurrentReads, [&](std::size_t index) {
    return prefetch_range(ranges[index]);
  });
}

Task<Status> CacheWarmer::prefetch_range(std::span<const Extent> extents) {
  while (read_count_ >= kMaxTotalReadCount) {
    const std::shared_ptr<Event> read_ended = read_ended_;
    co_await read_ended->wait();
  }
  ++read_count_;
  const Status status = co_await cache_.prefetch_extents(extents, kReadOptions.request_class);
  --read_count_;
  std::exchange(read_ended_, std::make_shared<Event>())->set();
  co_return status;
}

}  // namespace fenceline
