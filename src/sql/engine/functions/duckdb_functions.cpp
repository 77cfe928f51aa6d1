#include "sql/engine/functions/duckdb_functions.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <duckdb/execution/expression_executor_state.hpp>

#include "sql/dialect/functions/function_registry.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/duckdb_setup.h"
#include "sql/engine/functions/interruption.h"
#include "sql/engine/functions/kernel_columns.h"
#include "sql/engine/functions/run_evaluation.h"

namespace fenceline::dialect {
namespace {

constexpr std::size_t kInlineArgumentCount = 4;

bool is_calendar_type(const DataType& type) {
  return type.id == TypeId::kDate || type.id == TypeId::kTimestamp ||
         type.id == TypeId::kTimestampTz;
}

void call_kernel(const ScalarKernel& kernel, duckdb::DataChunk& input,
                 duckdb::ExpressionState& state, duckdb::Vector& output) {
  const bool is_constant = input.AllConstant() && kernel.stability != Stability::kVolatile;
  const std::size_t row_count = is_constant ? 1 : input.size();
  absl::FixedArray<VectorInput, kInlineArgumentCount> vectors(input.ColumnCount());
  absl::FixedArray<InputColumn, kInlineArgumentCount> arguments(input.ColumnCount());
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    vectors[index].attach_vector(input.data[index], row_count);
    arguments[index] = static_cast<const InputColumn&>(vectors[index]);
  }
  VectorOutput results(output);
  kernel.evaluate_rows(
      kernel.reads_settings ? &get_execution_settings(state.GetContext()) : nullptr, arguments,
      row_count, results);
  if (is_constant) output.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

duckdb::ScalarFunction make_scalar_function(const ScalarKernel& kernel) {
  using enum duckdb::FunctionStability;
  duckdb::ScalarFunction function(kernel.duckdb_name, {}, to_duckdb_type(kernel.result_type),
                                  std::bind_front(call_kernel, std::cref(kernel)));
  for (const DataType& type : kernel.argument_types)
    function.arguments.push_back(to_duckdb_type(type));
  if (std::ranges::any_of(kernel.argument_types, is_calendar_type))
    function.function = evaluate_once_per_run(std::move(function.function));
  function.stability = std::array{CONSISTENT, CONSISTENT_WITHIN_QUERY,
                                  VOLATILE}[std::to_underlying(kernel.stability)];
  // A window frame needs DuckDB's INTERVAL, which has the layout of ours.
  if (kernel.duckdb_name == "pg_check_frame_offset")
    function.return_type = duckdb::LogicalType::INTERVAL;
  return function;
}

}  // namespace

void DuckDbFunctions::add_scalar(duckdb::ScalarFunction function) {
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.function = make_interruptible(std::move(function.function));
  scalar_functions.push_back(std::move(function));
}

const DuckDbFunctions& get_duckdb_functions() {
  static const DuckDbFunctions kFunctions = [] {
    DuckDbFunctions functions;
    for (const ScalarKernel& kernel : get_function_registry().kernels) {
      if (!kernel.duckdb_name.empty()) functions.add_scalar(make_scalar_function(kernel));
    }
    add_aggregates(functions);
    add_array_comparison(functions);
    add_conflict_function(functions);
    add_decimal_functions(functions);
    add_first_match_function(functions);
    add_sequence_guard_function(functions);
    add_text_conversion_functions(functions);
    return functions;
  }();
  return kFunctions;
}

}  // namespace fenceline::dialect
