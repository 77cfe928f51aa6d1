#pragma once

#include <span>

#include "catalog/table_version.h"

namespace fenceline {

/// Counts one statement's reads of `columns` in `partitions`, which are indexes into those of
/// `table`, towards their popularity. A read of a background class counts little, so that reports
/// cannot displace the data of lookups.
void record_partition_reads(ObjectCache& cache, const TableVersion& table,
                            std::span<const std::size_t> partitions,
                            std::span<const ColumnId> columns, RequestClass request_class);

}  // namespace fenceline
