#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <mutex>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/functions/duckdb_functions.h"
#include "sql/engine/write/changed_row_set.h"

namespace fenceline::dialect {
namespace {

/// Each execution of a statement has a connection of its own.
struct MatchedRows final : duckdb::ClientContextState {
  std::mutex mutex;
  ChangedRowSet rows;
};

void find_first_matches(duckdb::DataChunk& input, duckdb::ExpressionState& state,
                        duckdb::Vector& output) {
  const auto matched =
      state.GetContext().registered_state->GetOrCreate<MatchedRows>("fenceline_matched_rows");
  // A constant vector would be evaluated once for all its rows.
  input.Flatten();
  const std::scoped_lock lock(matched->mutex);
  duckdb::UnaryExecutor::Execute<std::int64_t, bool>(
      input.data[0], output, input.size(),
      [&](std::int64_t row_id) { return get_or_throw(matched->rows.insert_row(row_id)); });
}

}  // namespace

void add_first_match_function(DuckDbFunctions& functions) {
  duckdb::ScalarFunction function("pg_is_first_match", {duckdb::LogicalType::BIGINT},
                                  duckdb::LogicalType::BOOLEAN, find_first_matches);
  function.stability = duckdb::FunctionStability::VOLATILE;
  functions.add_scalar(std::move(function));
}

}  // namespace fenceline::dialect
