#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/execution/expression_executor_state.hpp>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/functions/duckdb_functions.h"
#include "sql/engine/write/conflicting_rows.h"

namespace fenceline::dialect {
namespace {

void record_conflicts(duckdb::DataChunk& input, duckdb::ExpressionState& state,
                      duckdb::Vector& output) {
  ConflictingRows& rows = *get_execution_state(state.GetContext()).conflicting_rows;
  // A dictionary vector could be evaluated for rows that it does not select.
  input.Flatten();
  duckdb::UnaryExecutor::Execute<std::int64_t, std::int64_t>(input.data[0], output, input.size(),
                                                             [&](std::int64_t row_id) {
                                                               get_or_throw(rows.add_row(row_id));
                                                               return row_id;
                                                             });
}

}  // namespace

void add_conflict_function(DuckDbFunctions& functions) {
  duckdb::ScalarFunction function("pg_record_conflict", {duckdb::LogicalType::BIGINT},
                                  duckdb::LogicalType::BIGINT, record_conflicts);
  function.stability = duckdb::FunctionStability::VOLATILE;
  functions.add_scalar(std::move(function));
}

}  // namespace fenceline::dialect
