#pragma once

#include "cache/placement.h"
#include "catalog/table_version.h"

namespace fenceline {

/// Gives one placement to the row groups at the same position in about four adjacent range
/// partitions. They tend to hold the same keys, so one message serves a query over those
/// partitions. The result does not change when other partitions are added or dropped.
Placement compute_placement(const TableVersion& table, std::size_t partition_index,
                            const RowGroup& row_group, std::uint64_t manifest_first_row);

}  // namespace fenceline
