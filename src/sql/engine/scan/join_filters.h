#pragma once

#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "catalog/scan_constraint.h"

/// A hash join first reads its smaller input. The bounds of that input's keys, or the keys
/// themselves if they are few, then prune the scan of the larger one.
namespace fenceline {

/// Whether each output row of `plan` depends on one row of its first input, and on no other.
bool streams_first_input(const duckdb::LogicalOperator& plan);

/// Copies the conditions on the outer input of a lateral join below that join, which DuckDB does
/// not do. The subquery then runs for fewer rows. `plan` is not yet optimized.
void push_filters_below_lateral_joins(duckdb::LogicalOperator& plan);

/// Connects the joins of an optimized plan to the scans that they may prune.
void plan_join_filters(duckdb::Optimizer& optimizer, duckdb::LogicalOperator& plan);

/// The filters that joins pass to one scan while its statement runs.
class JoinFilters {
 public:
  JoinFilters(duckdb::PhysicalPlanGenerator& planner, const duckdb::LogicalGet& scan);

  /// Adds the filters of the joins that have read their smaller input.
  void add_constraints(std::span<const ColumnDefinition> columns,
                       ScanConstraints& constraints) const;

 private:
  duckdb::shared_ptr<duckdb::DynamicTableFilterSet> filters_;
  /// Never runs. DuckDB returns the filters only for an operator of this type.
  const duckdb::PhysicalTableScan* description_ = nullptr;
};

}  // namespace fenceline
