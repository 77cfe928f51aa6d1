#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace fenceline::dialect {

/// DuckDB compares all pairs of rows for an outer join such as `a LEFT JOIN b ON a.k = b.k
/// AND a.flag`. This makes it the hash join `ON CASE WHEN a.flag THEN a.k END = b.k`, wherever each
/// term that is no comparison of the two inputs reads only one of them. `plan` is not optimized
/// yet.
void convert_outer_joins_to_hash_joins(duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

}  // namespace fenceline::dialect
