#include <duckdb/execution/expression_executor_state.hpp>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/functions/duckdb_functions.h"

namespace fenceline::dialect {
namespace {

/// Both arguments are constants.
void record_use(duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& output) {
  if (input.size() > 0) {
    get_or_throw(get_execution_state(state.GetContext())
                     .sequence_calls.record_use(input.GetValue(0, 0).GetValue<std::int64_t>(),
                                                input.GetValue(1, 0).GetValue<bool>()));
  }
  output.Reference(duckdb::Value::BOOLEAN(true));
}

}  // namespace

void add_sequence_guard_function(DuckDbFunctions& functions) {
  duckdb::ScalarFunction function("pg_use_sequence_call",
                                  {duckdb::LogicalType::BIGINT, duckdb::LogicalType::BOOLEAN},
                                  duckdb::LogicalType::BOOLEAN, record_use);
  function.stability = duckdb::FunctionStability::VOLATILE;
  functions.add_scalar(std::move(function));
}

}  // namespace fenceline::dialect
