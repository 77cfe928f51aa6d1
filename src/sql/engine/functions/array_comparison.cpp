#include <duckdb/common/value_operations/value_operations.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/functions/duckdb_functions.h"

namespace fenceline::dialect {
namespace {

using duckdb::LogicalType;

duckdb::Value find_element(const duckdb::Value& value, const duckdb::Value& array) {
  if (array.IsNull()) return duckdb::Value(LogicalType::BOOLEAN);
  duckdb::Value result = duckdb::Value::BOOLEAN(false);
  for (const duckdb::Value& element : duckdb::ListValue::GetChildren(array)) {
    if (value.IsNull() || element.IsNull()) {
      result = duckdb::Value(LogicalType::BOOLEAN);
    } else if (duckdb::ValueOperations::Equals(value, element)) {
      return duckdb::Value::BOOLEAN(true);
    }
  }
  return result;
}

void execute_any(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& output) {
  duckdb::UnifiedVectorFormat arrays;
  input.data[1].ToUnifiedFormat(input.size(), arrays);
  duckdb::Value array;
  for (std::size_t row = 0; row < input.size(); ++row) {
    check_statement_limits();
    if (row == 0 || arrays.sel->get_index(row) != arrays.sel->get_index(row - 1))
      array = input.GetValue(1, row);
    output.SetValue(row, find_element(input.GetValue(0, row), array));
  }
}

/// Turns a constant array into an IN list, which DuckDB hashes and pushes down to the scan.
duckdb::unique_ptr<duckdb::Expression> expand_constant_array(
    duckdb::FunctionBindExpressionInput& input) {
  duckdb::Value array;
  if (!input.children[1]->IsFoldable() ||
      !duckdb::ExpressionExecutor::TryEvaluateScalar(input.context, *input.children[1], array) ||
      array.IsNull() || duckdb::ListValue::GetChildren(array).empty()) {
    return nullptr;
  }
  auto in_list = duckdb::make_uniq<duckdb::BoundOperatorExpression>(
      duckdb::ExpressionType::COMPARE_IN, LogicalType::BOOLEAN);
  in_list->children.push_back(std::move(input.children[0]));
  for (const duckdb::Value& element : duckdb::ListValue::GetChildren(array)) {
    in_list->children.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(element));
  }
  return in_list;
}

}  // namespace

void add_array_comparison(DuckDbFunctions& functions) {
  // `value = ANY(array)`, where the elements have the type of the value.
  duckdb::ScalarFunction any("pg_any", {LogicalType::ANY, LogicalType::ANY}, LogicalType::BOOLEAN,
                             execute_any);
  any.bind_expression = expand_constant_array;
  functions.add_scalar(std::move(any));
}

}  // namespace fenceline::dialect
