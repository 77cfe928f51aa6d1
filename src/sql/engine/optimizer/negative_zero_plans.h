#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace fenceline::dialect {

/// DuckDB encodes some values as sort keys and decodes them again, which turns -0 into 0. Rewrites
/// the operators of the optimized `plan` that would do so.
void preserve_negative_zeros(duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
                             duckdb::Binder& binder);

}  // namespace fenceline::dialect
