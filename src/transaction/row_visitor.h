#pragma once

#include <functional>

#include "catalog/table_scan.h"

namespace fenceline {

/// Returns a version whose only partition is that of `table` with the index `partition`.
std::shared_ptr<const TableVersion> select_partition(const TableVersion& table,
                                                     std::size_t partition);

/// Reads what `scan` selects in one partition, in order and in bounded memory, and awaits `visit`
/// for each group of batches. `scan` has an interruption.
Task<Status> visit_partition_rows(
    const TableScan& scan, std::size_t partition,
    const std::function<Task<Status>(std::span<const RowBatch>)>& visit);

}  // namespace fenceline
