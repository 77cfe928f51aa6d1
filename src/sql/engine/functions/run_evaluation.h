#pragma once

#include <duckdb/function/scalar_function.hpp>

namespace fenceline::dialect {

/// Returns a function that gives the results of `function`, but calls it only once for each run of
/// consecutive rows with equal arguments. `function` must be deterministic within a query.
///
/// Calendar arithmetic costs far more than comparing two dates, and rows that are sorted by a key
/// or grouped by partition mostly repeat the previous row's date.
duckdb::scalar_function_t evaluate_once_per_run(duckdb::scalar_function_t function);

}  // namespace fenceline::dialect
