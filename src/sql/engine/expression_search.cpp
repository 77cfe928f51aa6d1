#include "sql/engine/expression_search.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace fenceline {

using duckdb::Expression;

const duckdb::BoundFunctionExpression* get_function_call(const Expression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) return nullptr;
  return &expression.Cast<duckdb::BoundFunctionExpression>();
}

bool contains_expression(const Expression& root, ExpressionPredicate predicate) {
  bool is_found = predicate(root);
  const auto search = [&](const Expression& child) {
    is_found |= contains_expression(child, predicate);
  };
  duckdb::ExpressionIterator::EnumerateChildren(root, search);
  if (const auto* call = get_function_call(root);
      call != nullptr && call->function.bind_lambda != nullptr) {
    if (const auto& body = call->bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr)
      search(*body);
  }
  return is_found;
}

}  // namespace fenceline
