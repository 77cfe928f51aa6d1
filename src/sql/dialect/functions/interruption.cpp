#include "sql/dialect/functions/interruption.h"

#include <absl/cleanup/cleanup.h>

#include <duckdb/main/client_context.hpp>

#include "common/allocation_guard.h"
#include "sql/dialect/duckdb_errors.h"

namespace fenceline::dialect {

duckdb::scalar_function_t make_interruptible(duckdb::scalar_function_t function) {
  return [function = std::move(function)](duckdb::DataChunk& input, duckdb::ExpressionState& state,
                                          duckdb::Vector& output) {
    if (state.HasContext()) current_interruption_flag = &state.GetContext().interrupted;
    const absl::Cleanup reset_flag = [] { current_interruption_flag = nullptr; };
    AllocationGuard guard("a function's intermediate values", nullptr);
    get_or_throw(guard.call_function([&] { function(input, state, output); }));
  };
}

}  // namespace fenceline::dialect
