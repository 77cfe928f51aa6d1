#include "sql/dialect/subquery_plans.h"

#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

namespace fenceline::dialect {
namespace {

using duckdb::ExpressionType;
using duckdb::LogicalOperatorType;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;

bool is_equality(ExpressionType comparison) {
  return comparison == ExpressionType::COMPARE_EQUAL ||
         comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

/// DuckDB's deliminator mishandles NULL when it removes a join on an inequality. It considers only
/// comparisons of plain columns, which `coalesce(column)` is not.
void wrap_operands(ExpressionPointer& left, ExpressionPointer& right) {
  if (left->IsFoldable() || right->IsFoldable()) return;
  for (ExpressionPointer* operand : {&left, &right}) {
    auto wrapper = duckdb::make_uniq<duckdb::BoundOperatorExpression>(
        ExpressionType::OPERATOR_COALESCE, (*operand)->return_type);
    wrapper->children.push_back(std::move(*operand));
    *operand = std::move(wrapper);
  }
}

void wrap_inequalities(duckdb::Expression& expression) {
  duckdb::ExpressionIterator::EnumerateChildren(expression, wrap_inequalities);
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COMPARISON) return;
  auto& comparison = expression.Cast<duckdb::BoundComparisonExpression>();
  if (!is_equality(comparison.GetExpressionType()))
    wrap_operands(comparison.left, comparison.right);
}

void restrict_operator(duckdb::LogicalOperator& plan, bool is_correlated) {
  const bool has_correlated_input = plan.type == LogicalOperatorType::LOGICAL_DELIM_JOIN;
  for (std::size_t index = 0; index < plan.children.size(); ++index)
    restrict_operator(*plan.children[index], is_correlated || (has_correlated_input && index == 1));
  if (is_correlated) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        plan, [](ExpressionPointer* expression) { wrap_inequalities(**expression); });
  }
  if (!has_correlated_input && plan.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  auto& join = plan.Cast<duckdb::LogicalComparisonJoin>();
  for (duckdb::JoinCondition& condition : join.conditions) {
    if (is_equality(condition.comparison)) continue;
    if (is_correlated) wrap_operands(condition.left, condition.right);
    // A semijoin that hashes its left input marks all rows of a key if one meets the inequality.
    if (join.conditions.size() > 1) join.convert_mark_to_semi = false;
  }
}

}  // namespace

void restrict_subquery_rewrites(duckdb::DatabaseInstance& database) {
  duckdb::DBConfig::GetConfig(database).optimizer_extensions.emplace_back().pre_optimize_function =
      [](auto&, auto& plan) { restrict_operator(*plan, false); };
}

}  // namespace fenceline::dialect
