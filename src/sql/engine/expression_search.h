#pragma once

#include <absl/functional/function_ref.h>

namespace duckdb {
class BoundFunctionExpression;
class Expression;
}  // namespace duckdb

namespace fenceline {

using ExpressionPredicate = absl::FunctionRef<bool(const duckdb::Expression&)>;

/// Returns null unless `expression` calls a scalar function.
const duckdb::BoundFunctionExpression* get_function_call(const duckdb::Expression& expression);

/// Unlike DuckDB's traversals, also searches the bodies of lambdas.
bool contains_expression(const duckdb::Expression& root, ExpressionPredicate predicate);

}  // namespace fenceline
