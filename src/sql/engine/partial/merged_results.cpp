#include "sql/engine/partial/merged_results.h"

#include <ranges>

#include "catalog/read_sampling.h"
#include "common/cryptography.h"
#include "schema/table_definition.pb.h"
#include "sql/engine/partial/partial_requests.h"

namespace fenceline {
namespace {

/// A smaller partition has too few blocks for a merged result to save time.
constexpr std::uint64_t kMinPartitionSize = 4 << 20;
/// A result is merged again once it exceeds twice its merged size by this much.
constexpr std::size_t kMinUnmergedSize = 8 << 10;
/// A report with more groups than fit in this size gains little from merging.
constexpr std::size_t kMaxTotalSize = 16 << 20;

void append_ranges(std::string& key, std::span<const KeyRange> ranges) {
  append_varint(key, ranges.size());
  for (const KeyRange& range : ranges) {
    append_sized_bytes(key, range.lower);
    append_sized_bytes(key, range.upper ? '<' + *range.upper : "");
  }
}

void append_constraints(std::string& key, const ScanConstraints& constraints) {
  append_varint(key, constraints.get_all().size());
  for (const ColumnConstraint& constraint : constraints.get_all()) {
    append_varint(key, constraint.column.value);
    append_ranges(key, constraint.ranges);
  }
  append_varint(key, constraints.get_row_constraints().size());
  for (const RowConstraint& constraint : constraints.get_row_constraints()) {
    append_varint(key, constraint.first_column.value);
    append_ranges(key, constraint.ranges);
  }
}

std::string compute_digest(const TableScan& scan, const ScanBinding& binding,
                           std::string_view plan_digest) {
  std::string key(plan_digest);
  append_varint(key, scan.get_columns().size());
  for (const ColumnId column : scan.get_columns()) {
    proto::Value initial_value;
    encode_value(scan.get_table().definition->get_column(column).initial_value, initial_value);
    append_varint(key, column.value);
    append_sized_bytes(key, initial_value.SerializeAsString());
  }
  append_constraints(key, scan.get_constraints());
  for (const ScanConstraints& term : binding.disjunction.terms) append_constraints(key, term);
  return compute_sha256(key);
}

PartialResult merge_groups(std::string_view bytes, const PartialPlan& merging_plan,
                           duckdb::ClientContext& context) {
  PartialAggregator aggregator(merging_plan, context);
  while (!bytes.empty()) {
    duckdb::DataChunk chunk;
    read_partial_chunk(bytes, chunk);
    aggregator.add_chunk(chunk);
  }
  PartialResult merged;
  aggregator.append_result(merged);
  return merged;
}

std::size_t get_partition_index(RowId row) {
  return static_cast<std::size_t>(row >> kRowOrdinalBitCount);
}

}  // namespace

MergedResults::MergedResults(const TableScan& scan, const ScanBinding& binding,
                             std::string_view plan_digest)
    : scan_(scan), digest_(compute_digest(scan, binding, plan_digest)) {}

RowId MergedResults::get_manifest_id(const RowGroupLocation& location) {
  return make_row_id(location.partition_index, location.manifest_first_row);
}

std::pair<Extent, std::string> MergedResults::make_partition_key(
    std::size_t partition_index) const {
  const ContentView content = scan_.get_table().partitions.get_view(partition_index).content;
  RecordReader reader(content.manifest_list);
  std::string parameter = digest_;
  append_big_endian(parameter, content.compute_identity().value);
  return {read_reference(reader, ObjectKind::kManifest).get_extent(), parameter};
}

auto MergedResults::load_cached_results(RowGroupQueue& queue)
    -> std::vector<std::shared_ptr<const CachedResult>> {
  MemoryTier& memory = scan_.get_cache().get_memory();
  std::vector<std::shared_ptr<const CachedResult>> results;
  std::size_t copied_size = 0;
  const std::scoped_lock lock(mutex_);
  for (const std::size_t index : scan_.get_partitions()) {
    const ContentView content = scan_.get_table().partitions.get_view(index).content;
    if (content.byte_count < kMinPartitionSize || content.manifest_list.empty()) continue;
    const auto [extent, parameter] = make_partition_key(index);
    if (auto cached = memory.find_derived<CachedResult>(extent, parameter)) {
      results.push_back(std::move(cached));
      queue.skip_partition(index);
      record_partition_reads(scan_.get_cache(), scan_.get_table(), {&index, 1}, scan_.get_columns(),
                             RequestClass::kScan);
      continue;
    }
    for (const ManifestCandidate& candidate : scan_.select_manifests({&index, 1})) {
      const RowId id = make_row_id(index, candidate.entry.first_row);
      ManifestResult& own = manifests_[id] = {candidate.entry.object.get_extent()};
      auto cached = memory.find_derived<CachedResult>(own.manifest, digest_);
      if (!cached) continue;
      copied_size += own.merged_size = cached->result.bytes.size();
      if (copied_size <= kMaxTotalSize) own.value = *cached;
      results.push_back(std::move(cached));
      queue.skip_manifest(id);
    }
  }
  reserve_bytes(copied_size);
  return results;
}

bool MergedResults::reserve_bytes(std::size_t size) {
  byte_count_ += size;
  if (byte_count_ <= std::min(kMaxTotalSize, get_memory_budget() / 16) &&
      memory_.resize(byte_count_)) {
    return true;
  }
  manifests_.clear();
  memory_.shrink(0);
  return false;
}

void MergedResults::add_result(RowId manifest_id, const PartialResult& result,
                               std::size_t row_group_count, const PartialPlan& merging_plan,
                               duckdb::ClientContext& context) {
  std::unique_lock lock(mutex_);
  auto entry = manifests_.find(manifest_id);
  if (entry == manifests_.end() || !reserve_bytes(result.bytes.size())) return;
  CachedResult& value = entry->second.value;
  value.result.bytes += result.bytes;
  value.row_group_count += row_group_count;
  if (value.result.bytes.size() < 2 * entry->second.merged_size + kMinUnmergedSize) return;
  const std::string unmerged = std::exchange(value.result.bytes, {});
  lock.unlock();
  const PartialResult merged = merge_groups(unmerged, merging_plan, context);
  lock.lock();
  entry = manifests_.find(manifest_id);
  if (entry == manifests_.end()) return;
  byte_count_ += merged.bytes.size() - unmerged.size();
  entry->second.value.result.bytes += merged.bytes;
  entry->second.merged_size = merged.bytes.size();
}

void MergedResults::cache_results(const PartialPlan& merging_plan, duckdb::ClientContext& context) {
  MemoryTier& memory = scan_.get_cache().get_memory();
  const auto insert_result = [&](const Extent& extent, std::string_view parameter,
                                 const CachedResult& value) {
    if (should_cache_result(memory, value.result.bytes.size()))
      memory.insert_derived(extent, parameter, value);
  };
  std::unique_lock lock(mutex_);
  auto manifests = std::exchange(manifests_, {});
  lock.unlock();
  const auto has_same_partition = [](const auto& left, const auto& right) {
    return get_partition_index(left.first) == get_partition_index(right.first);
  };
  for (const auto partition : std::views::chunk_by(manifests, has_same_partition)) {
    CachedResult total;
    for (auto& [manifest, value, merged_size] : partition | std::views::values) {
      if (value.result.bytes.size() != merged_size)
        value.result = merge_groups(value.result.bytes, merging_plan, context);
      insert_result(manifest, digest_, value);
      total.result.bytes += value.result.bytes;
      total.row_group_count += value.row_group_count;
    }
    total.result = merge_groups(total.result.bytes, merging_plan, context);
    const auto [extent, parameter] =
        make_partition_key(get_partition_index(partition.front().first));
    insert_result(extent, parameter, total);
  }
}

}  // namespace fenceline
