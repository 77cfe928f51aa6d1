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

using Calls = duckdb::vector<ExpressionPointer>;
/// Returns a reference to the result of the aggregate at an index.
using ResultReader = std::function<ExpressionPointer(std::size_t)>;

/// Whether `call` selects a value by its sort key, which is NULL exactly if the value is.
bool is_keyed_extremum(const ExpressionPointer& call) {
  const std::string& name = call->Cast<BoundAggregateExpression>().function.name;
  return name == "arg_min" || name == "arg_max";
}

duckdb::unique_ptr<BoundAggregateExpression> bind_aggregate(const std::string& name,
                                                            ExpressionPointer input,
                                                            duckdb::ClientContext& context) {
  auto& entry =
      duckdb::Catalog::GetSystemCatalog(context).GetEntry<duckdb::AggregateFunctionCatalogEntry>(
          context, DEFAULT_SCHEMA, name);
  const auto function = entry.functions.GetFunctionByArguments(context, {input->return_type});
  duckdb::vector<ExpressionPointer> arguments;
  arguments.push_back(std::move(input));
  return duckdb::FunctionBinder(context).BindAggregateFunction(function, std::move(arguments));
}

/// Returns copies of `calls`, followed by the key of each keyed extremum, which its merge needs.
Calls make_partial_calls(const Calls& calls, duckdb::ClientContext& context) {
  Calls partial_calls;
  for (const ExpressionPointer& call : calls) partial_calls.push_back(call->Copy());
  for (const ExpressionPointer& expression : calls) {
    if (!is_keyed_extremum(expression)) continue;
    const auto& call = expression->Cast<BoundAggregateExpression>();
    auto key = bind_aggregate(call.function.name == "arg_min" ? "min" : "max",
                              call.children.at(1)->Copy(), context);
    if (call.filter) key->filter = call.filter->Copy();
    partial_calls.push_back(std::move(key));
  }
  return partial_calls;
}

/// Returns a call that merges the results of each of `calls`, a result of `make_partial_calls`, or
/// nothing if one cannot be merged.
std::optional<Calls> make_merging_calls(const auto& calls, const ResultReader& read_result,
                                        duckdb::ClientContext& context) {
  Calls merges;
  auto key_index =
      calls.size() - static_cast<std::size_t>(std::ranges::count_if(calls, is_keyed_extremum));
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const auto& call = calls[index]->template Cast<BoundAggregateExpression>();
    if (call.IsDistinct() || call.order_bys) return std::nullopt;
    if (is_keyed_extremum(calls[index])) {
      auto& merge = merges.emplace_back(call.Copy())->template Cast<BoundAggregateExpression>();
      merge.filter.reset();
      merge.children.clear();
      merge.children.push_back(read_result(index));
      merge.children.push_back(read_result(key_index++));
      if (merge.children[0]->return_type != call.children[0]->return_type ||
          merge.children[1]->return_type != call.children[1]->return_type) {
        return std::nullopt;
      }
      continue;
    }
    const std::optional<std::string> name = find_merging_function(call.function.name);
    // A block in which no row passes the filter of `first` would contribute NULL.
    if (!name || call.children.size() > 1 || (name == "first" && call.filter)) return std::nullopt;
    merges.push_back(bind_aggregate(*name, read_result(index), context));
    if (merges.back()->return_type != call.return_type) return std::nullopt;
  }
  return merges;
}

/// Returns nothing if an aggregate of `plan` cannot be merged.
std::optional<PartialPlan> make_merging_plan(const PartialPlan& plan,
                                             duckdb::ClientContext& context) {
  PartialPlan merging;
  for (const ExpressionPointer& key : plan.groups) {
    merging.groups.push_back(duckdb::make_uniq<duckdb::BoundReferenceExpression>(
        key->return_type, merging.groups.size()));
  }
  const auto read_result = [&](std::size_t index) {
    return duckdb::make_uniq<duckdb::BoundReferenceExpression>(plan.aggregates[index]->return_type,
                                                               plan.groups.size() + index);
  };
  std::optional<Calls> merges = make_merging_calls(plan.aggregates, read_result, context);
  if (!merges) return std::nullopt;
  std::ranges::move(*merges, std::back_inserter(merging.aggregates));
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
  std::optional<PartialPlan> build_plan(duckdb::LogicalAggregate& aggregate, const Calls& calls) {
    add_operator(*aggregate.children[0]);
    plan_.groups = copy_expressions(aggregate.groups);
    plan_.aggregates = copy_expressions(calls);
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

  const auto read_column = [&](const ExpressionPointer& expression, std::size_t index) {
    return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
        expression->return_type, duckdb::ColumnBinding(table_index, index));
  };
  duckdb::vector<ExpressionPointer> groups;
  for (const ExpressionPointer& key : aggregate.groups)
    groups.push_back(read_column(key, groups.size()));
  const Calls calls = make_partial_calls(aggregate.expressions, context);
  const auto read_result = [&](std::size_t index) {
    return read_column(calls[index], groups.size() + index);
  };
  std::optional<Calls> merges = make_merging_calls(calls, read_result, context);
  if (!merges) return false;
  merges->resize(aggregate.expressions.size());

  PlanBuilder builder;
  std::optional<PartialPlan> plan = builder.build_plan(aggregate, calls);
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
  aggregate.expressions = *std::move(merges);
  aggregate.children[0] = make_partial_scan_operator(std::move(definition), table_index);
  aggregate.children[0]->SetEstimatedCardinality(aggregate.estimated_cardinality);
  return true;
}

}  // namespace fenceline
