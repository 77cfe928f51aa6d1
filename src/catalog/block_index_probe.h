#pragma once

#include "catalog/table_scan.h"

namespace fenceline {

/// Removes the `locations` that the block indexes of format 1 exclude. `constraint` has only
/// points, and the locations of each block are adjacent.
Task<Status> apply_block_indexes(CacheReader cache, const ColumnConstraint& constraint,
                                 std::vector<RowGroupLocation>& locations);

}  // namespace fenceline
