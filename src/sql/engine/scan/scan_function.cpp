#include "sql/engine/scan/scan_function.h"

#include <duckdb/function/table_function.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/storage/statistics/base_statistics.hpp>
#include <duckdb/storage/statistics/node_statistics.hpp>

#include "common/allocation_guard.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/partial/aggregate_splitting.h"
#include "sql/engine/scan/filter_pushdown.h"
#include "sql/engine/scan/group_key_dictionary.h"
#include "sql/engine/scan/join_filters.h"
#include "sql/engine/scan/limit_pushdown.h"
#include "sql/engine/scan/scan_binding.h"
#include "sql/engine/scan/scan_operator.h"

namespace fenceline {
namespace {

using duckdb::ClientContext;
using duckdb::unique_ptr;

constexpr std::string_view kFunctionName = "fenceline_scan";
constexpr std::size_t kMaxStatisticsPartitionCount = 8;

unique_ptr<duckdb::FunctionData> bind_scan(ClientContext& context,
                                           duckdb::TableFunctionBindInput& input,
                                           duckdb::vector<duckdb::LogicalType>& types,
                                           duckdb::vector<std::string>& names) {
  const ExecutionState& state = get_execution_state(context);
  const ScanSource& source = state.sources.at(input.inputs[0].GetValue<std::uint32_t>());
  for (const DataType& type : source.column_types) {
    types.push_back(to_duckdb_type(type));
    names.push_back(fmt::format("column{}", types.size()));
  }
  types.emplace_back(duckdb::LogicalType::BIGINT);
  names.emplace_back("rowid");
  return duckdb::make_uniq<ScanBinding>(state.services.cache, *state.context.interruption, source);
}

void push_down_filters(ClientContext&, duckdb::LogicalGet& scan, duckdb::FunctionData* data,
                       duckdb::vector<unique_ptr<duckdb::Expression>>& filters) {
  auto& binding = data->Cast<ScanBinding>();
  binding.table_index = scan.table_index;
  for (const auto& filter : filters) {
    Disjunction disjunction = derive_disjunction(*filter, scan, binding.get_columns());
    add_constraints(binding.constraints, disjunction.merge_terms());
    if (disjunction.terms.size() > 1) binding.disjunction = std::move(disjunction);
    if (!binding.source.table) continue;
    if (auto substring = find_required_substring(*filter, scan))
      binding.required_substring = std::move(substring);
  }
}

/// Returns false if `content` has no summary of the column of `bounds`.
bool include_partition_bounds(ObjectCache& cache, const ContentView& content,
                              ColumnSummary& bounds) {
  const auto include_summary = [&](const auto& summaries) {
    const std::optional<SummaryView> summary = find_summary(summaries, bounds.column);
    if (summary) bounds.include(*summary);
    return summary.has_value();
  };
  if (content.inline_manifest.empty()) return include_summary(content.summaries);
  const UnguardedScope cache_update;
  const auto manifest = find_manifest(cache, content.list_manifests().front());
  return manifest && std::ranges::all_of(manifest->blocks, [&](const ManifestBlock& stored) {
           return include_summary(stored.block.summaries);
         });
}

/// Returns the bounds of an integer key column in a scan of few partitions. They let DuckDB join
/// and group by array index instead of by hash.
unique_ptr<duckdb::BaseStatistics> find_statistics(ClientContext&, const duckdb::FunctionData* data,
                                                   duckdb::column_t column_index) {
  const auto& binding = data->Cast<ScanBinding>();
  const TableVersion* table = binding.source.table.get();
  if (table == nullptr || column_index >= table->definition->columns.size()) return nullptr;
  const ColumnDefinition& column = table->definition->columns[column_index];
  const duckdb::LogicalType type = to_duckdb_type(column.type);
  if (!type.IsIntegral() || !std::ranges::contains(table->definition->primary_key, column.id))
    return nullptr;
  const TableScan scan = binding.create_scan({});
  if (scan.get_partitions().size() > kMaxStatisticsPartitionCount) return nullptr;
  ColumnSummary bounds{column.id};
  for (const std::size_t index : scan.get_partitions()) {
    const ContentView content = table->partitions.get_view(index).content;
    if (!include_partition_bounds(binding.cache, content, bounds)) return nullptr;
  }
  if (bounds.minimum.empty()) return nullptr;
  const auto decode_bound = [&](std::string_view bound) {
    return to_duckdb_value(column.type, decode_integer_bound(bound));
  };
  duckdb::BaseStatistics statistics = duckdb::BaseStatistics::CreateUnknown(type);
  duckdb::NumericStats::SetMin(statistics, decode_bound(bounds.minimum));
  duckdb::NumericStats::SetMax(statistics, decode_bound(bounds.maximum));
  return statistics.ToUnique();
}

void adapt_plan(duckdb::OptimizerExtensionInput& input, unique_ptr<duckdb::LogicalOperator>& plan) {
  push_down_limit(plan, input.optimizer);
  if (plan->type == duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY &&
      split_aggregate(plan->Cast<duckdb::LogicalAggregate>(), input.context,
                      input.optimizer.binder.GenerateTableIndex())) {
    return;
  }
  for (auto& child : plan->children) adapt_plan(input, child);
  if (plan->type == duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY)
    encode_group_keys(plan->Cast<duckdb::LogicalAggregate>(), input.context);
  if (!is_scan(*plan)) return;
  plan = make_scan_operator(
      duckdb::unique_ptr_cast<duckdb::LogicalOperator, duckdb::LogicalGet>(std::move(plan)));
}

}  // namespace

void register_scan_function(duckdb::DatabaseInstance& database) {
  duckdb::TableFunction function(std::string(kFunctionName), {duckdb::LogicalType::INTEGER},
                                 nullptr, bind_scan);
  function.projection_pushdown = true;
  function.pushdown_complex_filter = push_down_filters;
  function.statistics = find_statistics;
  function.cardinality = [](ClientContext& context, const duckdb::FunctionData* data) {
    const ExecutionState& state = get_execution_state(context);
    return duckdb::make_uniq<duckdb::NodeStatistics>(
        state.row_estimator.estimate_row_count(data->Cast<ScanBinding>(), state));
  };
  duckdb::ExtensionLoader(database, "fenceline").RegisterFunction(function);
  auto& extension = duckdb::DBConfig::GetConfig(database).optimizer_extensions.emplace_back();
  extension.pre_optimize_function = [](auto&, unique_ptr<duckdb::LogicalOperator>& plan) {
    push_filters_below_lateral_joins(*plan);
  };
  // The function is only planned. Once DuckDB has optimized the plan, our operator replaces it.
  extension.optimize_function = [](duckdb::OptimizerExtensionInput& input,
                                   unique_ptr<duckdb::LogicalOperator>& plan) {
    plan_join_filters(input.optimizer, *plan);
    adapt_plan(input, plan);
  };
}

bool is_scan(const duckdb::LogicalOperator& plan) {
  return plan.type == duckdb::LogicalOperatorType::LOGICAL_GET &&
         plan.Cast<duckdb::LogicalGet>().function.name == kFunctionName;
}

std::string format_scan_call(std::size_t source_index) {
  return fmt::format("{}({})", kFunctionName, source_index);
}

}  // namespace fenceline
