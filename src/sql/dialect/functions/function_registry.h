#pragma once

#include <absl/container/flat_hash_map.h>

#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/function/aggregate_function.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <string>
#include <tuple>
#include <vector>

#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/duckdb_setup.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/functions/interruption.h"
#include "sql/dialect/functions/sql_values.h"

namespace fenceline::dialect {

/// As the first parameter of a function, receives the state of the session.
using Settings = const ExecutionSettings&;

/// Calls `function` for each row in which no argument is NULL, unless its parameter is optional.
template <typename... Arguments>
void apply_to_rows(duckdb::DataChunk& input, duckdb::Vector& output, const auto& function) {
  const bool is_constant = input.AllConstant();
  const std::size_t row_count = is_constant ? 1 : input.size();
  [&]<std::size_t... Index>(std::index_sequence<Index...>) {
    [[maybe_unused]] std::tuple readers{
        std::make_unique<VectorReader<Arguments>>(input.data[Index], row_count)...};
    for (std::size_t row = 0; row < row_count; ++row) {
      if constexpr (!(std::is_arithmetic_v<Arguments> && ...)) check_interruption();
      if ((std::get<Index>(readers)->can_read(row) && ...)) [[likely]] {
        write_value(output, row, function(std::get<Index>(readers)->read(row)...));
      } else {
        duckdb::FlatVector::SetNull(output, row, true);
      }
    }
  }(std::index_sequence_for<Arguments...>());
  if (is_constant) output.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

/// The allowlist of scalar functions and operators, with the implementations that DuckDB lacks.
/// A C++ function, or a lambda without captures, declares its SQL signature through its parameter
/// and return types. It reports errors with `throw_error`.
class FunctionRegistry {
 public:
  /// Adds an overload that statements can call.
  void add(std::string_view name, auto function) { add_native(name, describe(+function)); }

  /// Adds the overload `declaration`, such as "length(text) int4", as a DuckDB expression.
  void add_sql(std::string_view declaration, std::string duckdb_sql);

  /// Adds a DuckDB function that only generated SQL calls.
  void add_internal(std::string_view name, auto function) {
    add_duckdb_function(name, describe(+function));
  }
  /// The function handles NULL itself and may throw.
  void add_internal_scalar(duckdb::ScalarFunction function);

  absl::flat_hash_map<std::string, std::vector<FunctionSignature>> signatures;
  std::vector<duckdb::ScalarFunction> scalar_functions;
  std::vector<duckdb::AggregateFunction> aggregate_functions;

 private:
  struct NativeFunction {
    std::vector<DataType> argument_types;
    DataType result_type;
    duckdb::scalar_function_t execute;
    duckdb::FunctionStability stability = duckdb::FunctionStability::CONSISTENT;
  };

  template <typename Return, typename... Arguments>
  static NativeFunction describe(Return (*function)(Arguments...)) {
    return {{SqlTraits<std::decay_t<Arguments>>::kType...},
            SqlTraits<Return>::kType,
            [function](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& output) {
              apply_to_rows<std::decay_t<Arguments>...>(input, output, function);
            }};
  }

  template <typename Return, typename... Arguments>
  static NativeFunction describe(Return (*function)(Settings, Arguments...)) {
    return {{SqlTraits<std::decay_t<Arguments>>::kType...},
            SqlTraits<Return>::kType,
            [function](duckdb::DataChunk& input, duckdb::ExpressionState& state,
                       duckdb::Vector& output) {
              Settings settings = get_execution_settings(state.GetContext());
              apply_to_rows<std::decay_t<Arguments>...>(
                  input, output,
                  [&](const auto&... arguments) { return function(settings, arguments...); });
            },
            duckdb::FunctionStability::CONSISTENT_WITHIN_QUERY};
  }

  void add_native(std::string_view name, const NativeFunction& function);
  void add_duckdb_function(std::string_view name, const NativeFunction& function);
};

/// Returns every built-in function. Thread-safe.
const FunctionRegistry& get_function_registry();

void add_aggregate_functions(FunctionRegistry& registry);
void add_array_functions(FunctionRegistry& registry);
void add_binary_string_functions(FunctionRegistry& registry);
void add_catalog_type_functions(FunctionRegistry& registry);
void add_datetime_arithmetic(FunctionRegistry& registry);
void add_datetime_conversions(FunctionRegistry& registry);
void add_datetime_field_functions(FunctionRegistry& registry);
void add_datetime_formatting(FunctionRegistry& registry);
void add_datetime_parsing(FunctionRegistry& registry);
void add_decimal_functions(FunctionRegistry& registry);
void add_float_functions(FunctionRegistry& registry);
void add_integer_functions(FunctionRegistry& registry);
void add_json_functions(FunctionRegistry& registry);
void add_number_formatting(FunctionRegistry& registry);
void add_numeric_functions(FunctionRegistry& registry);
void add_numeric_power_functions(FunctionRegistry& registry);
void add_pattern_functions(FunctionRegistry& registry);
void add_string_functions(FunctionRegistry& registry);
void add_text_conversion_functions(FunctionRegistry& registry);

}  // namespace fenceline::dialect
