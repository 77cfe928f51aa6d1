#pragma once

#include <duckdb/function/function.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include "schema/table_definition.h"
#include "sql/engine/partial/partial_plan.h"

namespace fenceline {

struct PartialScanDefinition {
  /// A ScanBinding.
  duckdb::unique_ptr<duckdb::FunctionData> bind_data;
  std::vector<ColumnId> columns;
  PartialPlan plan;
  /// Aggregates results of `plan` into one of the same types.
  PartialPlan merging_plan;
  std::string encoded_plan;
};

/// Returns an operator that yields the results of a `PartialScan`, as the columns of `table_index`.
duckdb::unique_ptr<duckdb::LogicalOperator> make_partial_scan_operator(
    PartialScanDefinition definition, duckdb::idx_t table_index);

}  // namespace fenceline
