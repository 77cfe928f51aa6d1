#pragma once

#include <duckdb/planner/expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "catalog/scan_constraint.h"

namespace fenceline {

/// Adds what `filter` implies about single columns of `scan` to `constraints`. They only prune:
/// DuckDB still applies the filter.
void derive_constraints(const duckdb::Expression& filter, const duckdb::LogicalGet& scan,
                        const TableDefinition& definition, ScanConstraints& constraints);

}  // namespace fenceline
