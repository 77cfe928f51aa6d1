#include "sql/engine/optimizer/negative_zero_plans.h"

#include <algorithm>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_window.hpp>
#include <memory>

namespace fenceline::dialect {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::idx_t;
using duckdb::LogicalOperatorType;
using duckdb::LogicalType;
using duckdb::Vector;
using OperatorPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;

bool contains_nested_float(const LogicalType& type) {
  return type.IsNested() && duckdb::TypeVisitor::Contains(
                                type, [](const LogicalType& part) { return part.IsFloating(); });
}

/// The state of `first`, which DuckDB adds to each uncorrelated scalar or ARRAY subquery. DuckDB's
/// own state holds a list or a struct as a sort key.
struct FirstValue {
  static FirstValue& get_state(Vector& states, idx_t row) {
    const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
    return *duckdb::FlatVector::GetData<FirstValue*>(states)[is_constant ? 0 : row];
  }

  static void update_states(Vector* inputs, AggregateInputData&, idx_t, Vector& states,
                            idx_t row_count) {
    for (idx_t row = 0; row < row_count; ++row) get_state(states, row).offer_value(*inputs, row);
  }

  static void combine_states(Vector& sources, Vector& targets, AggregateInputData&, idx_t count) {
    for (idx_t row = 0; row < count; ++row) {
      if (const auto& source = get_state(sources, row).value)
        get_state(targets, row).offer_value(*source, 0);
    }
  }

  static void finalize_states(Vector& states, AggregateInputData&, Vector& result, idx_t count,
                              idx_t offset) {
    for (idx_t row = 0; row < count; ++row) {
      if (const auto& source = get_state(states, row).value) {
        duckdb::VectorOperations::Copy(*source, result, 1, 0, offset + row);
      } else {
        duckdb::FlatVector::SetNull(result, offset + row, true);
      }
    }
  }

  static void destroy_states(Vector& states, AggregateInputData&, idx_t count) {
    for (idx_t row = 0; row < count; ++row) std::destroy_at(&get_state(states, row));
  }

  static AggregateFunction make_function(const LogicalType& type) {
    AggregateFunction function(
        "pg_first", {type}, type, AggregateFunction::StateSize<FirstValue>,
        [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) FirstValue(); },
        update_states, combine_states, finalize_states,
        duckdb::FunctionNullHandling::SPECIAL_HANDLING);
    function.destructor = destroy_states;
    return function;
  }

  void offer_value(const Vector& input, idx_t row) {
    if (value) return;
    value = std::make_unique<Vector>(input.GetType(), 1);
    duckdb::VectorOperations::Copy(input, *value, row + 1, row, 0);
  }

  /// One row. Null before the first input.
  std::unique_ptr<Vector> value;
};

void protect_aggregate(duckdb::BoundAggregateExpression& call) {
  if (call.function.name != "first" || !contains_nested_float(call.return_type)) return;
  call.function = FirstValue::make_function(call.return_type);
  call.bind_info.reset();
}

/// DISTINCT ON holds a nested value as a sort key, and with ORDER BY also a `real`.
bool encodes_floats(duckdb::LogicalDistinct& distinct) {
  if (distinct.distinct_type != duckdb::DistinctType::DISTINCT_ON) return false;
  distinct.ResolveOperatorTypes();
  return std::ranges::any_of(distinct.types, [&](const LogicalType& type) {
    return contains_nested_float(type) || (distinct.order_by && type == LogicalType::FLOAT);
  });
}

/// Returns a filter on `row_number() OVER (PARTITION BY ... ORDER BY ...) = 1` with the same
/// columns.
OperatorPointer convert_to_window(duckdb::LogicalDistinct& distinct, idx_t window_index) {
  auto row_number = duckdb::make_uniq<duckdb::BoundWindowExpression>(
      duckdb::ExpressionType::WINDOW_ROW_NUMBER, LogicalType::BIGINT, nullptr, nullptr);
  row_number->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
  row_number->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
  row_number->partitions = std::move(distinct.distinct_targets);
  if (distinct.order_by) row_number->orders = std::move(distinct.order_by->orders);
  auto window = duckdb::make_uniq<duckdb::LogicalWindow>(window_index);
  window->expressions.push_back(std::move(row_number));
  window->AddChild(std::move(distinct.children[0]));
  auto filter =
      duckdb::make_uniq<duckdb::LogicalFilter>(duckdb::make_uniq<duckdb::BoundComparisonExpression>(
          duckdb::ExpressionType::COMPARE_EQUAL,
          duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
              LogicalType::BIGINT, duckdb::ColumnBinding(window_index, 0)),
          duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(1))));
  for (idx_t index = 0; index < distinct.types.size(); ++index)
    filter->projection_map.push_back(index);
  filter->AddChild(std::move(window));
  return filter;
}

}  // namespace

void preserve_negative_zeros(OperatorPointer& plan, duckdb::Binder& binder) {
  if (plan->type == LogicalOperatorType::LOGICAL_DISTINCT) {
    auto& distinct = plan->Cast<duckdb::LogicalDistinct>();
    if (encodes_floats(distinct)) plan = convert_to_window(distinct, binder.GenerateTableIndex());
  } else if (plan->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    for (auto& call : plan->expressions)
      protect_aggregate(call->Cast<duckdb::BoundAggregateExpression>());
  }
  for (OperatorPointer& child : plan->children) preserve_negative_zeros(child, binder);
}

}  // namespace fenceline::dialect
