#include "sql/engine/optimizer/outer_join_plans.h"

#include <algorithm>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <optional>

namespace fenceline::dialect {
namespace {

using duckdb::JoinCondition;
using duckdb::JoinSide;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;
using Terms = duckdb::vector<ExpressionPointer>;

/// Tells which input of a join an expression reads.
class JoinInputs {
 public:
  explicit JoinInputs(duckdb::LogicalOperator& join) {
    duckdb::LogicalJoin::GetTableReferences(*join.children[0], left_tables_);
    duckdb::LogicalJoin::GetTableReferences(*join.children[1], right_tables_);
  }
  JoinSide get_side(duckdb::Expression& expression) const {
    return JoinSide::GetJoinSide(expression, left_tables_, right_tables_);
  }

 private:
  duckdb::unordered_set<duckdb::idx_t> left_tables_;
  duckdb::unordered_set<duckdb::idx_t> right_tables_;
};

/// `term` reads both inputs. Returns nothing unless it compares a value of each.
std::optional<JoinCondition> make_join_condition(duckdb::Expression& term,
                                                 const JoinInputs& inputs) {
  if (term.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COMPARISON) return std::nullopt;
  auto& comparison = term.Cast<duckdb::BoundComparisonExpression>();
  const JoinSide left_side = inputs.get_side(*comparison.left);
  if (left_side == JoinSide::BOTH || inputs.get_side(*comparison.right) == JoinSide::BOTH)
    return std::nullopt;
  JoinCondition condition;
  condition.left = std::move(comparison.left);
  condition.right = std::move(comparison.right);
  condition.comparison = term.GetExpressionType();
  if (left_side == JoinSide::RIGHT) {
    std::swap(condition.left, condition.right);
    condition.comparison = duckdb::FlipComparisonExpression(condition.comparison);
  }
  return condition;
}

/// Appends the operands of AND in their order, which DuckDB's `SplitPredicates` does not keep.
void append_terms(ExpressionPointer condition, Terms& terms) {
  if (condition->GetExpressionType() != duckdb::ExpressionType::CONJUNCTION_AND) {
    terms.push_back(std::move(condition));
    return;
  }
  for (auto& child : condition->Cast<duckdb::BoundConjunctionExpression>().children)
    append_terms(std::move(child), terms);
}

/// Makes `operand` NULL unless all `guards` hold, which are evaluated in their order.
void apply_guards(ExpressionPointer& operand, const Terms& guards) {
  if (guards.empty()) return;
  using duckdb::BoundConstantExpression, duckdb::make_uniq, duckdb::Value;
  auto guarded = make_uniq<duckdb::BoundCaseExpression>(operand->return_type);
  for (const ExpressionPointer& guard : guards) {
    duckdb::BoundCaseCheck& check = guarded->case_checks.emplace_back();
    check.when_expr = make_uniq<duckdb::BoundComparisonExpression>(
        duckdb::ExpressionType::COMPARE_DISTINCT_FROM, guard->Copy(),
        make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)));
    check.then_expr = make_uniq<BoundConstantExpression>(Value(operand->return_type));
  }
  guarded->else_expr = std::move(operand);
  operand = std::move(guarded);
}

/// Returns no conditions if `join` cannot be a hash join.
duckdb::vector<JoinCondition> make_hash_conditions(duckdb::LogicalAnyJoin& join) {
  const JoinInputs inputs(join);
  Terms terms;
  append_terms(join.condition->Copy(), terms);
  duckdb::vector<JoinCondition> conditions;
  Terms left_guards;
  Terms right_guards;
  for (ExpressionPointer& term : terms) {
    if (const JoinSide side = inputs.get_side(*term); side != JoinSide::BOTH) {
      (side == JoinSide::RIGHT ? right_guards : left_guards).push_back(std::move(term));
      continue;
    }
    std::optional<JoinCondition> condition = make_join_condition(*term, inputs);
    if (!condition) return {};
    conditions.push_back(std::move(*condition));
  }
  if (!std::ranges::contains(conditions, duckdb::ExpressionType::COMPARE_EQUAL,
                             &JoinCondition::comparison))
    return {};
  // One equality would suffice, but a guard may keep another operand from failing.
  for (JoinCondition& condition : conditions) {
    apply_guards(condition.left, left_guards);
    apply_guards(condition.right, right_guards);
  }
  return conditions;
}

}  // namespace

void convert_outer_joins_to_hash_joins(duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) convert_outer_joins_to_hash_joins(child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_ANY_JOIN) return;
  auto& join = plan->Cast<duckdb::LogicalAnyJoin>();
  if (!duckdb::IsLeftOuterJoin(join.join_type) || join.condition->IsVolatile()) return;
  duckdb::vector<JoinCondition> conditions = make_hash_conditions(join);
  if (conditions.empty()) return;
  auto hash_join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(join.join_type);
  hash_join->conditions = std::move(conditions);
  hash_join->children = std::move(join.children);
  plan = std::move(hash_join);
}

}  // namespace fenceline::dialect
