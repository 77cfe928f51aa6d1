#include "residency/key_sampling.h"

#include <algorithm>
#include <ranges>

#include "catalog/table_scan.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentPartitionCount = 8;
/// A partition's manifests are not read if their own bounds give this share of the samples.
constexpr double kSufficientManifestShare = 0.25;

/// Merges each sample into its predecessor while that has fewer than `min_bytes`.
void append_sample(std::vector<KeySample>& samples, std::string_view key, std::uint64_t bytes,
                   std::uint64_t min_bytes) {
  if (samples.empty() || samples.back().bytes >= min_bytes) samples.push_back({EncodedKey(key)});
  samples.back().bytes += bytes;
}

Task<Result<std::vector<KeySample>>> sample_partition(CacheReader cache, ContentView content,
                                                      std::size_t sample_count) {
  std::vector<KeySample> samples;
  const std::uint64_t min_bytes = content.byte_count / sample_count;
  const ManifestEntries entries = content.list_manifests();
  if (entries.size() > 1 && static_cast<double>(entries.size()) >=
                                kSufficientManifestShare * static_cast<double>(sample_count)) {
    std::string_view previous_key;
    for (const ManifestEntry& entry : entries)
      append_sample(samples, std::exchange(previous_key, entry.last_key), entry.byte_count,
                    min_bytes);
    co_return samples;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ManifestBlock> blocks,
                      co_await load_manifest_blocks(cache, entries, RequestClass::kFill));
  for (const ManifestBlock& stored : blocks) {
    if (stored.block.get_live_size() <= min_bytes) {
      append_sample(samples, stored.first_key, stored.block.get_live_size(), min_bytes);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Block block, decompress_block(stored));
    for (const RowGroup& group : block.row_groups)
      append_sample(samples, group.first_key, group.extent.size, min_bytes);
  }
  co_return samples;
}

/// `scan` reads the columns of the primary key.
Task<Result<bool>> has_key_prefix(const TableScan& scan, std::size_t partition_index,
                                  std::string_view prefix) {
  const auto precedes = [&](const auto& part) { return part.last_key < prefix; };
  const ManifestEntries entries =
      scan.get_table().partitions.get_view(partition_index).content.list_manifests();
  const auto* entry = std::ranges::partition_point(
      entries, [&](const ManifestEntry& other) { return !other.is_inline() && precedes(other); });
  if (entry == entries.end()) co_return false;
  CO_ASSIGN_OR_RETURN(
      const std::vector<ManifestBlock> blocks,
      co_await load_manifest_blocks(scan.get_cache(), std::span(entry, 1), RequestClass::kFill));
  const auto stored = std::ranges::partition_point(blocks, precedes);
  if (stored == blocks.end()) co_return false;
  CO_ASSIGN_OR_RETURN(Block block, decompress_block(*stored));
  RowGroupLocation location{partition_index, std::make_shared<const Block>(std::move(block))};
  location.row_group = &*std::ranges::partition_point(location.block->row_groups, precedes);
  if (location.row_group->first_key >= prefix)
    co_return location.row_group->first_key.starts_with(prefix);
  CO_ASSIGN_OR_RETURN(const auto batches,
                      co_await scan.read_row_groups(std::span(&location, 1), RequestClass::kFill));
  const RowBatch& batch = batches.front();
  for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
    EncodedKey key;
    for (const auto& column : batch.columns) append_key_value(key, *column, row);
    if (key.starts_with(prefix)) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<std::vector<EncodedKey>>> find_unused_prefixes(CacheReader cache,
                                                           ObjectReference version,
                                                           std::vector<EncodedKey> prefixes) {
  CO_ASSIGN_OR_RETURN(const auto table,
                      co_await load_table_version(cache, version, RequestClass::kFill));
  if (table->definition->primary_key.empty()) co_return prefixes;
  const TableScan scan(cache, table, table->definition->primary_key, {});
  std::vector<EncodedKey> unused_prefixes;
  for (EncodedKey& prefix : prefixes) {
    bool is_used = false;
    for (const std::size_t index : scan.get_partitions() | std::views::reverse) {
      CO_ASSIGN_OR_RETURN(is_used, co_await has_key_prefix(scan, index, prefix));
      if (is_used) break;
    }
    if (!is_used) unused_prefixes.push_back(std::move(prefix));
  }
  co_return unused_prefixes;
}

Task<Result<std::vector<KeySample>>> read_key_samples(CacheReader cache, ObjectReference version,
                                                      KeySampleRequest request) {
  CO_ASSIGN_OR_RETURN(const auto table,
                      co_await load_table_version(cache, version, RequestClass::kFill));
  std::vector<Task<Result<std::vector<KeySample>>>> reads;
  for (const auto& page : table->partitions.get_pages()) {
    for (const PartitionView& partition : page->list_views()) {
      if (partition.content.is_empty() ||
          !std::ranges::contains(request.partitions, partition.lower_bound)) {
        continue;
      }
      reads.push_back(sample_partition(cache, partition.content,
                                       request.sample_count / request.partitions.size() + 1));
    }
  }
  CO_ASSIGN_OR_RETURN(auto partitions,
                      co_await await_all(std::move(reads), kMaxConcurrentPartitionCount));
  std::vector<KeySample> samples;
  for (std::vector<KeySample>& partition : partitions)
    std::ranges::move(partition, std::back_inserter(samples));
  co_return samples;
}

}  // namespace fenceline
