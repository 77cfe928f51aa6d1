#include "catalog/read_sampling.h"

namespace fenceline {
namespace {

constexpr double kScanWeight = 0.1;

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

}  // namespace fenceline
