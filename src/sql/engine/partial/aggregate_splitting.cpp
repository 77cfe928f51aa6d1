#include "sql/engine/partial/aggregate_splitting.h"

#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/engine/duckdb_setup.h"
#include "sql/engine/partial/partial_scan.h"
#include "sql/engine/partial/partial_scan_operator.h"
#include "sql/engine/scan/scan_function.h"

namespace fenceline {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::LogicalOperator;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;
using enum duckdb::LogicalOperatorType;

/// One thread aggregates a whole block, so a scan of few blocks is faster by morsels.
constexpr std::uint64_t kMinRowCount = 250'000;
constexpr std::uint64_t kMinByteCount = 32 << 20;

/// Returns the aggregate that merges results of `name` into one of the same type, or nothing.
std::optional<std::string> find_merging_function(const std::string& name) {
  constexpr auto kSelfMerging = std::to_array<std::string_view>(
      {"sum", "min", "max", "first", "bool_and", "bool_or", "bit_and", "bit_or", "bit_xor",
       "pg_numeric_sum", "pg_numeric_min", "pg_numeric_max", "pg_interval_sum", "pg_interval_min",
       "pg_interval_max", "pg_float4_sum", "pg_float8_sum"});
  if (name == "count" || name == "count_star") return "pg_count_sum";
  if (name == "sum_no_overflow") return "sum";
  if (std::ranges::contains(kSelfMerging, name)) return name;
  return std::nullopt;
}

/// Replaces each `value` in `expression` by `input`. Returns false if another column remains.
bool replace_value(ExpressionPointer& expression, const duckdb::Expression& value,
                   const duckdb::Expression& input) {
  if (expression->Equals(value)) {
    expression = input.Copy();
    return true;
  }
  bool is_replaced = expression->GetExpressionClass() != duckdb::ExpressionClass::BOUND_REF &&
                     expression->GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF;
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPointer& child) {
    is_replaced &= replace_value(child, value, input);
  });
  return is_replaced;
}

/// `call` selects a value by a sort key. It merges its own results if that key depends only on the
/// value.
ExpressionPointer make_merging_selection(const BoundAggregateExpression& call,
                                         const duckdb::Expression& input) {
  if (call.children.size() != 2 || call.children[0]->return_type != call.return_type)
    return nullptr;
  ExpressionPointer merge = call.Copy();
  auto& aggregate = merge->Cast<BoundAggregateExpression>();
  aggregate.filter.reset();
  for (ExpressionPointer& child : aggregate.children) {
    if (!replace_value(child, *call.children[0], input)) return nullptr;
  }
  return merge;
}

/// Returns a call that merges the results of `call`, which `input` reads, or null.
ExpressionPointer make_merging_call(const BoundAggregateExpression& call, ExpressionPointer input,
                                    duckdb::ClientContext& context) {
  if (call.IsDistinct() || call.order_bys) return nullptr;
  if (call.function.name == "arg_min" || call.function.name == "arg_max")
    return make_merging_selection(call, *input);
  const std::optional<std::string> name = find_merging_function(call.function.name);
  // A block in which no row passes the filter of `first` would contribute NULL.
  if (!name || call.children.size() > 1 || (name == "first" && call.filter)) return nullptr;
  auto& entry =
      duckdb::Catalog::GetSystemCatalog(context).GetEntry<duckdb::AggregateFunctionCatalogEntry>(
          context, DEFAULT_SCHEMA, *name);
  duckdb::vector<ExpressionPointer> arguments;
  arguments.push_back(std::move(input));
  ExpressionPointer merge = duckdb::FunctionBinder(context).BindAggregateFunction(
      entry.functions.GetFunctionByArguments(context, {call.return_type}), std::move(arguments));
  if (merge->return_type != call.return_type) return nullptr;
  return merge;
}

/// Returns nothing if an aggregate of `plan` cannot be merged.
std::optional<PartialPlan> make_merging_plan(const PartialPlan& plan,
                                             duckdb::ClientContext& context) {
  PartialPlan merging;
  duckdb::idx_t column_count = 0;
  const auto read_next_column = [&](const ExpressionPointer& expression) {
    return duckdb::make_uniq<duckdb::BoundReferenceExpression>(expression->return_type,
                                                               column_count++);
  };
  for (const ExpressionPointer& key : plan.groups) merging.groups.push_back(read_next_column(key));
  for (const ExpressionPointer& call : plan.aggregates) {
    merging.aggregates.push_back(
        make_merging_call(call->Cast<BoundAggregateExpression>(), read_next_column(call), context));
    if (!merging.aggregates.back()) return std::nullopt;
  }
  return merging;
}

/// Returns the scan that `plan` reads through filters and projections only, or null.
duckdb::LogicalGet* find_scan(LogicalOperator& plan) {
  if (is_scan(plan)) return &plan.Cast<duckdb::LogicalGet>();
  const bool is_step = plan.type == LOGICAL_FILTER || plan.type == LOGICAL_PROJECTION;
  return is_step ? find_scan(*plan.children[0]) : nullptr;
}

bool is_large_scan(const duckdb::LogicalGet& scan) {
  const auto& binding = scan.bind_data->Cast<ScanBinding>();
  if (!binding.source.table || !binding.limits.empty() || scan.dynamic_filters ||
      has_selective_constraint(binding)) {
    return false;
  }
  const TableVersion& table = *binding.source.table;
  // Searching whole decoded columns for a substring is faster than evaluating its filter.
  if (binding.required_substring &&
      !prefers_owners(binding.cache, table, scan.GetColumnIds().size())) {
    return false;
  }
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  const TableScan pruned = binding.create_scan({});
  for (const std::size_t index : pruned.get_partitions()) {
    const ContentView content = table.partitions.get_view(index).content;
    row_count += content.row_count;
    byte_count += content.byte_count;
  }
  return row_count >= kMinRowCount || byte_count >= kMinByteCount;
}

/// Copies operators into a `PartialPlan`, from the scan upwards.
class PlanBuilder {
 public:
  /// Returns nothing if an expression cannot be part of the plan.
  std::optional<PartialPlan> build_plan(duckdb::LogicalAggregate& aggregate) {
    add_operator(*aggregate.children[0]);
    plan_.groups = copy_expressions(aggregate.groups);
    plan_.aggregates = copy_expressions(aggregate.expressions);
    if (!is_valid_) return std::nullopt;
    return std::move(plan_);
  }

  /// The table's columns that the plan reads.
  std::vector<ColumnId> columns;

 private:
  void add_operator(LogicalOperator& plan) {
    if (is_scan(plan)) return add_scan(plan.Cast<duckdb::LogicalGet>());
    add_operator(*plan.children[0]);
    Expressions expressions = copy_expressions(plan.expressions);
    if (plan.type == LOGICAL_PROJECTION) {
      plan_.steps.push_back({false, std::move(expressions)});
      bindings_ = plan.GetColumnBindings();
      return;
    }
    // A step for each condition keeps their order, in which one may guard the next.
    for (ExpressionPointer& condition : expressions)
      plan_.steps.emplace_back(true).expressions.push_back(std::move(condition));
  }

  /// Omits `rowid`, which DuckDB requests if it needs no column.
  void add_scan(duckdb::LogicalGet& scan) {
    const auto definitions = scan.bind_data->Cast<ScanBinding>().get_columns();
    for (std::size_t position = 0; position < scan.GetColumnIds().size(); ++position) {
      const std::size_t index = scan.GetColumnIds()[position].GetPrimaryIndex();
      if (index >= definitions.size()) continue;
      bindings_.emplace_back(scan.table_index, position);
      columns.push_back(definitions[index].id);
      plan_.column_types.push_back(definitions[index].type);
    }
  }

  Expressions copy_expressions(const duckdb::vector<ExpressionPointer>& expressions) {
    Expressions copies;
    for (const ExpressionPointer& expression : expressions) {
      is_valid_ &= can_run_in_partial_plan(*expression);
      resolve_columns(copies.emplace_back(expression->Copy()));
    }
    return copies;
  }

  /// Also removes what depends on the text of the statement.
  void resolve_columns(ExpressionPointer& expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF) {
      const auto binding = std::ranges::find(
          bindings_, expression->Cast<duckdb::BoundColumnRefExpression>().binding);
      is_valid_ &= binding != bindings_.end();
      expression = duckdb::make_uniq<duckdb::BoundReferenceExpression>(
          expression->return_type, static_cast<duckdb::idx_t>(binding - bindings_.begin()));
    }
    expression->ClearAlias();
    expression->SetQueryLocation({});
    duckdb::ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPointer& child) { resolve_columns(child); });
  }

  PartialPlan plan_;
  /// The columns of the last step.
  std::vector<duckdb::ColumnBinding> bindings_;
  bool is_valid_ = true;
};

}  // namespace

bool split_aggregate(duckdb::LogicalAggregate& aggregate, duckdb::ClientContext& context,
                     duckdb::idx_t table_index) {
  duckdb::LogicalGet* scan = find_scan(*aggregate.children[0]);
  if (scan == nullptr || aggregate.expressions.empty() || !is_large_scan(*scan)) return false;

  duckdb::idx_t column_count = 0;
  const auto read_next_column = [&](const ExpressionPointer& expression) -> ExpressionPointer {
    return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
        expression->return_type, duckdb::ColumnBinding(table_index, column_count++));
  };
  duckdb::vector<ExpressionPointer> groups;
  for (const ExpressionPointer& key : aggregate.groups) groups.push_back(read_next_column(key));
  duckdb::vector<ExpressionPointer> merges;
  for (const ExpressionPointer& call : aggregate.expressions) {
    merges.push_back(
        make_merging_call(call->Cast<BoundAggregateExpression>(), read_next_column(call), context));
    if (!merges.back()) return false;
  }

  PlanBuilder builder;
  std::optional<PartialPlan> plan = builder.build_plan(aggregate);
  if (!plan) return false;
  plan->settings = get_execution_settings(context);
  PartialScanDefinition definition{.encoded_plan = encode_partial_plan(*plan)};
  // This server runs the decoded form too, so that it computes exactly what an owner does.
  try {
    definition.plan = decode_partial_plan(definition.encoded_plan, context);
  } catch (const std::exception&) {
    return false;
  }
  if (definition.plan.get_result_types() != plan->get_result_types()) return false;
  std::optional<PartialPlan> merging_plan = make_merging_plan(*plan, context);
  if (!merging_plan) return false;
  definition.merging_plan = *std::move(merging_plan);
  definition.columns = std::move(builder.columns);
  definition.bind_data = std::move(scan->bind_data);
  aggregate.groups = std::move(groups);
  aggregate.expressions = std::move(merges);
  aggregate.children[0] = make_partial_scan_operator(std::move(definition), table_index);
  aggregate.children[0]->SetEstimatedCardinality(aggregate.estimated_cardinality);
  return true;
}

}  // namespace fenceline
