#include "sql/engine/scan_function.h"

#include <duckdb/function/table_function.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/storage/statistics/node_statistics.hpp>

#include "sql/dialect/duckdb_conversion.h"
#include "sql/engine/filter_pushdown.h"
#include "sql/engine/scan_binding.h"
#include "sql/engine/scan_operator.h"

namespace fenceline {
namespace {

using duckdb::ClientContext;
using duckdb::unique_ptr;

constexpr std::string_view kFunctionName = "fenceline_scan";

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
  return duckdb::make_uniq<ScanBinding>(state.services.cache, source);
}

void push_down_filters(ClientContext&, duckdb::LogicalGet& scan, duckdb::FunctionData* data,
                       duckdb::vector<unique_ptr<duckdb::Expression>>& filters) {
  auto& binding = data->Cast<ScanBinding>();
  if (!binding.source.table) return;
  for (const auto& filter : filters) {
    derive_constraints(*filter, scan, *binding.source.table->definition, binding.constraints);
  }
}

void replace_scans(unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) replace_scans(child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_GET ||
      plan->Cast<duckdb::LogicalGet>().function.name != kFunctionName) {
    return;
  }
  plan = make_scan_operator(
      duckdb::unique_ptr_cast<duckdb::LogicalOperator, duckdb::LogicalGet>(std::move(plan)));
}

}  // namespace

void register_scan_function(duckdb::DatabaseInstance& database) {
  duckdb::TableFunction function(std::string(kFunctionName), {duckdb::LogicalType::INTEGER},
                                 nullptr, bind_scan);
  function.projection_pushdown = true;
  function.pushdown_complex_filter = push_down_filters;
  function.cardinality = [](ClientContext&, const duckdb::FunctionData* data) {
    return duckdb::make_uniq<duckdb::NodeStatistics>(
        data->Cast<ScanBinding>().estimate_row_count());
  };
  duckdb::ExtensionLoader(database, "fenceline").RegisterFunction(function);
  // The function is only planned. Once DuckDB has optimized the plan, our operator replaces it.
  duckdb::DBConfig::GetConfig(database).optimizer_extensions.emplace_back().optimize_function =
      [](duckdb::OptimizerExtensionInput&, unique_ptr<duckdb::LogicalOperator>& plan) {
        replace_scans(plan);
      };
}

std::string format_scan_call(std::size_t source_index) {
  return fmt::format("{}({})", kFunctionName, source_index);
}

}  // namespace fenceline
