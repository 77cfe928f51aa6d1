#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <tuple>
#include <vector>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/functions/sql_values.h"

namespace fenceline::dialect {

/// As the first parameter of a function, receives the state of the session.
struct Settings {
  explicit Settings(const ExecutionSettings& settings)
      : format_options(settings.format_options), time_zone_name(settings.time_zone_name) {}

  const FormatOptions& format_options;
  const std::string& time_zone_name;
};

/// Likewise, for a function whose results must not be cached beyond its statement.
struct ClockSettings : Settings {
  explicit ClockSettings(const ExecutionSettings& settings)
      : Settings(settings),
        transaction_time(settings.transaction_time),
        statement_time(settings.statement_time) {}

  std::int64_t transaction_time;
  std::int64_t statement_time;
};

/// Calls `function` for each row in which no argument is NULL, unless its parameter is optional.
template <typename... Arguments>
void apply_to_rows(std::span<const InputColumn> arguments, std::size_t row_count,
                   OutputColumn& output, const auto& function) {
  [&]<std::size_t... Index>(std::index_sequence<Index...>) {
    [[maybe_unused]] std::tuple<ColumnReader<Arguments>...> readers(arguments[Index]...);
    for (std::size_t row = 0; row < row_count; ++row) {
      if constexpr (!(std::is_arithmetic_v<Arguments> && ...)) check_statement_limits();
      if ((std::get<Index>(readers).can_read(row) && ...)) [[likely]] {
        write_value(output, row, function(std::get<Index>(readers).read(row)...));
      } else {
        output.set_null(row);
      }
    }
  }(std::index_sequence_for<Arguments...>());
}

/// The allowlist of scalar functions and operators, with the implementations that DuckDB lacks.
/// A C++ function, or a lambda without captures, declares its SQL signature through its parameter
/// and return types. It reports errors with `throw_error`.
class FunctionRegistry {
 public:
  /// Adds an overload that statements can call. If `duckdb_sql` is not empty, DuckDB evaluates that
  /// expression instead of `function`, and a differential test must compare the two.
  ScalarKernel& add(std::string_view name, auto function, std::string duckdb_sql = "") {
    return add_overload(name, make_kernel(+function), std::move(duckdb_sql));
  }

  /// Adds the overload `declaration`, such as "length(text) int4", as a DuckDB expression.
  void add_sql(std::string_view declaration, std::string duckdb_sql);

  /// Adds a function that only generated plans call.
  ScalarKernel& add_internal(std::string_view name, auto function) {
    ScalarKernel& kernel = kernels.emplace_back(make_kernel(+function));
    kernel.duckdb_name = name;
    return kernel;
  }

  absl::flat_hash_map<std::string, std::vector<FunctionSignature>> signatures;
  /// A deque, because `signatures` point to its elements.
  std::deque<ScalarKernel> kernels;

 private:
  template <typename Return, typename... Arguments>
  static ScalarKernel make_kernel(Return (*function)(Arguments...)) {
    return {.argument_types = {SqlTraits<std::decay_t<Arguments>>::kType...},
            .result_type = SqlTraits<Return>::kType,
            .evaluate_rows = [function](const ExecutionSettings*,
                                        std::span<const InputColumn> arguments,
                                        std::size_t row_count, OutputColumn& output) {
              apply_to_rows<std::decay_t<Arguments>...>(arguments, row_count, output, function);
            }};
  }

  template <typename Return, std::derived_from<Settings> State, typename... Arguments>
  static ScalarKernel make_kernel(Return (*function)(State, Arguments...)) {
    return {
        .argument_types = {SqlTraits<std::decay_t<Arguments>>::kType...},
        .result_type = SqlTraits<Return>::kType,
        .stability = Stability::kStable,
        .evaluate_rows =
            [function](const ExecutionSettings* settings, std::span<const InputColumn> arguments,
                       std::size_t row_count, OutputColumn& output) {
              apply_to_rows<std::decay_t<Arguments>...>(
                  arguments, row_count, output,
                  [&](const auto&... values) { return function(State(*settings), values...); });
            },
        .reads_settings = true,
        .reads_clock = std::same_as<State, ClockSettings>};
  }

  ScalarKernel& add_overload(std::string_view name, ScalarKernel kernel, std::string duckdb_sql);
};

/// Returns every built-in function. Thread-safe.
const FunctionRegistry& get_function_registry();

void add_array_functions(FunctionRegistry& registry);
void add_binary_string_functions(FunctionRegistry& registry);
void add_catalog_type_functions(FunctionRegistry& registry);
void add_datetime_arithmetic(FunctionRegistry& registry);
void add_datetime_conversions(FunctionRegistry& registry);
void add_datetime_field_functions(FunctionRegistry& registry);
void add_datetime_formatting(FunctionRegistry& registry);
void add_datetime_parsing(FunctionRegistry& registry);
void add_float_functions(FunctionRegistry& registry);
void add_inet_functions(FunctionRegistry& registry);
void add_integer_functions(FunctionRegistry& registry);
void add_json_functions(FunctionRegistry& registry);
void add_json_operators(FunctionRegistry& registry);
void add_number_formatting(FunctionRegistry& registry);
void add_numeric_functions(FunctionRegistry& registry);
void add_numeric_power_functions(FunctionRegistry& registry);
void add_pattern_functions(FunctionRegistry& registry);
void add_percentile_functions(FunctionRegistry& registry);
void add_string_functions(FunctionRegistry& registry);
void add_user_type_functions(FunctionRegistry& registry);

}  // namespace fenceline::dialect
