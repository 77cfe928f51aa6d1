#pragma once

#include "cache/residency_plan.h"
#include "catalog/table_version.h"

namespace fenceline {

/// Packs a few row groups of a recent partition, which it reads with spare store quota. Returns no
/// sizes if the table has no rows.
Task<Result<std::vector<ColumnSize>>> measure_column_sizes(CacheReader cache,
                                                           ObjectReference version);

}  // namespace fenceline
