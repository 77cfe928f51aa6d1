#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

namespace fenceline {

/// If `aggregate` reads a large scan through filters and projections only, and all its functions
/// can be merged, replaces its input with a `PartialScan` and makes it merge that scan's results.
/// Its own columns do not change. Returns whether it did. The plan is already optimized.
bool split_aggregate(duckdb::LogicalAggregate& aggregate, duckdb::ClientContext& context,
                     duckdb::idx_t table_index);

}  // namespace fenceline
