#include "sql/engine/scan/limit_pushdown.h"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include "block_storage/block_builder.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/scan/join_filters.h"
#include "sql/engine/scan/scan_binding.h"
#include "sql/engine/scan/scan_function.h"

namespace fenceline {
namespace {

using duckdb::Expression;
using duckdb::LogicalOperator;
using duckdb::unique_ptr;
using enum duckdb::LogicalOperatorType;

/// Bounds the memory of a `RowLimit`.
constexpr std::size_t kMaxRowCount = 10'000;
/// Each `min` or `max` can take a pass over the table.
constexpr std::size_t kMaxAggregateCount = 4;

ScanBinding* find_table_binding(LogicalOperator& plan) {
  if (!is_scan(plan)) return nullptr;
  auto& binding = plan.Cast<duckdb::LogicalGet>().bind_data->Cast<ScanBinding>();
  return binding.source.table ? &binding : nullptr;
}

/// Returns the scan of a table whose rows stream through `plan`, or null.
ScanBinding* find_streamed_scan(LogicalOperator& plan) {
  return streams_first_input(plan) ? find_streamed_scan(*plan.children[0])
                                   : find_table_binding(plan);
}

/// Returns the column of the streamed scan that `expression`, over the output of `plan`, equals.
const ColumnDefinition* find_scanned_column(const Expression& expression, LogicalOperator& plan) {
  if (expression.type != duckdb::ExpressionType::BOUND_COLUMN_REF) return nullptr;
  const duckdb::ColumnBinding column = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
  if (plan.type == LOGICAL_PROJECTION) {
    if (column.table_index != plan.Cast<duckdb::LogicalProjection>().table_index) return nullptr;
    return find_scanned_column(*plan.expressions[column.column_index], *plan.children[0]);
  }
  if (!is_scan(plan)) return find_scanned_column(expression, *plan.children[0]);
  const auto& scan = plan.Cast<duckdb::LogicalGet>();
  if (column.table_index != scan.table_index) return nullptr;
  const auto& columns = find_table_binding(plan)->source.table->definition->columns;
  const std::size_t index = scan.GetColumnIds()[column.column_index].GetPrimaryIndex();
  return index < columns.size() && !columns[index].type.is_array ? &columns[index] : nullptr;
}

/// An ORDER BY, as far as it consists of columns of the streamed scan.
struct ScanOrder {
  /// Returns false if `expression` is no such column.
  bool add_column(const Expression& expression, LogicalOperator& input, bool is_descending,
                  bool has_nulls_first) {
    const ColumnDefinition* column = find_scanned_column(expression, input);
    if (column == nullptr) return false;
    columns.push_back({column->id, is_descending, has_nulls_first});
    types.push_back(column->type);
    expressions.push_back(expression.Copy());
    return true;
  }

  bool has_summaries(const ScanBinding& scan) const {
    const TableDefinition& definition = *scan.source.table->definition;
    return !columns.empty() && list_summarized_columns(definition).contains(columns.front().id);
  }

  std::vector<SortColumn> columns;
  std::vector<DataType> types;
  duckdb::vector<unique_ptr<Expression>> expressions;
};

void add_limit(ScanBinding& scan, std::shared_ptr<RowLimit> limit, duckdb::ClientContext& context) {
  scan.limits.push_back(std::move(limit));
  // Filters and joins would hold back small chunks while the scan goes on.
  context.config.enable_caching_operators = false;
}

/// Puts a filter above `input` that accepts every row, and reports it to a new limit of `scan`.
void track_rows(unique_ptr<LogicalOperator>& input, ScanBinding& scan, ScanOrder order,
                bool is_complete_order, std::size_t row_count, duckdb::ClientContext& context) {
  auto limit = std::make_shared<RowLimit>(std::move(order.columns), is_complete_order, row_count);
  const auto add_rows = [limit, types = order.types](duckdb::DataChunk& chunk,
                                                     duckdb::ExpressionState&,
                                                     duckdb::Vector& result) {
    std::vector<ColumnVector> values;
    for (const auto& [type, vector] : std::views::zip(types, chunk.data))
      append_duckdb_vector(values.emplace_back(type.get_physical_type()), type, vector,
                           chunk.size());
    limit->add_rows(values);
    result.Reference(duckdb::Value::BOOLEAN(true));
  };
  duckdb::ScalarFunction function("track_limit", {}, duckdb::LogicalType::BOOLEAN, add_rows);
  for (const DataType& type : order.types) function.arguments.push_back(to_duckdb_type(type));
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.stability = duckdb::FunctionStability::VOLATILE;
  auto filter =
      duckdb::make_uniq<duckdb::LogicalFilter>(duckdb::make_uniq<duckdb::BoundFunctionExpression>(
          duckdb::LogicalType::BOOLEAN, function, std::move(order.expressions), nullptr));
  filter->SetEstimatedCardinality(input->EstimateCardinality(context));
  filter->children.push_back(std::move(input));
  input = std::move(filter);
  add_limit(scan, std::move(limit), context);
}

void push_down_top_n(duckdb::LogicalTopN& top, ScanBinding& scan, duckdb::ClientContext& context) {
  if (top.limit == 0 || top.limit > kMaxRowCount || top.offset > kMaxRowCount) return;
  ScanOrder order;
  const bool is_complete_order = std::ranges::all_of(top.orders, [&](const auto& item) {
    return order.add_column(*item.expression, *top.children[0],
                            item.type == duckdb::OrderType::DESCENDING,
                            item.null_order == duckdb::OrderByNullType::NULLS_FIRST);
  });
  if (!order.has_summaries(scan)) return;
  track_rows(top.children[0], scan, std::move(order), is_complete_order, top.limit + top.offset,
             context);
}

/// Returns whether `aggregate` yields one row, and each of its calls has one of `names`.
bool calls_only_functions(const duckdb::LogicalAggregate& aggregate,
                          std::initializer_list<std::string_view> names) {
  const auto has_name = [&](const unique_ptr<Expression>& expression) {
    const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    return !call.filter && std::ranges::contains(names, call.function.name);
  };
  return aggregate.groups.empty() && aggregate.grouping_sets.size() <= 1 &&
         !aggregate.expressions.empty() && std::ranges::all_of(aggregate.expressions, has_name);
}

/// Each `min` or `max` needs only the first row in its order, and ignores repeated rows.
void push_down_extrema(duckdb::LogicalAggregate& aggregate, ScanBinding& scan,
                       duckdb::ClientContext& context) {
  if (aggregate.expressions.size() > kMaxAggregateCount) return;
  std::vector<ScanOrder> orders;
  for (const auto& expression : aggregate.expressions) {
    const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    ScanOrder& order = orders.emplace_back();
    order.add_column(*call.children[0], *aggregate.children[0], call.function.name == "max", false);
    if (call.children.size() != 1 || !order.has_summaries(scan)) return;
  }
  for (ScanOrder& order : orders)
    track_rows(aggregate.children[0], scan, std::move(order), true, 1, context);
}

/// Replaces `plan`, which only counts rows, if its input is a whole table.
void fold_row_count(unique_ptr<LogicalOperator>& plan, duckdb::Binder& binder) {
  const ScanBinding* scan = find_table_binding(*plan->children[0]);
  if (scan == nullptr || !scan->constraints.get_all().empty()) return;
  const auto row_count = static_cast<std::int64_t>(scan->count_partition_rows());
  duckdb::vector<unique_ptr<Expression>> values(plan->expressions.size());
  for (auto& value : values)
    value = duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(row_count));
  plan = duckdb::make_uniq<duckdb::LogicalProjection>(
      plan->Cast<duckdb::LogicalAggregate>().aggregate_index, std::move(values));
  plan->children.push_back(
      duckdb::make_uniq<duckdb::LogicalDummyScan>(binder.GenerateTableIndex()));
}

}  // namespace

void push_down_limit(unique_ptr<LogicalOperator>& plan, duckdb::Optimizer& optimizer) {
  if (plan->type != LOGICAL_TOP_N && plan->type != LOGICAL_LIMIT &&
      plan->type != LOGICAL_AGGREGATE_AND_GROUP_BY) {
    return;
  }
  ScanBinding* scan = find_streamed_scan(*plan->children[0]);
  if (scan == nullptr) return;
  if (plan->type == LOGICAL_TOP_N) {
    push_down_top_n(plan->Cast<duckdb::LogicalTopN>(), *scan, optimizer.context);
  } else if (plan->type == LOGICAL_LIMIT) {
    // The operator itself ends the scan, which only has to start with small steps.
    const duckdb::BoundLimitNode& limit = plan->Cast<duckdb::LogicalLimit>().limit_val;
    if (limit.Type() == duckdb::LimitNodeType::CONSTANT_VALUE &&
        limit.GetConstantValue() <= kMaxRowCount) {
      add_limit(*scan, std::make_shared<RowLimit>(std::vector<SortColumn>(), true, 1),
                optimizer.context);
    }
  } else if (auto& aggregate = plan->Cast<duckdb::LogicalAggregate>();
             calls_only_functions(aggregate, {"min", "max"})) {
    push_down_extrema(aggregate, *scan, optimizer.context);
  } else if (calls_only_functions(aggregate, {"count_star"})) {
    fold_row_count(plan, optimizer.binder);
  }
}

}  // namespace fenceline
