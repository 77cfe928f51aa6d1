#include "sql/engine/optimizer/sequence_conflicts.h"

#include <algorithm>
#include <array>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_expression_get.hpp>
#include <functional>
#include <ranges>
#include <set>

#include "sql/engine/execution_state.h"
#include "sql/engine/expression_search.h"
#include "sql/engine/optimizer/chunk_operators.h"
#include "sql/engine/session_functions.h"
#include "sql/query/sequence_access.h"

namespace fenceline::dialect {
namespace {

using duckdb::ExpressionClass;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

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

bool is_sequence_read(const duckdb::Expression& node) {
  return is_call_of(node, {"currval", "lastval"});
}

/// Omits the schema. Returns the empty name if `call` can concern any sequence.
std::string get_sequence_name(const duckdb::Expression& call) {
  const auto& arguments = get_function_call(call)->children;
  if (arguments.empty() || arguments[0]->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT)
    return "";
  const duckdb::Value& text = arguments[0]->Cast<duckdb::BoundConstantExpression>().value;
  return parse_relation_name(text.ToString()).value_or(TableName()).name;
}

/// Disregards the inputs of `plan`.
bool has_own_expression(LogicalOperator& plan, ExpressionPredicate predicate) {
  bool is_found = false;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](auto* expression) {
    is_found = is_found || contains_expression(**expression, predicate);
  });
  return is_found;
}

bool has_expression(LogicalOperator& plan, ExpressionPredicate predicate) {
  return has_own_expression(plan, predicate) ||
         std::ranges::any_of(plan.children,
                             [&](const auto& child) { return has_expression(*child, predicate); });
}

/// Whether PostgreSQL, too, reads the whole input of `plan` before it yields a row. A sort may only
/// restore the order of a join's input, and PostgreSQL sorts before a volatile select list.
bool is_blocking(const LogicalOperator& plan) {
  return std::ranges::contains(std::array{LOGICAL_AGGREGATE_AND_GROUP_BY, LOGICAL_DISTINCT,
                                          LOGICAL_TOP_N, LOGICAL_EXCEPT, LOGICAL_INTERSECT},
                               plan.type);
}

/// Whether the input `index` of `plan` is the build side of a join that is not correlated.
bool is_build_input(const LogicalOperator& plan, std::size_t index) {
  return index == 1 && (plan.type == LOGICAL_COMPARISON_JOIN || plan.type == LOGICAL_ANY_JOIN ||
                        plan.type == LOGICAL_CROSS_PRODUCT);
}

/// Whether `plan` is a SELECT without FROM, which has at most one row.
bool is_single_row(const LogicalOperator& plan) {
  return plan.type == LOGICAL_DUMMY_SCAN ||
         ((plan.type == LOGICAL_PROJECTION || plan.type == LOGICAL_FILTER) &&
          is_single_row(*plan.children[0]));
}

/// Whether PostgreSQL evaluates an expression that satisfies `predicate` between the rows of
/// `plan`. That excludes the conditions below a sort.
bool has_streamed_expression(LogicalOperator& plan, ExpressionPredicate predicate,
                             bool is_below_sort = false) {
  if (is_blocking(plan) || is_single_row(plan)) return false;
  is_below_sort |= plan.type == LOGICAL_ORDER_BY;
  return (!(is_below_sort && plan.type == LOGICAL_FILTER) && has_own_expression(plan, predicate)) ||
         std::ranges::any_of(std::views::iota(0UZ, plan.children.size()), [&](std::size_t index) {
           return !is_build_input(plan, index) &&
                  has_streamed_expression(*plan.children[index], predicate, is_below_sort);
         });
}

/// Whether `plan` has a write, and a lastval() that the write for an earlier row can change.
bool has_interleaved_lastval(LogicalOperator& plan) {
  const auto is_lastval = [](const auto& node) { return is_call_of(node, {"lastval"}); };
  if (has_streamed_expression(plan, is_sequence_write) && has_streamed_expression(plan, is_lastval))
    return true;
  return std::ranges::any_of(plan.children,
                             [](const auto& child) { return has_interleaved_lastval(*child); });
}

/// The sequence calls of a part of a plan.
struct CallSet {
  /// Returns false, so that a search with it visits all nodes.
  bool add_node(const duckdb::Expression& node) {
    has_read |= is_sequence_read(node) || is_sequence_guard(node);
    if (is_sequence_write(node)) {
      const auto& index = get_function_call(node)->children[1];
      writes.insert(index->Cast<duckdb::BoundConstantExpression>().value.GetValue<std::int64_t>());
    }
    return false;
  }
  void add_plan(LogicalOperator& plan) {
    has_expression(plan, std::bind_front(&CallSet::add_node, this));
  }

  /// Indexes in `BoundStatement::sequences`.
  std::set<std::int64_t> writes;
  bool has_read = false;
};

/// Reports the calls `writes` as reordered once `input` has yielded `row_count` rows.
void report_writes(duckdb::unique_ptr<LogicalOperator>& input, std::size_t row_count,
                   std::set<std::int64_t> writes) {
  if (writes.empty()) return;
  input = call_at_row_count(
      std::move(input), row_count, [writes = std::move(writes)](duckdb::ClientContext& context) {
        get_execution_state(context).sequence_calls.mark_reordered_writes(writes);
      });
}

/// Reports each write of `plan` as reordered before it runs.
void report_all_writes(LogicalOperator& plan) {
  if (plan.children.empty()) return;
  for (const auto& child : plan.children) report_all_writes(*child);
  CallSet calls;
  has_own_expression(plan, std::bind_front(&CallSet::add_node, &calls));
  report_writes(plan.children[0], 1, std::move(calls.writes));
}

/// The subqueries of all rows of VALUES are joined into its input, in any order. They precede the
/// calls of the cells, and the `later_calls` for the first row.
void report_subqueries_of_values(duckdb::LogicalExpressionGet& values, CallSet later_calls) {
  if (values.expressions.size() < 2) return;
  report_all_writes(*values.children[0]);
  if (!has_expression(*values.children[0], is_sequence_read)) return;
  has_own_expression(values, std::bind_front(&CallSet::add_node, &later_calls));
  report_writes(values.children[0], 1, std::move(later_calls.writes));
}

/// The calls in the second and later rows of VALUES precede the `later_calls` for the first row.
void report_writes_of_values(duckdb::LogicalExpressionGet& values, const CallSet& later_calls) {
  report_subqueries_of_values(values, later_calls);
  CallSet calls;
  for (const auto& cell : values.expressions | std::views::drop(1) | std::views::join)
    contains_expression(*cell, std::bind_front(&CallSet::add_node, &calls));
  if (later_calls.has_read) report_writes(values.children[0], 1, calls.writes);
  if (calls.has_read) report_writes(values.children[0], 1, later_calls.writes);
}

bool is_row_counter(const duckdb::unique_ptr<duckdb::Expression>& call) {
  const auto& window = call->Cast<duckdb::BoundWindowExpression>();
  return window.GetExpressionType() == duckdb::ExpressionType::WINDOW_ROW_NUMBER &&
         window.partitions.empty() && window.orders.empty();
}

/// Whether DuckDB stores all rows of the input `index` of `plan` before it uses any.
bool is_buffered_input(const LogicalOperator& plan, std::size_t index) {
  switch (plan.type) {
    case LOGICAL_DELIM_JOIN:
      return index == (plan.Cast<duckdb::LogicalComparisonJoin>().delim_flipped ? 1 : 0);
    case LOGICAL_MATERIALIZED_CTE:
    case LOGICAL_ORDER_BY:
      return index == 0;
    case LOGICAL_WINDOW:
      return !std::ranges::all_of(plan.expressions, is_row_counter);
    default:
      return is_build_input(plan, index);
  }
}

/// PostgreSQL makes the `later_calls` for each row of `plan` before it computes the next row.
void report_buffered_writes(LogicalOperator& plan, CallSet later_calls) {
  if (plan.type == LOGICAL_EXPRESSION_GET)
    report_writes_of_values(plan.Cast<duckdb::LogicalExpressionGet>(), later_calls);
  if (is_blocking(plan)) later_calls = {};
  has_own_expression(plan, std::bind_front(&CallSet::add_node, &later_calls));
  for (std::size_t index = 0; index < plan.children.size(); ++index) {
    duckdb::unique_ptr<LogicalOperator>& input = plan.children[index];
    if (!is_buffered_input(plan, index)) {
      report_buffered_writes(*input, later_calls);
      continue;
    }
    CallSet calls = later_calls;
    if (is_build_input(plan, index)) {
      // PostgreSQL, too, runs an uncorrelated subquery before the writes that use its result.
      calls.writes.clear();
    } else if (plan.children.size() == 2) {
      calls.add_plan(*plan.children[1 - index]);
    }
    report_buffered_writes(*input, calls);
    CallSet input_calls;
    if (calls.has_read) input_calls.add_plan(*input);
    std::set<std::int64_t> writes;
    if (has_streamed_expression(*input, is_sequence_read, plan.type == LOGICAL_ORDER_BY))
      writes = calls.writes;
    if (plan.type == LOGICAL_DELIM_JOIN) {
      // The correlated subquery runs for all rows before the first of them continues.
      CallSet subquery_calls;
      subquery_calls.add_plan(*plan.children[1 - index]);
      if (subquery_calls.has_read)
        writes.insert(later_calls.writes.begin(), later_calls.writes.end());
      if (later_calls.has_read) writes.merge(subquery_calls.writes);
    }
    report_writes(input, 2, std::move(writes));
    report_writes(input, 1, input_calls.writes);
  }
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
    if (is_sequence_read(node)) read_names.insert(get_sequence_name(node));
    return false;
  });
  if (read_names.contains("") && has_interleaved_lastval(plan)) return true;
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

void report_reordered_sequence_writes(duckdb::LogicalOperator& plan) {
  if (has_expression(plan, is_sequence_write) && has_expression(plan, is_sequence_read))
    report_buffered_writes(plan, {});
}

}  // namespace fenceline::dialect
