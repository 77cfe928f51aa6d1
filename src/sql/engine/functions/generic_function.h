#pragma once

#include <duckdb/execution/expression_executor.hpp>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/functions/duckdb_functions.h"
#include "sql/engine/functions/kernel_columns.h"

/// Functions over many types. The last argument of each is an `encode_type` constant.
namespace fenceline::dialect {

inline std::int64_t get_constant(const duckdb::DataChunk& input, std::size_t column) {
  return input.GetValue(column, 0).GetValue<std::int64_t>();
}

inline DataType get_type_argument(const duckdb::DataChunk& input) {
  return decode_type(get_constant(input, input.ColumnCount() - 1));
}

/// Declares a function that takes `arguments` and the code of its result type.
inline duckdb::ScalarFunction make_generic_function(const char* name,
                                                    duckdb::vector<duckdb::LogicalType> arguments,
                                                    duckdb::scalar_function_t execute) {
  arguments.push_back(duckdb::LogicalType::BIGINT);
  return {name, std::move(arguments), duckdb::LogicalType::VARCHAR, std::move(execute),
          [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
             duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& bound)
              -> duckdb::unique_ptr<duckdb::FunctionData> {
            const duckdb::Value code =
                duckdb::ExpressionExecutor::EvaluateScalar(context, *bound.back());
            function.return_type = to_duckdb_type(decode_type(code.GetValue<std::int64_t>()));
            return nullptr;
          }};
}

}  // namespace fenceline::dialect
