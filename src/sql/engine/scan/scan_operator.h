#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

namespace fenceline {

/// Returns the operator that executes `scan`, whose bind data is a `ScanBinding`. Unlike a table
/// function of DuckDB 1.4, it can suspend its pipeline while it waits for the store.
duckdb::unique_ptr<duckdb::LogicalOperator> make_scan_operator(
    duckdb::unique_ptr<duckdb::LogicalGet> scan);

}  // namespace fenceline
