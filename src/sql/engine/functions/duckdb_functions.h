#pragma once

#include <duckdb/function/aggregate_function.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <vector>

namespace fenceline::dialect {

/// The functions that generated SQL calls and DuckDB lacks.
struct DuckDbFunctions {
  /// `function` handles NULL itself and may throw.
  void add_scalar(duckdb::ScalarFunction function);

  std::vector<duckdb::ScalarFunction> scalar_functions;
  std::vector<duckdb::AggregateFunction> aggregate_functions;
};

/// Returns every kernel of the `FunctionRegistry`, and the functions below. Thread-safe.
const DuckDbFunctions& get_duckdb_functions();

void add_aggregates(DuckDbFunctions& functions);
void add_array_comparison(DuckDbFunctions& functions);
void add_decimal_functions(DuckDbFunctions& functions);
void add_text_conversion_functions(DuckDbFunctions& functions);
/// Adds pg_record_conflict, which returns its row ID after adding it to `ConflictingRows`.
void add_conflict_function(DuckDbFunctions& functions);
/// Adds pg_is_first_match, which is true only for the first occurrence of each row ID.
void add_first_match_function(DuckDbFunctions& functions);
/// Adds pg_use_sequence_call, which calls `SequenceCalls::record_use` and returns true.
void add_sequence_guard_function(DuckDbFunctions& functions);

}  // namespace fenceline::dialect
