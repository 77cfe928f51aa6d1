#include "sql/dialect/optimizer_corrections.h"

#include <algorithm>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/optimizer/rule/equal_or_null_simplification.hpp>
#include <duckdb/parser/expression_map.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>

#include "sql/dialect/outer_join_plans.h"

namespace fenceline::dialect {
namespace {

using duckdb::Expression;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using OperatorPointer = duckdb::unique_ptr<LogicalOperator>;

/// DuckDB turns `a = b OR (a IS NULL AND b IS NULL)` into `a IS NOT DISTINCT FROM b`, which is
/// false instead of NULL if one operand is NULL. Only a filter treats the two alike.
class EqualOrNullInFilter final : public duckdb::EqualOrNullSimplification {
 public:
  using EqualOrNullSimplification::EqualOrNullSimplification;

  duckdb::unique_ptr<Expression> Apply(LogicalOperator& plan,
                                       duckdb::vector<duckdb::reference<Expression>>& bindings,
                                       bool& has_changed, bool is_root) override {
    if (plan.type != LogicalOperatorType::LOGICAL_FILTER || !is_root) return nullptr;
    return EqualOrNullSimplification::Apply(plan, bindings, has_changed, is_root);
  }
};

void restrict_equal_or_null_rule(duckdb::ExpressionRewriter& rewriter) {
  for (auto& rule : rewriter.rules) {
    if (dynamic_cast<duckdb::EqualOrNullSimplification*>(rule.get()) != nullptr)
      rule = duckdb::make_uniq<EqualOrNullInFilter>(rewriter);
  }
}

/// A filter that is pushed below an aggregate evaluates a key such as `random()` a second time. No
/// filter passes a limit, even one without bounds.
void protect_volatile_group_keys(OperatorPointer& plan) {
  for (OperatorPointer& child : plan->children) protect_volatile_group_keys(child);
  if (plan->type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  const auto is_volatile = [](const auto& key) { return key->IsVolatile(); };
  if (std::ranges::none_of(plan->Cast<duckdb::LogicalAggregate>().groups, is_volatile)) return;
  auto limit =
      duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode(), duckdb::BoundLimitNode());
  limit->AddChild(std::move(plan));
  plan = std::move(limit);
}

/// Makes `operand` replace its result vector instead of writing into it.
void wrap_in_identity(duckdb::unique_ptr<Expression>& operand) {
  if (operand->GetExpressionType() == duckdb::ExpressionType::BOUND_COLUMN_REF) return;
  const duckdb::LogicalType type = operand->return_type;
  duckdb::ScalarFunction identity("identity", {type}, type, duckdb::ScalarFunction::NopFunction);
  identity.stability = duckdb::FunctionStability::VOLATILE;
  duckdb::vector<duckdb::unique_ptr<Expression>> arguments;
  arguments.push_back(std::move(operand));
  operand = duckdb::make_uniq<duckdb::BoundFunctionExpression>(type, std::move(identity),
                                                               std::move(arguments), nullptr);
}

/// DuckDB's IEJoin computes the operands of its third and later conditions into vectors that it
/// never resets, which corrupts memory.
void protect_inequality_join(duckdb::LogicalComparisonJoin& join) {
  duckdb::idx_t range_count = 0;
  if (join.conditions.size() <= 2 || join.HasEquality(range_count)) return;
  for (duckdb::JoinCondition& condition : join.conditions) {
    wrap_in_identity(condition.left);
    wrap_in_identity(condition.right);
  }
}

/// DuckDB takes `PARTITION BY a, a` for the same partitioning as `PARTITION BY a, b`.
void remove_repeated_partition_keys(duckdb::BoundWindowExpression& window) {
  duckdb::expression_set_t seen;
  for (std::size_t index = window.partitions.size(); index-- > 0;) {
    if (seen.insert(*window.partitions[index]).second) continue;
    window.partitions.erase_at(index);
    if (index < window.partitions_stats.size()) window.partitions_stats.erase_at(index);
  }
}

void correct_optimized_plan(LogicalOperator& plan) {
  for (OperatorPointer& child : plan.children) correct_optimized_plan(*child);
  if (plan.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN ||
      plan.type == LogicalOperatorType::LOGICAL_DELIM_JOIN) {
    protect_inequality_join(plan.Cast<duckdb::LogicalComparisonJoin>());
  } else if (plan.type == LogicalOperatorType::LOGICAL_WINDOW) {
    for (auto& window : plan.expressions)
      remove_repeated_partition_keys(window->Cast<duckdb::BoundWindowExpression>());
  }
}

}  // namespace

void register_optimizer_corrections(duckdb::DatabaseInstance& database) {
  auto& extension = duckdb::DBConfig::GetConfig(database).optimizer_extensions.emplace_back();
  extension.pre_optimize_function = [](auto& input, OperatorPointer& plan) {
    restrict_equal_or_null_rule(input.optimizer.rewriter);
    protect_volatile_group_keys(plan);
    convert_outer_joins_to_hash_joins(plan);
  };
  extension.optimize_function = [](auto&, OperatorPointer& plan) { correct_optimized_plan(*plan); };
}

}  // namespace fenceline::dialect
