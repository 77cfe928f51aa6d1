#pragma once

#include <duckdb/function/scalar_function.hpp>

namespace fenceline::dialect {

/// DuckDB notices a cancellation only between chunks of rows. Returns a function within which
/// `check_statement_limits` takes effect, and whose allocations count towards the memory budget.
duckdb::scalar_function_t make_interruptible(duckdb::scalar_function_t function);

}  // namespace fenceline::dialect
