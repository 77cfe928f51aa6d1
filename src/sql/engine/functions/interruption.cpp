#include "sql/engine/functions/interruption.h"

#include <duckdb/main/client_context.hpp>

#include "common/allocation_guard.h"
#include "sql/dialect/sql_exception.h"

namespace fenceline::dialect {

duckdb::scalar_function_t make_interruptible(duckdb::scalar_function_t function) {
  return [function = std::move(function)](duckdb::DataChunk& input, duckdb::ExpressionState& state,
                                          duckdb::Vector& output) {
    AllocationGuard guard("a function's intermediate values", nullptr,
                          state.HasContext() ? &state.GetContext().interrupted : nullptr);
    get_or_throw(guard.call_function([&] { function(input, state, output); }));
  };
}

}  // namespace fenceline::dialect
