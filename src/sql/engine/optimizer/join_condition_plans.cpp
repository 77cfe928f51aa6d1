#include "sql/engine/optimizer/join_condition_plans.h"

#include <algorithm>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/cte_inlining.hpp>
#include <duckdb/optimizer/filter_pullup.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include "sql/engine/optimizer/evaluation_order.h"

namespace fenceline::dialect {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;
using OperatorPointer = duckdb::unique_ptr<LogicalOperator>;

bool is_fallible_join_term(const ExpressionPointer& term) {
  if (term->GetExpressionClass() != duckdb::ExpressionClass::BOUND_COMPARISON) return false;
  const auto& comparison = term->Cast<duckdb::BoundComparisonExpression>();
  return !comparison.left->IsFoldable() && !comparison.right->IsFoldable() && term->CanThrow() &&
         !term->IsVolatile();
}

bool has_fallible_join_term(const LogicalOperator& plan) {
  if (plan.type == LOGICAL_FILTER)
    return std::ranges::any_of(plan.expressions, is_fallible_join_term);
  if (plan.type != LOGICAL_COMPARISON_JOIN) return false;
  const auto& join = plan.Cast<duckdb::LogicalComparisonJoin>();
  return join.join_type == duckdb::JoinType::INNER &&
         std::ranges::any_of(join.conditions, [](const duckdb::JoinCondition& condition) {
           return condition.left->CanThrow() || condition.right->CanThrow();
         });
}

bool contains_operator(const LogicalOperator& plan, const auto& predicate) {
  return predicate(plan) || std::ranges::any_of(plan.children, [&](const OperatorPointer& child) {
           return contains_operator(*child, predicate);
         });
}

bool is_join(const LogicalOperator& plan) { return plan.children.size() > 1; }

/// Whether pulling the filters of `plan` up could move a fallible join term above a projection.
bool has_nested_fallible_join_term(const LogicalOperator& plan, bool is_below_join) {
  if (is_below_join && plan.type == LOGICAL_PROJECTION)
    return contains_operator(plan, has_fallible_join_term);
  return std::ranges::any_of(plan.children, [&](const OperatorPointer& child) {
    return has_nested_fallible_join_term(*child, is_below_join || is_join(plan));
  });
}

/// Whether `plan` is a cross product below only filters and deterministic projections.
bool exposes_cross_product(const LogicalOperator& plan) {
  if (plan.type == LOGICAL_CROSS_PRODUCT) return true;
  return (plan.type == LOGICAL_FILTER || plan.type == LOGICAL_PROJECTION) &&
         std::ranges::none_of(plan.expressions, &duckdb::Expression::IsVolatile) &&
         exposes_cross_product(*plan.children[0]);
}

/// Filters the cross product that `plan` exposes by `term`, which reads the columns of `plan`.
void push_join_term(OperatorPointer& plan, ExpressionPointer term) {
  if (plan->type == LOGICAL_CROSS_PRODUCT) {
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(term));
    filter->AddChild(std::move(plan));
    plan = std::move(filter);
    return;
  }
  if (plan->type == LOGICAL_PROJECTION) {
    duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
        term, [&](duckdb::BoundColumnRefExpression& column, ExpressionPointer& reference) {
          reference = plan->expressions[column.binding.column_index]->Copy();
        });
  }
  push_join_term(plan->children[0], std::move(term));
}

/// Leaves a filter without terms in the plan, which DuckDB's filter pushdown removes.
void push_join_terms(LogicalOperator& plan) {
  for (OperatorPointer& child : plan.children) push_join_terms(*child);
  if (plan.type != LOGICAL_FILTER || plan.children[0]->type != LOGICAL_PROJECTION ||
      !exposes_cross_product(*plan.children[0]))
    return;
  for (ExpressionPointer& term : plan.expressions) {
    if (is_fallible_join_term(term)) push_join_term(plan.children[0], std::move(term));
  }
  std::erase_if(plan.expressions, [](const ExpressionPointer& term) { return !term; });
}

void place_join_conditions(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
  if (!contains_operator(*plan, is_join)) return;
  // These two passes precede the filter pull-up in DuckDB's own order.
  input.optimizer.rewriter.VisitOperator(*plan);
  plan = duckdb::CTEInlining(input.optimizer).Optimize(std::move(plan));
  push_join_terms(*plan);
  // A volatile filter that is pulled up is then pushed into both inputs of a set operation.
  if (!has_nested_fallible_join_term(*plan, false) && !has_volatile_expression(*plan))
    plan = duckdb::FilterPullup().Rewrite(std::move(plan));
}

}  // namespace

void register_join_condition_placement(duckdb::DatabaseInstance& database) {
  duckdb::DBConfig& config = duckdb::DBConfig::GetConfig(database);
  config.options.disabled_optimizers.insert(duckdb::OptimizerType::FILTER_PULLUP);
  config.optimizer_extensions.emplace_back().pre_optimize_function = place_join_conditions;
}

}  // namespace fenceline::dialect
