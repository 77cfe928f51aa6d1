#include "sql/engine/optimizer/sequence_conflicts.h"

#include <algorithm>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/logical_operator.hpp>
#include <set>

#include "sql/engine/expression_search.h"
#include "sql/engine/session_functions.h"
#include "sql/query/sequence_access.h"

namespace fenceline::dialect {
namespace {

using duckdb::ExpressionClass;

/// Whether `node` calls one of the session functions `names`.
bool is_call_of(const duckdb::Expression& node, std::initializer_list<std::string_view> names) {
  const auto* call = get_function_call(node);
  return call != nullptr && is_session_function(call->function.name) &&
         std::ranges::any_of(get_session_functions(), [&](const FunctionSignature& signature) {
           return std::ranges::contains(names, signature.name) &&
                  signature.duckdb_sql.starts_with(call->function.name + "(");
         });
}

bool is_sequence_write(const duckdb::Expression& node) {
  return is_call_of(node, {"nextval", "setval"});
}

/// Omits the schema. Returns the empty name if `call` can concern any sequence.
std::string get_sequence_name(const duckdb::Expression& call) {
  const auto& arguments = get_function_call(call)->children;
  if (arguments.empty() || arguments[0]->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT)
    return "";
  const duckdb::Value& text = arguments[0]->Cast<duckdb::BoundConstantExpression>().value;
  return parse_relation_name(text.ToString()).value_or(TableName()).name;
}

bool has_expression(duckdb::LogicalOperator& plan, ExpressionPredicate predicate) {
  bool is_found = std::ranges::any_of(
      plan.children, [&](const auto& child) { return has_expression(*child, predicate); });
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](auto* expression) {
    is_found = is_found || contains_expression(**expression, predicate);
  });
  return is_found;
}

bool can_skip_operands(const duckdb::Expression& node) {
  return node.GetExpressionClass() == ExpressionClass::BOUND_CASE ||
         node.GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION ||
         node.GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE;
}

/// Whether each row can pass another sequence, or NULL, to the function `call`.
bool has_variable_argument(const duckdb::Expression& call) {
  return !std::ranges::all_of(get_function_call(call)->children, &duckdb::Expression::IsFoldable);
}

/// Whether the sequence value of one term of `node` decides whether another term takes one.
bool has_dependent_writes(const duckdb::Expression& node) {
  const auto has_write = [](const auto& term) {
    return contains_expression(*term, is_sequence_write);
  };
  return node.GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION &&
         std::ranges::count_if(node.Cast<duckdb::BoundConjunctionExpression>().children,
                               has_write) > 1;
}

}  // namespace

bool is_sequence_guard(const duckdb::Expression& node) {
  const auto* call = get_function_call(node);
  return call != nullptr && call->function.name == "pg_use_sequence_call";
}

bool has_interleaved_sequence_calls(duckdb::LogicalOperator& plan) {
  if (!has_expression(plan, is_sequence_write)) return false;
  std::set<std::string> read_names;
  has_expression(plan, [&](const duckdb::Expression& node) {
    if (is_call_of(node, {"currval", "lastval"})) read_names.insert(get_sequence_name(node));
    return false;
  });
  const auto is_conflicting_write = [&](const duckdb::Expression& node) {
    if (read_names.empty() || !is_sequence_write(node)) return false;
    const std::string name = get_sequence_name(node);
    return name.empty() || read_names.contains("") || read_names.contains(name);
  };
  return has_expression(plan, [&](const duckdb::Expression& node) {
    return has_dependent_writes(node) ||
           (is_conflicting_write(node) && has_variable_argument(node)) ||
           (can_skip_operands(node) && contains_expression(node, is_conflicting_write));
  });
}

}  // namespace fenceline::dialect
