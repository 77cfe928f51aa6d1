#pragma once

#include <duckdb/function/aggregate_function.hpp>

/// DuckDB neither counts the heap memory of aggregate states, nor destroys the states of groups
/// that it does not scan. See third_party/duckdb/patches/30-aggregate-states.patch.
namespace fenceline {

/// If the states of `function` have a destructor, wraps it so that they count towards the memory
/// budget, and end at the latest with the last copy of `bind_data`.
void track_aggregate_states(duckdb::AggregateFunction& function,
                            duckdb::unique_ptr<duckdb::FunctionData>& bind_data);

/// Makes DuckDB's planner do so for every aggregate. It applies to the whole process.
void enable_aggregate_tracking();

}  // namespace fenceline
