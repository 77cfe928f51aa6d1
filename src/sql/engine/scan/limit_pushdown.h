#pragma once

#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/logical_operator.hpp>

namespace fenceline {

/// If the root of `plan` needs only a few rows of a scan, lets that scan skip the others. This
/// applies to LIMIT with or without ORDER BY, and to `min` and `max`. A `count(*)` of a whole table
/// is replaced with its value. See journal/small-queries.md.
void push_down_limit(duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
                     duckdb::Optimizer& optimizer);

}  // namespace fenceline
