#include "sql/engine/optimizer/evaluation_order.h"

#include <algorithm>
#include <atomic>
#include <duckdb/function/aggregate_function.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_window.hpp>
#include <duckdb/planner/subquery/flatten_dependent_join.hpp>
#include <mutex>
#include <ranges>
#include <set>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/functions/scalar_kernel.h"
#include "sql/engine/expression_search.h"
#include "sql/engine/optimizer/chunk_operators.h"
#include "sql/engine/optimizer/sequence_conflicts.h"
#include "sql/engine/session_functions.h"

namespace fenceline::dialect {
namespace {

using duckdb::LogicalOperatorType;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;
using OperatorPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;

/// `pg_opaque_true` is declared volatile, but always has the same value.
bool is_volatile(const ExpressionPointer& expression) {
  return contains_expression(*expression, [](const duckdb::Expression& node) {
    const auto* call = get_function_call(node);
    return call != nullptr && call->function.stability == duckdb::FunctionStability::VOLATILE &&
           call->function.name != "pg_opaque_true";
  });
}

bool has_outer_row_marker(const duckdb::Expression& expression) {
  return contains_expression(expression, [](const duckdb::Expression& node) {
    const auto* call = get_function_call(node);
    return call != nullptr && call->function.name == "pg_for_each_outer_row";
  });
}

/// A barrier is a limit without bounds. The optimizer moves no filter across it.
void add_barrier(OperatorPointer& plan) {
  auto limit =
      duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode(), duckdb::BoundLimitNode());
  limit->AddChild(std::move(plan));
  plan = std::move(limit);
}

bool is_barrier(const duckdb::LogicalOperator& plan) {
  if (plan.type != LogicalOperatorType::LOGICAL_LIMIT) return false;
  const auto& limit = plan.Cast<duckdb::LogicalLimit>();
  return limit.limit_val.Type() == duckdb::LimitNodeType::UNSET &&
         limit.offset_val.Type() == duckdb::LimitNodeType::UNSET;
}

/// Gives each volatile condition of the filter `plan` a filter of its own above a barrier, since
/// DuckDB also merges equal conditions. The other conditions can still reach the scans.
void separate_volatile_conditions(OperatorPointer& plan) {
  duckdb::vector<ExpressionPointer> conditions = std::exchange(plan->expressions, {});
  duckdb::LogicalFilter::SplitPredicates(conditions);
  for (ExpressionPointer& condition : conditions) {
    if (!is_volatile(condition)) plan->expressions.push_back(std::move(condition));
  }
  if (plan->expressions.empty()) plan = std::move(plan->children[0]);
  for (ExpressionPointer& condition : conditions) {
    if (!condition) continue;
    add_barrier(plan);
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(condition));
    filter->AddChild(std::move(plan));
    plan = std::move(filter);
  }
}

void protect_volatile_expressions(OperatorPointer& plan) {
  for (OperatorPointer& child : plan->children) protect_volatile_expressions(child);
  if (plan->type == LogicalOperatorType::LOGICAL_FILTER) {
    if (std::ranges::any_of(plan->expressions, is_volatile)) separate_volatile_conditions(plan);
  } else if (plan->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    // A filter that is pushed below an aggregate evaluates a key such as `random()` a second time.
    if (std::ranges::any_of(plan->Cast<duckdb::LogicalAggregate>().groups, is_volatile))
      add_barrier(plan);
  } else if (plan->type == LogicalOperatorType::LOGICAL_MATERIALIZED_CTE &&
             has_volatile_expression(*plan->children[0])) {
    plan->Cast<duckdb::LogicalMaterializedCTE>().materialize =
        duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;
  }
}

/// Whether `call` is common in guards and accepts every value of its only variable argument,
/// except that `abs` rejects the least integer.
bool is_safe_guard_call(const duckdb::BoundFunctionExpression& call) {
  static const auto kNames = [] {
    std::set<std::string> names = {"pg_fold_case", "pg_like"};
    for (const char* name : {"~", "~*", "!~", "!~*", "regexp_like", "btrim", "ltrim", "rtrim",
                             "left", "right", "lower", "upper", "abs", "sign"}) {
      for (const FunctionSignature& signature : find_builtin_functions(name)) {
        if (signature.kernel != nullptr) names.insert(signature.kernel->duckdb_name);
      }
    }
    return names;
  }();
  return kNames.contains(call.function.name) &&
         std::ranges::all_of(call.children | std::views::drop(1), &duckdb::Expression::IsFoldable);
}

/// As `CanThrow`, which holds for every call of a kernel, but excludes `is_safe_guard_call`.
bool needs_guard(const duckdb::Expression& condition) {
  return contains_expression(condition, [](const duckdb::Expression& node) {
    if (const auto* call = get_function_call(node)) {
      return call->function.errors == duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR &&
             !is_safe_guard_call(*call);
    }
    if (node.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CAST) return false;
    const duckdb::LogicalType& source = node.Cast<duckdb::BoundCastExpression>().child->return_type;
    return node.CanThrow() &&
           duckdb::LogicalType::ForceMaxLogicalType(node.return_type, source) != node.return_type;
  });
}

void finish_filters(OperatorPointer& plan) {
  for (OperatorPointer& child : plan->children) finish_filters(child);
  if (is_barrier(*plan)) {
    plan = std::move(plan->children[0]);
  } else if (plan->type == LogicalOperatorType::LOGICAL_FILTER) {
    const auto fallible_conditions = std::ranges::stable_partition(
        plan->expressions,
        [](const ExpressionPointer& condition) { return !condition->CanThrow(); });
    std::ranges::stable_partition(fallible_conditions, [](const ExpressionPointer& condition) {
      return !needs_guard(*condition);
    });
  }
}

bool calls_volatile_session_function(const ExpressionPointer& expression) {
  return contains_expression(*expression, [](const duckdb::Expression& node) {
    const auto* call = get_function_call(node);
    return call != nullptr && call->function.stability == duckdb::FunctionStability::VOLATILE &&
           is_session_function(call->function.name);
  });
}

/// Keeps the rows of each call of a set-returning function in order.
void preserve_element_order(OperatorPointer& plan) {
  for (OperatorPointer& child : plan->children) preserve_element_order(child);
  if (plan->type == LogicalOperatorType::LOGICAL_UNNEST ||
      (plan->type == LogicalOperatorType::LOGICAL_GET && !plan->children.empty()))
    plan = keep_chunk_order(std::move(plan));
}

/// Whether a limit can end the input of `plan` early. `is_limited` says the same of its output.
bool has_limited_input(const duckdb::LogicalOperator& plan, bool is_limited) {
  switch (plan.type) {
    case LogicalOperatorType::LOGICAL_LIMIT:
      return is_limited ||
             plan.Cast<duckdb::LogicalLimit>().limit_val.Type() != duckdb::LimitNodeType::UNSET;
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
    case LogicalOperatorType::LOGICAL_DISTINCT:
    case LogicalOperatorType::LOGICAL_ORDER_BY:
    case LogicalOperatorType::LOGICAL_TOP_N:
      return false;
    default:
      return is_limited;
  }
}

/// Returns how many input rows `plan` reads, if it is a limit with constant bounds.
std::optional<std::size_t> find_input_limit(const duckdb::LogicalOperator& plan) {
  using enum duckdb::LimitNodeType;
  if (plan.type != LogicalOperatorType::LOGICAL_LIMIT) return std::nullopt;
  const auto& limit = plan.Cast<duckdb::LogicalLimit>();
  if (limit.limit_val.Type() != CONSTANT_VALUE) return std::nullopt;
  if (limit.offset_val.Type() == UNSET) return limit.limit_val.GetConstantValue();
  if (limit.offset_val.Type() != CONSTANT_VALUE) return std::nullopt;
  return limit.limit_val.GetConstantValue() + limit.offset_val.GetConstantValue();
}

/// The limits above an operator.
struct EnclosingLimits {
  bool can_end_input = false;
  /// A limit within a recursion starts again in each iteration.
  bool is_in_recursion = false;
  /// Whether one of them has all its rows, or empty. DuckDB still starts the later inputs of a
  /// UNION ALL below it.
  std::function<bool()> is_reached;
};

/// Makes functions such as nextval() get the rows in their order. DuckDB runs the pipeline of a
/// barrier as one task, and without buffers that reorder chunks, unless its rows have no order.
/// Below LIMIT or EXISTS, they get one row at a time, and so none beyond the limit.
/// `needs_single_rows` requests that everywhere. Returns whether `plan` has such a call.
bool serialize_session_calls(OperatorPointer& plan, EnclosingLimits limits,
                             bool needs_single_rows) {
  limits.can_end_input = has_limited_input(*plan, limits.can_end_input);
  limits.is_in_recursion |= plan->type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE;
  const std::optional<std::size_t> row_count =
      limits.is_in_recursion ? std::nullopt : find_input_limit(*plan);
  // Each execution has a plan of its own.
  std::shared_ptr<std::atomic<bool>> has_all_rows;
  if (row_count) {
    has_all_rows = std::make_shared<std::atomic<bool>>();
    limits.is_reached = [has_all_rows, is_outer_reached = std::move(limits.is_reached)] {
      return *has_all_rows || (is_outer_reached && is_outer_reached());
    };
  }
  bool is_found = false;
  for (OperatorPointer& child : plan->children)
    is_found |= serialize_session_calls(child, limits, needs_single_rows);
  if (is_found && row_count) {
    plan->children[0] = call_at_row_count(std::move(plan->children[0]), *row_count,
                                          [has_all_rows](auto&) { *has_all_rows = true; });
  }
  if (is_found && plan->type == LogicalOperatorType::LOGICAL_UNION)
    plan->Cast<duckdb::LogicalSetOperation>().allow_out_of_order = false;
  const auto needs_order = [&](const ExpressionPointer& expression) {
    return calls_volatile_session_function(expression) ||
           (needs_single_rows && contains_expression(*expression, is_sequence_guard));
  };
  if (plan->children.size() != 1 || std::ranges::none_of(plan->expressions, needs_order))
    return is_found;
  add_barrier(plan->children[0]);
  if (limits.can_end_input || needs_single_rows)
    plan->children[0] = split_into_single_rows(std::move(plan->children[0]), limits.is_reached);
  return true;
}

/// A correlated subquery gets its outer rows in any order. Sorts the input of each projection with
/// a volatile session function by the numbers of those rows, and keeps the order of the rows of
/// each.
void sort_by_outer_rows(OperatorPointer& plan, duckdb::Binder& binder) {
  for (OperatorPointer& child : plan->children) sort_by_outer_rows(child, binder);
  if (plan->type != LogicalOperatorType::LOGICAL_PROJECTION ||
      std::ranges::none_of(plan->expressions, calls_volatile_session_function))
    return;
  duckdb::vector<duckdb::BoundOrderByNode> keys;
  const auto add_key = [&](ExpressionPointer key) {
    keys.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
                      std::move(key));
  };
  for (const ExpressionPointer& expression : plan->expressions) {
    if (expression->GetAlias() == "delim_index") add_key(expression->Copy());
  }
  if (keys.empty()) return;
  auto number = duckdb::make_uniq<duckdb::BoundWindowExpression>(
      duckdb::ExpressionType::WINDOW_ROW_NUMBER, duckdb::LogicalType::BIGINT, nullptr, nullptr);
  number->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
  number->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
  auto window = duckdb::make_uniq<duckdb::LogicalWindow>(binder.GenerateTableIndex());
  window->expressions.push_back(std::move(number));
  add_key(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
      duckdb::LogicalType::BIGINT, duckdb::ColumnBinding(window->window_index, 0)));
  window->AddChild(std::move(plan->children[0]));
  plan->children[0] = duckdb::make_uniq<duckdb::LogicalOrder>(std::move(keys));
  plan->children[0]->AddChild(std::move(window));
}

}  // namespace

bool has_volatile_expression(duckdb::LogicalOperator& plan) {
  bool is_found = std::ranges::any_of(
      plan.children, [](const OperatorPointer& child) { return has_volatile_expression(*child); });
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPointer* expression) { is_found |= is_volatile(*expression); });
  return is_found;
}

void restrict_evaluation_order(duckdb::DatabaseInstance& database) {
  static std::once_flag has_callback;
  std::call_once(has_callback,
                 [] { duckdb::FlattenDependentJoins::is_volatile = has_outer_row_marker; });
  auto& extension = duckdb::DBConfig::GetConfig(database).optimizer_extensions.emplace_back();
  extension.pre_optimize_function = [](auto& input, auto& plan) {
    protect_volatile_expressions(plan);
    sort_by_outer_rows(plan, input.optimizer.binder);
  };
  extension.optimize_function = [](auto&, auto& plan) {
    finish_filters(plan);
    preserve_element_order(plan);
    const bool needs_single_rows = has_interleaved_sequence_calls(*plan);
    report_reordered_sequence_writes(*plan);
    serialize_session_calls(plan, {}, needs_single_rows);
  };
}

}  // namespace fenceline::dialect
