#include "catalog/read_sampling.h"

#include <absl/base/no_destructor.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <mutex>

#include "catalog/repeated_read_filter.h"

namespace fenceline {
namespace {

constexpr double kScanWeight = 0.1;
/// Bounds the weight of one statement's probes.
constexpr std::size_t kMaxCountedProbeCount = 128;

/// Only sampled lookups use it, so a process needs no more than one.
struct SharedReadFilter {
  std::mutex mutex;
  RepeatedReadFilter filter;
};

std::uint64_t hash_constraints(const ScanConstraints& constraints) {
  std::uint64_t hash = 0;
  const auto add_ranges = [&](std::span<const KeyRange> ranges) {
    for (const KeyRange& range : ranges) hash = absl::HashOf(hash, range.lower, range.upper);
  };
  for (const ColumnConstraint& constraint : constraints.get_all()) add_ranges(constraint.ranges);
  for (const RowConstraint& row : constraints.get_row_constraints()) add_ranges(row.ranges);
  return hash;
}

}  // namespace

void record_partition_reads(ObjectCache& cache, const TableVersion& table,
                            std::span<const std::size_t> partitions,
                            std::span<const ColumnId> columns, RequestClass request_class) {
  ReadSampler& sampler = cache.get_read_sampler();
  const std::uint64_t statement_count = sampler.draw_sample();
  if (statement_count == 0) return;
  const double read_count =
      static_cast<double>(statement_count) * (is_background(request_class) ? kScanWeight : 1);
  const ColumnMask mask = make_column_mask(columns);
  for (const std::size_t index : partitions)
    sampler.add_sample(table.table_id, table.partitions.get_lower_bound(index), mask, read_count);
}

void record_lookup_reads(ObjectCache& cache, const TableVersion& table,
                         std::span<const std::size_t> partitions, std::span<const ColumnId> columns,
                         const ScanConstraints& constraints) {
  ReadSampler& sampler = cache.get_read_sampler();
  const std::uint64_t statement_count = sampler.draw_sample();
  if (statement_count == 0) return;
  const ColumnMask mask = make_column_mask(columns);
  const std::uint64_t key_hash = hash_constraints(constraints);
  static absl::NoDestructor<SharedReadFilter> shared;
  const std::scoped_lock lock(shared->mutex);
  for (const std::size_t index : partitions) {
    const PartitionView partition = table.partitions.get_view(index);
    if (shared->filter.record_read(absl::HashOf(table.table_id, partition.lower_bound, mask),
                                   key_hash, partition.content.byte_count))
      sampler.add_sample(table.table_id, partition.lower_bound, mask,
                         static_cast<double>(statement_count));
  }
}

void record_index_probes(ObjectCache& cache, TableId table, ColumnId column,
                         std::size_t probe_count) {
  ReadSampler& sampler = cache.get_read_sampler();
  const std::uint64_t statement_count = sampler.draw_sample();
  if (statement_count == 0) return;
  sampler.add_sample(
      table, kIndexProbeBound, get_column_bit(column),
      static_cast<double>(statement_count * std::min(probe_count, kMaxCountedProbeCount)));
}

}  // namespace fenceline
