#include "sql/dialect/functions/interruption.h"

#include <absl/cleanup/cleanup.h>

#include <duckdb/main/client_context.hpp>

namespace fenceline::dialect {

duckdb::scalar_function_t make_interruptible(duckdb::scalar_function_t function) {
  return [function = std::move(function)](duckdb::DataChunk& input, duckdb::ExpressionState& state,
                                          duckdb::Vector& output) {
    if (state.HasContext()) current_interruption_flag = &state.GetContext().interrupted;
    const absl::Cleanup reset_flag = [] { current_interruption_flag = nullptr; };
    function(input, state, output);
  };
}

}  // namespace fenceline::dialect
